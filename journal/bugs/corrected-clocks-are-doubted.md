# Putting all sequencers' clocks right takes up to a minute to count

**Found by** the simulator, whose check then left that time out.

**How it shows.** All sequencers boot 8 h behind, on a log that has no later slot. Gateways refuse slots that old. After the clocks are put right,
slots keep the old time for 60 s more, and then all is well.

We tried both directions with 0, 2, 3, 4 and 5 of 7 machines booting at the correction, in simulated time. The log never stopped. From behind, its time was right
within 24 s only if a quorum booted. From ahead, it fell to about a third of its pace while 4 had booted and 3 doubted the step.

**Cause.** A step is doubted for up to a minute unless it brings the clock nearer to the last slot ([clock-jumps.md](../clock-jumps.md)).

**Why it stayed open.** To the sequencers, this is the very same as right clocks that all jump 8 h ahead: the same uptime, the same log, the same step.
Following that at once leaves the log in the future for 64 h, and expires all that was signed. Only a clock outside them could tell the two apart.

| witness (reasoned, not built) | why not |
|---|---|
| gateways | any number of them may lie |
| f + 1 peers, where only some booted behind | one that booted during a jump, and the liars, would then let that jump in |
| storage nodes' wall clocks | on one host, or with one time source, they jump too. That was the first fault |
| storage nodes' steady clocks | they booted behind as well, in the same cases |

**Fix.** That table overlooks storage's clocks from *before* the step. A sequencer hears those as it starts, for its fence, and now keeps each against its own uptime.
It follows a step ahead at once if that ends within 2 s of what a quorum of a group had. A jump that storage shares is doubted as before, since no answer counts while a step is pending.

**Cost.** No message. If storage jumps, then a quorum of sequencers restarts, and then they jump alike, they follow at once, as they would after a boot.

**Left.** If storage booted behind too, nothing tells the correction from a jump, and the minute stays.

**Tests.** `TestTheLogTakesTheRightTimeSoonAfterAllClocksBootedBehind` and `TestWorkResumesSoonAfterTheSequencersClocksAreSetRight`. Against the opposite
mistake: `TestAJumpThatStorageSharesIsDoubtedAllTheSame`. Three tests beside the first had lost their full bounds, and have them again as expected failures.
