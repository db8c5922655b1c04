# A storage group that was down allows a second log

**Found by** a test of sequencers, on real processes.

**How it showed.** One of two storage groups was down for a while. Sequencers that then started on old disks made other blocks for slots that held
100 confirmed payments.

**Cause.** The fence let sequencers sign once a quorum of any group knew of no later slot, even if another group did.

**Fix.** It needs a quorum of every group in use, and no group, in use or not, may have more members that contradict than may lie.

**An option that lost.** Only heeding a contradiction first leaves a race, and does nothing while the group that knows better is silent.

**Cost.** If most sequencers restart while one group is down, the log waits for that group. If it is gone for good, a recovery replaces its nodes.

**Tests.** `TestAStorageGroupThatWasDownAllowsNoSecondLog` in `internal/sequencer`, and the case `dead-group-after-a-blackout` of `scripts/recovery`.
