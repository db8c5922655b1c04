# On starved cores, storage takes over a minute to get ready (still open)

**Found by** runs of CI on an overloaded machine, in which three tests of real processes failed once each.

**`TestEveryReleasesFoldersOpenWhole`** waited a minute for storage. A restarted node is ready only after [562 slots](old-disk-hides-a-receipt.md), so that takes 9.4 slots a second.

| the network of release 0.2.0, on one core | slots a second | result |
|---|---|---|
| with seven more copies | 15 | 8 of 8 passed |
| beside ten busy loops | 4 to 7 | failed in the same way |

In the second, no view was nullified after the first seconds. Each took over 100 ms of waiting for the core, against an interval of 48 ms. So a shorter beat would not help.

Only fewer slots would. A mark of a clean stop cannot spare them, since a copy of the disk has it too. Peers could promise to sign no more of the old batches, but would have to keep that promise across their own old disks. Neither was built.

The test failed twice more beside other load, once with all four storage nodes unready and all else ready. 168 starts on eight crowded cores showed no stall, and took 9 s at most. The test is about stored data, and a minute for 562 slots
asserted the machine's speed. So its minute now begins after a batch's life in slots, each of which must come within a minute. That does not make the node ready any sooner.

**`TestANetworkOnAFolder`** failed where it required nodes to be ready on a spoilt archive, which it no longer does. It passed 6 of 6 runs, three at a time on one core.

**`TestANetworkOnABucket`** saw a restarted sequencer ready beside a frozen bucket. That did not recur in 6 such runs. By reading, the scrub cannot vouch after a start before a read has been answered. The cause is unknown.
