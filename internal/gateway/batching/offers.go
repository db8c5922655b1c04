package batching

import "harborline.example/harborline/internal/wire"

func (b *Batcher) offer(batch *batch, to []wire.NodeID) {
	b.cfg.Send(batch.certificate, to...)
	batch.offeredAt, batch.offers = b.cfg.Now(), batch.offers+1
}

// widenOffers gives all sequencers the certificates that a train has left behind. While one is missing, its
// successors pass their leaders too, so each would otherwise wait for a resend or a rotation.
func (b *Batcher) widenOffers(l *lane, slot wire.Slot) {
	for _, batch := range l.pending {
		if batch.widenAt != 0 && slot >= batch.widenAt {
			batch.widenAt = 0
			b.cfg.Send(batch.certificate, b.cfg.Network.Sequencers().Nodes...)
		}
	}
}
