# An emptied storage node was ready while its old receipts could still be ordered

**Found by** a test of storage, which split the sequencers under load and then emptied the storage nodes one at a time.

**How it showed.** Each node was ready within 2 s, and redundancy was whole. After the split, clients were told "saved" of 21 payments
that had no shard (that test's figure).

**Cause.** A node rebuilt up to the newest slot at its start. A batch that was certified and not yet ordered is in no slot, so nothing showed that it was missing.

**Fix.** Signing is as before, since a network must be able to recover while its log stands. Being ready, fit and counted now need more.

- An old disk that lacks only such batches looks like any restart. So after every start a node waits until the batches that a quorum's worth
  of its peers held at that moment are ordered or expired, and it has read those slots. A quorum holds any certified batch. Without enough peers
  it waits until the log has passed the last slot that could order any of its old receipts, 1,000 slots on.
- Peers cannot tell of a batch that is still on its way to them. So a node that knows of a loss counts toward redundancy, and as fit for a change of
  members, only after those 1,000 slots. It asks the sequencers for the full pace meanwhile. The index keeps that knowledge across restarts.

**A wrong guess.** At first such a node was not ready either until then. With slots of 50 ms that outlasted the simulator's 20 s for a recovery (seed 1111).

**What lost.** The 1,000 slots after every start: simpler, but each step of a rolling restart would take 16 s. Gateways storing their
unordered batches again at a node that restarts: it rests on the gateway being honest and in reach. Peers listing those batches: the lists are
unbounded, and a peer that is a little behind lists ordered ones. Two positions in the peer's log say the same.

**What remains.** See [the batch with few receipts](ready-before-a-half-signed-batch.md).

**Cost.** An emptied node counts no sooner than 1,000 slots after its start: 16 s by default, and longer with slower slots. `Holdings` has more fields.

**Tests.** `TestANodeThatLostAnUnorderedBatchDoesNotCountUntilItsFateIsKnown` and `TestAnEmptiedNodeDoesNotCountWhileTheLogStandsButSigns` in
`internal/storage`. `TestAnEmptiedNodeIsReadyAfterOneLifeOfABatchAndCountsAfterTwo` bounds the cost.
