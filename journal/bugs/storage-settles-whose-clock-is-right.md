# A needed slow clock kept the log behind, and a boot gave it a lost lead back (partly open)

**Found by** tests of the core. It is what three earlier fixes left open: for [a slow clock](slow-clock-stops-the-log.md), [two of them](pauses-sink-the-log.md) and [a lost lead](peers-restore-a-lost-lead.md).

**How it showed.** With two of seven clocks an hour slow and a third sequencer down, slots were dated an hour ago. A machine that booted beside fast clocks took the log from 18 s ahead back to 20.

**Cause.** A slow clock beside right ones gets the same messages from its peers as a right clock beside fast ones. We had concluded that no rule gets both right. That holds only
if a sequencer asks nobody else.

**Fix.** Whenever it asks its peers for their clocks, it asks storage too. It follows a time that a quorum of storage and f + 1 peers have all reached, and takes no peer's ceiling past what
a quorum of storage reads. Storage's word does not count while the node doubts a jump of its own clock. If storage is silent, the earlier rules hold.

Storage's word alone (not built) would mend every case, but its clocks could then move a log whose sequencers are all right.

**Cost.** There is a new way to move the log ahead: fast clocks on 9 of 12 storage nodes and on 3 of 7 sequencers, where it took 5 sequencers. Before, one slow clock and two stopped
sequencers could make the time wrong. While clocks disagree, each sequencer asks each storage node four times a second.

**Left.** The log still takes the slow time if storage is slow too, or if no more sequencers with right clocks run than may lie. That looks just like liars beside fast storage.

**Tests.** `TestTheLogFallsNoFurtherBehindThanTheSlowClocksThatItNeeds`, of which one case is still expected to fail, `TestRestartingOneOfTwoSlowClocksDoesNotPutTheLogAhead` and
`TestABootBesideFastClocksGivesTheLogNoGreaterLeadThanItHasHad`. Against the opposite mistakes: `TestStorageAndAsManyFastClocksAsMayLieDoNotMoveTheLog` and `TestStorageDoesNotUpholdThoseThatBootDuringAJumpOfAllClocks`.
