# An emptied storage node was ready while a lying gateway hid its receipt

**Found by** the work on [the gateways' open batches](ready-while-a-gateway-holds-an-old-receipt.md), which left it open.

**How it showed.** A gateway gave a batch to one node alone, and denied it when that node came back empty. The node was ready at once. Repeated from node to node,
that certifies a batch of which too few shards exist.

**Cause.** The node took the gateway's word, since waiting out all that it might have signed for took too long: it signed for batches up to two lives ahead, and a life
was 500 slots however slow they were.

**Fix.**

- A node signs only up to its horizon, a life and a sixteenth past its newest slot. It stores a later batch, asks all sequencers for their newest slot, and signs once
  the batch is within the horizon. So a node that is merely behind loses one round trip.
- Gateways give a batch at most the 8 s that the defaults do, but no fewer slots than a report has. The log's rules are unchanged.
- A node that knows of a loss is ready only 562 slots after its start, whatever anybody says. That replaces its wait for every live peer's batches.

**What lost.** Waiting out the two lives. We built it, and 3 of 1,500 seeds missed the simulator's 20 s (374, 1111 and 1199). All had regions and a life of 212 to 312 slots of 30 or
50 ms. Shorter lives alone would not do either: the slots of seed 374 took 39 ms. Refusing a batch beyond the horizon: a node whose sequencer freezes would stop signing after half a second.

**Not reproduced.** [Two seeds](../loosened-checks.md) had once missed the 20 s with a restarted node. Before this fix we ran all 998 of the first 40,000 seeds that have regions and a life
of 240 slots or more, and none did. Their waits were up to 17 s, and are now about 9 s at the slots' least interval.

**What remains.** See [the old disk that shows no loss](old-disk-hides-a-receipt.md).

**Cost.** An emptied node, or one with a new index, is ready 9 s after its start at the earliest. It signs as soon as before. A node that reaches no sequencer stops signing after 31 slots, and not 500.
With slots slower than 16 ms, a batch that is not ordered is batched again after fewer slots.

**Tests.** `internal/storage/horizon_test.go`; `TestSlowSlotsGiveABatchNoLongerLife`.
Seven tests required an emptied node to be ready sooner, which is this bug. Five in `internal/storage` hold its signing, which needs the rebuild, to the same limits, and three of
those its readiness to the slot. Two in `internal/gateway` first wait out a batch's life, and a new one keeps the old limit for a plain restart.
