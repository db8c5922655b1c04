# A storage node was ready while a gateway held a receipt that it had lost

**Found by** a review of [the wait for peers' open batches](ready-before-a-half-signed-batch.md).

**How it showed.** A node signed for a batch that no peer had yet, lost its disk, and was ready at once. On an old disk it also counted toward redundancy.
Repeated from node to node, that gives a certificate for a batch of which too few shards exist.

**Cause.** The node asked only its peers, and only the gateway knows of such a batch.

**Fix.** After every start the node asks each gateway for the last slots of its open batches. It is ready, and counts, only once those are ordered or expired,
and it has read that far. A gateway that does not answer is waited out: 531 slots, which is the life of its batches and a sixteenth for its lead over the sequencers that answered. Signing does not wait.

**What lost.** Gateways that forget a restarted node's receipts: certificates may have left already. Peers that refuse to sign older batches: each restart would stall
a lane until its batch expires. The 1,000 slots for everyone: with slow slots they outlast the 20 s in which a network must recover.

**A wrong guess.** A silent gateway was first waited out for all 1,000 slots. The simulator's lying gateway is mute, and kept nodes unready for too long. Only a liar needs the second half.

**What remains.** See [the lying gateway](gateway-hides-a-receipt.md).

**Cost.** While a gateway of the registry is down, a storage node is ready 531 slots after its start: 8.5 s by default. Two new messages.

**Tests.** `TestANodeIsNotReadyWhileAReceiptThatOnlyItGaveCanBeOrdered` in `internal/storage`, and `internal/gateway/receipts_test.go`.
