# A sequencer leapt into a second log

**Found by** a test of lost slots and restores, on running processes.

**How it showed.** One sequencer kept its true disk, while the others began a second log from old snapshots. It started while their archives were unmounted, and joined that log in 3 runs of 3.
Its peers later followed it there even from their true disks, so confirmed payments were lost.

**Cause.** 1c723047 let an empty answer allow a leap. Before, the node had to get its next slot first, and stopped if that did not follow its own. That wait was also the check of the log.

**Fix.** That part of [the change](down-during-lost-slots.md) is undone: a sequencer that was only down leaps only after a peer has supplied its next slot.

**Cost.** It stays behind while no peer does, unless its operator [gives that slot up](down-during-lost-slots.md).

**Test.** `TestASequencerLeapsIntoNoSecondLogWhileNoPeerSuppliesItsNextSlot` in `internal/sequencer`.
