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

**Open: a clock that was needed from the first slot.** In the simulator, with one of four down and a clock 1 s behind,
the log makes 1 slot a second in place of 100. With an hour, the slots bear the slow clock's time. We let such a node follow its peers, and
[undid that](bug-fast-clocks-move-the-log.md): it sees just what a right clock sees beside fast ones. The pace returns when the clock is set, or another
sequencer is back.

**Tests.** `TestTheLogKeepsItsPaceAndTimeWhenItNeedsTheVoteOfASlowClock` and `TestAClockThatIsOnlyALittleSlowKeepsUpWhileItIsNeeded`. Expected to fail:
`TestTheLogKeepsItsPaceWhenItNeedsASlowClockFromTheFirstSlot` and `TestTheLogKeepsItsPaceWhenItNeedsTwoSlowClocks`.
