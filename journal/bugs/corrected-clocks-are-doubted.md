# Putting all sequencers' clocks right takes up to a minute to count (open)

**Found by** the simulator, whose check then left that time out.

**How it shows.** All sequencers boot 8 h behind, on a log that has no later slot. Gateways refuse slots that old. After the clocks are put right,
slots keep the old time for 60 s more, and then all is well.

We tried both directions with 0, 2, 3, 4 and 5 of 7 machines booting at the correction, in simulated time. The log never stopped. From behind, its time was right
within 24 s only if a quorum booted. From ahead, it fell to about a third of its pace while 4 had booted and 3 doubted the step.

**Cause.** A step is doubted for up to a minute unless it brings the clock nearer to the last slot ([clock-jumps.md](../clock-jumps.md)).

**Why it is not fixed.** To the sequencers, this is the very same as right clocks that all jump 8 h ahead: the same uptime, the same log, the same step.
Following that at once leaves the log in the future for 64 h, and expires all that was signed. Only a clock outside them could tell the two apart.

| witness (reasoned, not built) | why not |
|---|---|
| gateways | any number of them may lie |
| f + 1 peers, where only some booted behind | one that booted during a jump, and the liars, would then let that jump in |
| storage nodes' wall clocks | on one host, or with one time source, they jump too. That was the first fault |
| storage nodes' steady clocks | they booted behind as well, in the same cases |

So the wait is the price of the guard. It lengthens an outage that the wrong clocks had begun. Booting a quorum ends it at once.

**Test.** `TestTheLogTakesTheRightTimeSoonAfterAllClocksBootedBehind` is expected to fail. So is `TestWorkResumesSoonAfterTheSequencersClocksAreSetRight`, where two of
four that boot behind are enough.
