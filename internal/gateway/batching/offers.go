package batching

import (
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

func (b *Batcher) offer(batch *batch, to []wire.NodeID) {
	b.cfg.Send(batch.certificate, to...)
	batch.offeredAt, batch.offeredIn, batch.offers = b.cfg.Now(), b.view.Header.Slot, batch.offers+1
}

// passedOver reports whether the log has gone on without a batch. Time alone would say so of every batch while slots are slow, and
// the resends would slow them further.
func (b *Batcher) passedOver(batch *batch, usual time.Duration) bool {
	return b.view.Arrived.Sub(batch.offeredAt) >= usual && b.view.Header.Slot >= batch.offeredIn+ledger.UsualTrain
}

// widenOffers gives further sequencers the certificates that a train has left behind. While one is missing, its
// successors pass their leaders too, so each would otherwise wait for a resend or a rotation.
func (b *Batcher) widenOffers(l *lane, slot wire.Slot) {
	for _, batch := range l.pending {
		if batch.widenAt != 0 && slot >= batch.widenAt {
			batch.widenAt = 0
			b.cfg.Send(batch.certificate, b.log().LaterLeaders()...)
		}
	}
}
