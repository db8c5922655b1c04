# A sequencer with the lost log stopped a restored one for good (partly open)

**Found by** a test of the operator's tools, on real processes.

**How it showed.** In two ways, each after the restored network had confirmed new payments:

- One sequencer of seven was down during the restore, and came back with its disk. The other six stopped, and then their followers.
- The admins made a lost hand-over again, and started the successor as it was left. The log stood, and nobody said why.

The log then stayed stopped without the newer disk, so only a second restore helped, which gave up those payments.

**Cause.** Both logs have the same keys and views, so the lost one's finalizations hold in the restored one. A sequencer took them from any peer's answer, and they reached every journal. It also stopped at any
proven slot that did not fit its log, whichever of the two was the lost one.

**Fix.** In one log, a later time means a later slot and view, and no fewer changes of the registry. `Views` now has those of the sender's last slot, and an answer that breaks the order is ignored. The lost log is the one
that is dated earlier. A sequencer stops, with its remedy, if more peers than may lie have a later one, or at a proven later slot that does not follow its own. It passes over an earlier one.

A test of this fix, in simulated time, found that a seat's word outlived its key. A liar that had been replaced and a later one in another seat then counted as two, and stopped a sequencer of the only log.
A hand-over now forgets it: `TestTwoLiarsInTurnWithWordOfALaterLogStopNobody`.

| rejected (reasoned) | why |
|---|---|
| stop only on a proof | a node cannot verify slots of the old epoch that lie past its own hand-over |
| ignore decisions far past their sender's last slot | the sender keeps them, and the restored log comes near them in time |
| let followers pass over slots of the earlier log too | one whose sequencers were put back on their own disks could then join the two logs |

**Cost.** `Views` has three more fields; no release has its present form. If a quorum is started on old disks by mistake, the others no longer stop it once it has made a slot. They stop, and say what to do.

**Left.**

- A sequencer that has no slot of the restored log cannot tell the lost one from the only one. If the newer sequencer starts with the others, all take the lost log, whose shards are gone, and the restore must be done again.
  If one that is late or empty hears it first, it can pass a finalization on, and the log stops as before. To mend that, a finalization would have to travel and be journaled with its header. We did not try it.
- The check goes by the sender's word, so a liar that kept lost finalizations can still pass them on. It also needs the restored log to be dated after the lost one.
- A follower that asks the newer sequencer for a slot, in the moment before that stops, stops too.

**Tests.** `TestASequencerThatARestoreLeftOutStopsAlone`, `TestASuccessorThatIsSeatedAgainWithItsLostLogStopsAlone` and `TestASlotOfALostLogDoesNotStopARestoredSequencer`. Against the opposite mistake:
`TestOneLiarsWordOfALaterLogStopsNobody`. Expected to fail, in the order of what is left: `TestASequencerWithoutARestoredSlotDoesNotPassOnTheLostLog`,
`TestALiarWithALostFinalizationDoesNotStopARestoredLog` and `TestASequencerThatARestoreLeftOutStopsNoFollower`.

**A regression, still open.** A test of this fix, on real processes, started three sequencers of four on old disks, as if by mistake. The fourth used to halt their second log. Now it stops, and that log passes the true one.
The operator then gave them their own disks one at a time, and the true log stood through a restart of all, in each of 3 runs. With the fix undone it went on in each of 3. A log that is later in every way breaks no order, so
its finalizations are taken, and can reach the journal before a slot of it stops the node.

We kept the fix. The code before it lost the true log too, in a run where the fourth came late, and it stopped a restored log for good at one machine's boot. The error and the manual now say to stop all sequencers first, after which
the true log went on in each of 3 runs. That is no cure. Not counting a peer that is ahead towards the fallback did not help, in 4 runs. Journaling a finalization only with its header might.
`TestTheTrueLogGoesOnIfAQuorumOnOldDisksGetsItsOwnOneAtATime` is expected to fail, and `TestTheTrueLogGoesOnIfAQuorumOnOldDisksIsStoppedBeforeItGetsItsOwn` is its control.
