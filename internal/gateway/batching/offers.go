package batching

import (
	"slices"

	"harborline.example/harborline/internal/wire"
)

// A network that is restored from a backup has lost the shards that a certificate vouches for, and would order it all the same.
// Its chains would then wait for good. So after a silence of the log, or to a sequencer that has started, no certificate goes
// until a slot has come. One of a second log stops the gateway.

// logGoesOn reports whether a slot has just come, and is known to be of the log that the gateway has read.
func (b *Batcher) logGoesOn() bool {
	silence := b.cfg.Now().Sub(b.view.Arrived).Abs()
	return silence < 2*max(wire.IdleInterval, b.view.Interval)+b.view.RoundTrip && !b.log().Doubted()
}

func (b *Batcher) sendCertificate(batch *batch, to ...wire.NodeID) {
	if !b.logGoesOn() {
		b.withheld = true
		return
	}
	if len(b.started) > 0 {
		to = slices.DeleteFunc(slices.Clone(to), func(id wire.NodeID) bool { return slices.Contains(b.started, id) })
	}
	b.cfg.Send(batch.certificate, to...)
}

func (b *Batcher) offer(batch *batch, to []wire.NodeID) {
	b.sendCertificate(batch, to...)
	batch.offeredAt, batch.offers = b.cfg.Now(), batch.offers+1
}

// offerFirst follows a slot. It gives the sequencers that started before it each lane's next certificate. The rest are resent.
func (b *Batcher) offerFirst() {
	started := b.started
	b.started = nil
	for _, l := range b.lanes {
		if len(started) > 0 && len(l.pending) > 0 && l.pending[0].certificate != nil {
			b.sendCertificate(l.pending[0], started...)
		}
	}
}

// offerWithheld sends the oldest certificates as soon as the log goes on.
func (b *Batcher) offerWithheld() {
	if !b.withheld || !b.logGoesOn() {
		return
	}
	b.withheld = false
	for _, l := range b.lanes {
		for _, batch := range l.pending[:min(len(l.pending), resendCertificates)] {
			if batch.certificate != nil {
				b.offer(batch, b.cfg.Network.Sequencers().Nodes)
			}
		}
	}
}

// widenOffers gives all sequencers the certificates that have only one of their leaders left. While one is missing, its
// successors pass their leaders too, so each would otherwise wait for a resend or a rotation.
func (b *Batcher) widenOffers(l *lane, slot wire.Slot) {
	for _, batch := range l.pending {
		if batch.widenAt != 0 && slot >= batch.widenAt {
			batch.widenAt = 0
			b.sendCertificate(batch, b.cfg.Network.Sequencers().Nodes...)
		}
	}
}
