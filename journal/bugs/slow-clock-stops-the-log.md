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

**Tests.** `TestTheLogKeepsItsPaceAndTimeWhenItNeedsTheVoteOfASlowClock` and `TestAClockThatIsOnlyALittleSlowKeepsUpWhileItIsNeeded`.

## Slow clocks that cannot follow their peers (partly open)

**How it showed.** In simulated time the log made 0 to 20 slots a second in place of 100, if its quorum needed two slow clocks, one that was slow from the first slot, or one whose machine
booted in the same outage as another. We had let such a node follow its peers, and [undid that](fast-clocks-move-the-log.md): it sees just what a right clock sees beside fast ones.

**Cause.** The log's time cannot pass what a quorum reads. Leaders dated their blocks later all the same, so each vote waited out the difference, or never came.

**Fix.** The pace need not depend on the clocks: the rules only want a slot to be an interval after its parent. `AskClock` has the asker's time, and the answer says how far the peer is behind it.
A leader dates its blocks back by what the rest of a quorum need. The rule for votes is as it was, so fast clocks gain nothing. A liar counts only while the quorum needs its vote, when it could
already keep all blocks but its own out. A node asks too when a peer's question has a far time, since a slow one no longer sees early blocks, and must still learn its peers' ceiling.

The first table rejects dating back as the only remedy. It now comes second: a node that can follow its peers does, and the log keeps the right time.

| rejected | why |
|---|---|
| work the difference out from the answer's time (reasoned) | an answer that was held up, as by a pause, would date blocks back by that delay |
| date back only past 300 ms | two clocks that were 200 ms slow left 33 slots a second |
| date back to 50 ms ahead of the quorum | floors lose time between questions, votes waited, and 60 slots a second were left |

**Result.** 100 slots a second, and 86 while floors sink towards two slow clocks, after about 2 s at a third of that. On processes, with a clock that booted 2 s slow in the same outage as
another, a payment from the command line took about 1.05 s in place of 3.8 s.

**Cost.** Both messages have a new field; no release has either. While clocks are over 100 ms apart, all sequencers may ask four times a second. Slots are as old as the slow clock makes them, as before.

**Left.** The log has the slow clock's time. Past 3 s gateways are not ready, until the clock is set or another sequencer is back. No rule can mend that and keep fast clocks out, as the table in
[the other entry](fast-clocks-move-the-log.md) shows.

**Tests.** `TestTheLogKeepsItsPaceByTheSlowClocksThatItNeeds`, which takes in the two that were expected to fail. Against the opposite mistakes: `TestTheLogTakesTheRightTimeOnceItNeedsNoSlowClock` and
`TestALiarThatIsNotNeededDoesNotDateTheLogBack`. `TestTheLogKeepsItsTimeWhenItNeedsSlowClocksThatNothingCorrects` is expected to fail.
