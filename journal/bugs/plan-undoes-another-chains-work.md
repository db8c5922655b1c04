# A plan by itself undid another chain's saved work

**Found by** a test of the fixes to restores, on real processes.

**How it showed.** One chain needed a lost batch, and the plan ended before it. That undid about 1,000 slots which a second chain had confirmed and saved.
Its executors were down, or it needed a lost batch of its own after that work.

**Cause.** A plan took an earlier end unless one of a list of doubts applied, and [each fix](plan-guesses-at-saved-states.md) added to the list. This time it lacked the silence of another chain's executors,
and the work of a chain that had to go back too. It also gave up 200 slots of any chain by design, and never looked at the whole batches after a lost one.

**Fix.** A plan keeps all that the sequencers prove, and ends earlier only at a `--lose-after` that it has named. The list is deleted. The survey finds the same ends as before.
The one that saved states call for now names its chains, and each says that it undoes the work of all chains. Where earlier entries say that a plan ends early, it now offers to.

**Options that lost.** Two more doubts would have left the 200 slots and the whole batches. Ending early only if every later batch is lost needs the batches of each final slot, which a survey cannot ask for:
a slot with a lost batch may have a whole one too. An exception for blocks that are not final would need most of the list again, since their reports may have decided bundles.

**Cost.** Admins who sign the plan as it stands keep slots that a chain may be unable to run, as when only the sequencers' archives go past the backup. That chain waits for a give-up or a second recovery,
which also undoes what other chains have confirmed meanwhile.

**Tests.** `TestAPlanUndoesNoChainsSavedWorkForAnotherChainsSake` in `internal/recovery`. The other tests of earlier ends there also check that a plan keeps all unasked.
