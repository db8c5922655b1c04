# The fence misses slots without batches (still open)

**Found by** a review of what the journal had left open.

**How it showed.** After a blackout, a storage node told sequencers of a slot that was seconds old under load. If the log had had no batches, it knew of none since the last batch, however long ago.
A quorum of sequencers on old disks from that time would pass the fence, and begin a second log. Bundles commit in such slots too.

**Cause.** The answer came from the overview, which has no slice for a slot without batches, and from an index that is flushed every five seconds.

**An attempt that was undone** (commit 5877c106). Once a second a storage node writes its newest slot to a file of its own. If no slice has just come, it first asks one sequencer, each in turn. The file names its era.
A node that has just started also stores batches by that slot, where it had refused those that came before the sequencers' answers.

**Left.** Disks that lack only the log's last second or two can still pass. Closing that would take a sync on a quorum of storage before any outcome is told, for a case that is past the bound on faults.

**Cost.** One small synced file a second on each storage node, and while idle one proof to check.

**Why it was undone.** Two fault tests failed with it. `TestASequencerThatReturnsLeadsOnlyOnceItsLinksCanBeBack` waited 86 ms where 80 are allowed, and in `TestNothingPassesASubmissionWhoseRefusalTakesTime`
a refusal took 152 ms in place of 2. Neither was traced. Its messages may only have changed the simulator's random draws, in which case those tests hold for few seeds.

**Test.** `TestSequencersOnOldDisksBeginNoSecondLogAfterABlackout` is expected to fail.
