package batching

import "harborline.example/harborline/internal/wire"

// A network that is restored from a backup has lost the shards that a certificate vouches for. Were that ordered, its chains
// would wait for good. A restore starts every sequencer, so each takes only receipts that were asked for after its start.

// NoteStart takes a Started from any node.
func (b *Batcher) NoteStart(from wire.NodeID, m *wire.Started) {
	if i := int(from.Index); from.Role == wire.RoleSequencer && (i >= len(b.starts) || b.starts[i] != m.Start) {
		starts := make([]uint64, max(len(b.starts), i+1))
		copy(starts, b.starts)
		starts[i] = m.Start
		b.starts = starts
	}
}

// storeAgainIfOutdated follows a slot, so a gateway of a lost log has stopped by then. It gets new receipts for the
// certificates that more sequencers refuse than may fail. The old ones stay on offer to the rest meanwhile.
func (b *Batcher) storeAgainIfOutdated(l *lane) {
	for _, batch := range l.pending {
		if batch.certificate == nil || batch.coding || batch.coded != nil {
			continue
		}
		refusing := 0
		for i, start := range b.starts {
			if i >= len(batch.starts) || batch.starts[i] != start {
				refusing++
			}
		}
		if refusing > b.cfg.Network.Sequencers().Faults() {
			b.store(batch)
		}
	}
}

func (b *Batcher) offer(batch *batch, to []wire.NodeID) {
	b.cfg.Send(batch.certificate, to...)
	batch.offeredAt, batch.offers = b.cfg.Now(), batch.offers+1
}

// widenOffers gives all sequencers the certificates that have only one of their leaders left. While one is missing, its
// successors pass their leaders too, so each would otherwise wait for a resend or a rotation.
func (b *Batcher) widenOffers(l *lane, slot wire.Slot) {
	for _, batch := range l.pending {
		if batch.widenAt != 0 && slot >= batch.widenAt {
			batch.widenAt = 0
			b.cfg.Send(batch.certificate, b.cfg.Network.Sequencers().Nodes...)
		}
	}
}
