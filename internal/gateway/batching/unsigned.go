package batching

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/wire"
)

// unsigned is a doubt that storage signs. It begins with a batch that was given up without a certificate, or with a while without any
// batch. None may come to settle it, since a balancer sends no call to a gateway that is not ready. So the gateway then asks.
type unsigned struct {
	since   time.Time // when the oldest such batch was sealed or the gateway first asked, or zero
	settled time.Time // when storage last showed that it signs
	asked   time.Time
	signing wire.MemberSet // by position in the group, since then
}

// UnsignedSince is when the oldest batch was sealed, or question asked, for which storage has yet to show that it signs. It may be zero.
func (b *Batcher) UnsignedSince() time.Time {
	since := b.unsigned.since
	for _, batch := range b.storing {
		since = timing.Earliest(since, batch.sealed)
	}
	return since
}

// askIfSigning follows each slot.
func (b *Batcher) askIfSigning() {
	u, now := &b.unsigned, b.cfg.Now()
	if u.settled.IsZero() {
		u.settled = now
	} else if u.since.IsZero() && len(b.storing) == 0 && now.Sub(u.settled).Abs() >= view.ReadyWithin {
		u.since = now
	}
	if !u.since.IsZero() && now.Sub(u.asked).Abs() >= mostResendPause {
		u.asked, u.signing = now, wire.MemberSet{}
		b.cfg.Send(&wire.AskHead{}, b.storage().Nodes...)
	}
}

func (b *Batcher) hearIfSigning(seat uint8, m *wire.Head) {
	if group, position := b.cfg.Network.Position(seat); group == b.group && m.Signs {
		if b.unsigned.signing.Add(position); b.unsigned.signing.Count() >= b.storage().Quorum {
			b.unsigned = unsigned{settled: b.cfg.Now()}
		}
	}
}
