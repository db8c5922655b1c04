# An emptied storage node was ready while a batch with few receipts was open

**Found by** a review of [the wait for old receipts](ready-before-old-receipts-are-decided.md). A gateway reached two of four storage nodes. Those were
emptied in turn, each after `/readyz`. The gateway then reached a third.

**How it showed.** The batch was certified with two void receipts, and reported saved with one shard of the two needed (that review's runs).

**Cause.** The node waited for the open batches of a quorum, and the peers that had never seen the batch made one.

**Fix.** A node that knows of a loss waits for the open batches of every peer that it hears. It gives silent ones 3 s from its start.

**What lost.** Waiting out the 1,000 slots: it closes the gap below too, but with slots of 50 ms and a batch life of 300 it takes 30 s, and the simulator
requires readiness within 20 s. A gateway that forgets a restarted node's receipts: it may be out of reach at that moment.

**What remains.** For a batch that no live peer holds, see [the gateways' part](ready-while-a-gateway-holds-an-old-receipt.md).

**Cost.** An emptied node is ready 3 s after its start at the earliest while a peer is down. While a peer rebuilds, it waits for that, for up to 1,000 slots.

**Tests.** `TestAnEmptiedNodeIsNotReadyWhileOnePeerHoldsAnOpenBatch` in `internal/storage`.
