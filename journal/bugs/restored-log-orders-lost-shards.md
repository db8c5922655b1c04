# A restored log ordered a batch whose shards were gone

**Found by** reasoning about [an earlier fix](nodes-ahead-of-a-restored-log.md), and then staged on real processes and in simulated time.

**How it showed.** The sequencers were killed, and a gateway got a batch certified. All but the gateways went back to a backup that was a few seconds old.
The gateways stopped, as they should, but no payment committed afterwards. The manual says to stop gateways too.

**Cause.** A gateway offered its certificates all through a silence, and at once to a sequencer that had started. The restored log takes one that is next in its lane, if the
backup is under 500 slots old. Its receipts are valid, though storage no longer has the shards.

**A first fix** had the gateway hold its certificates back after a silence of the log, and from a sequencer that had started, until the next slot. In simulated time a
chain still stalled in three ways: a frozen gateway woke to slots of the lost log, a certificate was still on its way, or the gateway had read no lost slot and so had no
reason to stop. The gateway cannot know when its message will arrive, so the sequencer has to judge.

**Fix.** A restore starts every sequencer, after storage is set back. So receipts that were asked for after a sequencer's start are good.

- A sequencer draws a number at its start, and tells the gateways (`Started`). A certificate has the numbers that its gateway knew when it sent the shards.
- A sequencer refuses a certificate with another number than its own, and answers with that.
- If more than f would refuse one, the gateway stores the same batch again after the next slot (`batching/offers.go`). The first fix is gone.

| rejected (reasoned) | why |
|---|---|
| sequencers refuse a batch that was sealed after their last slot | the restored log soon gets there |
| a certificate names a block of its log | a sequencer that is behind cannot judge it, and the block may be in the backup while the shards are not |
| batching the submissions again in a new lane | the old batch may still be ordered, after its submissions were refused or taken for expired |

**Cost.** About 66 bytes in each certificate with 7 sequencers, and a new message, both within version 3 of the links. After more than f sequencers have started, waiting batches are
stored once more, and miss the first slot. A sequencer that has started orders no batch that was stored before, and leaves it to the next leader.

**Left.** A restore is past the fault model, and this fix is for honest gateways: one that lies can name the new numbers, and its batch's chains then stall.
`TestALyingGatewayHasNoBatchOrderedWhoseShardsARestoreHasLost` is expected to fail. No sound fix was found:

| considered (reasoned) | why not |
|---|---|
| receipts that sign the sequencers' numbers | a block's receipts must be valid for every voter and every later reader, and those have other numbers or none |
| the numbers in the receipts' MACs, with no fallback to the signature | the gateway cannot check a MAC, so one lying storage node could spoil every certificate |
| refusing certificates for a while after a start | a liar can keep some for every slot of the lost log, and nobody knows how long that was |
| a leader asks storage before it proposes | for the same reason it would have to for good, which adds a round trip to every slot |
| the admins end all earlier receipts by an amendment | it could work, but needs new rules and a new step in every restore, before any gateway reaches the log |

Also left (reasoned): a receipt names no start, so
those of lost disks still count if the network delays them until the gateway has heard the restored sequencers and stores the batch again. The shards are then on their way to the restored nodes too.

**Tests.** `TestACertificateFromBeforeARestoreStallsNoChain`, whose four cases all fail with the first fix alone, `TestARestoredLogOrdersNoBatchWhoseShardsWereLost`, and
`TestABatchThatWasCertifiedBeforeABlackoutIsOrderedSoonAfter`.
