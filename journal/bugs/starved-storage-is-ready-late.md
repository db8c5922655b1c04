# On starved cores, storage took over a minute to get ready

**Found by** runs of CI on an overloaded machine, in which three tests of real processes failed once each.

**`TestEveryReleasesFoldersOpenWhole`** waited a minute for storage. A restarted node was ready only after [562 slots](old-disk-hides-a-receipt.md), so that took 9.4 slots a second.

| the network of release 0.2.0, on one core | slots a second | result |
|---|---|---|
| with seven more copies | 15 | 8 of 8 passed |
| beside ten busy loops | 4 to 7 | failed in the same way |

In the second, no view was nullified after the first seconds. Each took over 100 ms of waiting for the core, against an interval of 48 ms. So a shorter beat would not help.

The test failed twice more beside other load, as did one of the command line. 194 starts on crowded cores showed no stall.

**Cause.** The only proof that a lying gateway can no longer use a lost receipt was the batch's expiry, which counts in slots.

**Fix.** A second proof: no peer will sign for that batch any more. A node that has waited for 9 s asks its group to close the batches that it may have signed for.

- A peer closes only what every gateway says it is past, and what was sealed at least 62 slots ago. So no honest batch is refused, and the wait is 124 slots and some rounds of `Holdings`.
- It gives its word once that is on its disk, and once all that it had taken of those batches are ordered or expired. The node needs the word of every peer.
- A peer's own disk may later be old. So after a start, a node signs for a batch that is over 31 slots old only once a quorum has told it what is closed.

Beside ten busy loops on one core, the test now passes with its first limit of a minute, and a restarted node was ready in 19 s.

| option that lost | why |
|---|---|
| A longer wait in the test | We did that first. It made no node ready sooner |
| A mark of a clean stop | A copy of the disk has it too |
| Batches that also expire by time | It needs new rules, so networks on older ones would wait as before |
| A shorter life for all batches | A thin line or a slow disk would get no batch saved |
| After a start, sign for no older batch | Each outage of storage would stall a lane until its batch expires |

**Cost.** Three fields in `Holdings`, and the file `batches-closed`. A lying peer can keep a restarted node from signing for batches from before its start, which are then batched again when they expire.
With a gateway or a peer down, the wait is still 562 slots. A known issue said that those take two minutes on an idle network with a zone out. They do not, since the node has the sequencers rush:
with 6 of 9 sequencers and 8 of 12 storage nodes left, real processes were ready after 7 and 8 s. On a slow log the wait stands, and has a test that is expected to fail.
Closing without a silent gateway's word would end it, but would stall that gateway's lanes for a batch's life if it was only frozen.

**Tests.** `internal/storage/closing_test.go`.

**`TestANetworkOnAFolder`** failed where it required nodes to be ready on a spoilt archive, which it no longer does. It passed 6 of 6 runs, three at a time on one core.

**`TestANetworkOnABucket`** saw a restarted sequencer ready beside a frozen bucket. The bucket's server shared the test's process group. If the shell that began a run under `nohup` ends,
that group is orphaned, and the kernel thaws its stopped members. Ending the shell during the freeze gave the same failure at the first try, and nine starved runs gave none. We cannot tell that the
first failure came about so. The server now has a process group of its own, as the nodes do.
