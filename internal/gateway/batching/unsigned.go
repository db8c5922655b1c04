package batching

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

// unsigned remembers batches that were given up without a certificate. If their callers have left, no further batch shows whether
// storage is back, and a balancer sends none to a gateway that is not ready. So the gateway then asks.
type unsigned struct {
	since   time.Time // when the oldest was sealed, or zero
	asked   time.Time
	signing wire.MemberSet // by position in the group, since then
}

// UnsignedSince is when the oldest batch was sealed that storage has yet to sign for, or zero.
func (b *Batcher) UnsignedSince() time.Time {
	since := b.unsigned.since
	for _, batch := range b.storing {
		since = timing.Earliest(since, batch.sealed)
	}
	return since
}

// askIfSigning follows each slot.
func (b *Batcher) askIfSigning() {
	if u, now := &b.unsigned, b.cfg.Now(); !u.since.IsZero() && now.Sub(u.asked).Abs() >= mostResendPause {
		u.asked, u.signing = now, wire.MemberSet{}
		b.cfg.Send(&wire.AskHead{}, b.storage().Nodes...)
	}
}

func (b *Batcher) hearIfSigning(seat uint8, m *wire.Head) {
	if group, position := b.cfg.Network.Position(seat); group == b.group && m.Signs {
		if b.unsigned.signing.Add(position); b.unsigned.signing.Count() >= b.storage().Quorum {
			b.unsigned = unsigned{}
		}
	}
}
