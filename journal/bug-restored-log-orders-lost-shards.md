# A restored log ordered a batch whose shards were gone

**Found by** reasoning about [an earlier fix](bug-nodes-ahead-of-a-restored-log.md), and then staged on real processes and in simulated time.

**How it showed.** The sequencers were killed, and a gateway got a batch certified. All but the gateways went back to a backup that was a few seconds old.
The gateways stopped, as they should, but no payment committed afterwards. The manual says to stop gateways too.

**Cause.** A gateway offered its certificates all through a silence, and at once to a sequencer that had started. The restored log takes one that is next in its lane, if the
backup is under 500 slots old. Its receipts are valid, though storage no longer has the shards.

**Fix.** `batching/offers.go`. No certificate leaves once the log has been silent for two idle slots, or while the follower doubts it. None goes to a
sequencer that has started since the last slot. The next slot either stops the gateway, or sends them. The log needs no certificate to go on.

| rejected (reasoned) | why |
|---|---|
| only wait after hearing of starts | a resend can be there first, and the gateway can miss them |
| sequencers refuse a batch that was sealed after their last slot | the restored log soon gets there |
| a certificate names a block of its log | that leaves no gap, but changes a released message, and a sequencer that is behind cannot judge it |

**Cost.** After a silence of half a second, waiting batches are not in the first slot (reasoned).

**Left** (reasoned). A certificate still gets through if restored sequencers listen while one that was sent in the first half second of the silence is on its way or waits for
its link. So it does if a gateway that was frozen wakes to slots of the lost log, with a batch that they do not order.

**Test.** `TestARestoredLogOrdersNoBatchWhoseShardsWereLost`, whose four cases all fail without the fix.
