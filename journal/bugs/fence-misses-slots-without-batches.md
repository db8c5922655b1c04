# The fence missed slots without batches

**Found by** a review of what the journal had left open.

**How it showed.** After a blackout, a storage node told sequencers of a slot that was seconds old under load. If the log had had no batches, it knew of none since the last batch, however long ago.
A quorum of sequencers on old disks from that time would pass the fence, and begin a second log. Bundles commit in such slots too.

**Cause.** The answer came from the overview, which has no slice for a slot without batches, and from an index that is flushed every five seconds.

**Fix.** Once a second a storage node writes its newest slot to a file of its own, in the round that it has anyway. If no slice has just come, it first asks for one. The file names its era.
A node that has just started also stores batches by that slot, where it had refused those that came before the sequencers' answers.

**A first version was undone** (5877c106), since two fault tests failed with it. It had a thread and a question of its own, which changed the simulator's random draws. Both tests fail without it too, at other seeds:

- `TestNothingPassesASubmissionWhoseRefusalTakesTime` at 18 of 20. That was [a bug of its own](idle-chain-answers-a-lookup-late.md).
- `TestASequencerThatReturnsLeadsOnlyOnceItsLinksCanBeBack` at seeds 3, 10 and 16 of 20, with 87, 81 and 82 ms for 80. In all three the sequencer led only after 590 ms, as it should.
  In seed 3 the slow bundle was sent 45 ms before the return. A later stretch without any fault had a wait of 82 ms in one of 21 seeds, so the limit lies within the noise of the simulated syncs. The test is unchanged, and still passes partly by its seed.

**Left.** Disks that lack only the log's last second or two could still pass. Closing that would take a sync on a quorum of storage before any outcome is told, for a case that is past the bound on faults.

**An attempt at that rest failed.** Executors do sync a note before they tell anything. So we had them answer `AskHead` with it, and had the fence wait for a quorum of each chain too.
`TestSequencersOnOldDisksBeginNoSecondLogAfterABlackout` then held. But with one chain's executors down, an ordinary restart of the sequencers left the other chain without a commit for the 35 s that we watched.
Waiting only for a while would not do either: anybody can own a chain, and its executors could name a false slot at each restart. Their notes would need the slot's proof, which they did not keep. [They do now](second-log-after-a-blackout.md).

**Cost.** One small synced file a second on each storage node, and while idle one proof to check.

**Test.** `TestANodeTellsSequencersOfRecentSlotsAfterABlackout`. `TestAQuorumOnOldDisksWaitsAndSaysWhy` has the sequencers' side.
