# One slow clock could bring the log to a near stop

**Found by** a test of the core, on real processes.

**How it showed.** Two sequencers of seven were down, and one of the other five had a clock an hour behind. The log fell to 2 slots in 37 s
(that test's figure), and gateways refused everything.

**Cause.** A node whose clock is behind the log goes by a floor that runs at seven eighths, so that a log that is ahead loses its lead. But
the others dated their blocks by true clocks, so each vote of this node came later than the last. After a pause it rejected their blocks outright.

**Fix.** While it goes by its floor, a node asks its peers for their own clocks four times a second. It raises the floor to a time that the rest
of a quorum have all read. If the log is ahead of them too, that raises nothing.

| rejected | why |
|---|---|
| let leaders date blocks back without limit | the log's time would fall behind by an eighth, and gateways and clients would soon refuse it |
| vote by a floor at full speed | lying leaders could keep a log's lead for ever, and a restart would still leave the floor behind |
| take the word of f + 1 peers, or take it at any time | one fast clock and the liars could then move a sound log ahead |

**A clock that was needed from the first slot.** It is never behind the log, which waits for it, so it did not ask. In the simulator, with
one of four down and a clock 1 s behind, the log made 1 slot a second in place of 100. With an hour, the slots bore the slow clock's time.

A node therefore also asks when a block is too early for it. That proves nothing about its own clock, so it waits a quarter of a second for all
answers, and takes the least, and only if the rest of a quorum have answered. One right clock that answers thus prevents what the table's third row fears.

**Cost.** If all other right clocks are silent, the rest of a quorum with fast clocks move the log ahead, where it took a whole quorum. The node cannot
tell that from its own clock being slow. Two slow clocks that are both needed side with each other, as does a liar, and then slots still wait.

**Tests.** `TestTheLogKeepsItsPaceAndTimeWhenItNeedsTheVoteOfASlowClock`, `TestTheLogKeepsItsPaceWhenItNeedsASlowClockFromTheFirstSlot` and
`TestFastClocksShortOfAQuorumDoNotMoveTheLog`. `TestTheLogKeepsItsPaceWhenItNeedsTwoSlowClocks` is expected to fail.
