package run

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// liveSpans is what an executor needs to send each slot's outcomes to the gateways that have watchers. A span leaves in the turn
// of the slot's results and under their signature, so watchers wait no longer than senders.
//
// Each span begins after the last slot with outcomes, so all executors that have run that slot sign the same.
type liveSpans struct {
	askedAt [wire.MaxMembers]wire.Time // by gateway
	lastAsk wire.Time

	// The slots from quietFrom up to the one with this root have no outcomes.
	quietFrom wire.Slot
	root      sig.Hash
}

// note takes each final slot, in order.
func (l *liveSpans) note(s *Slot) {
	if s.Record == nil {
		return
	}
	if s.Record.Before.Root != l.root { // the slots before it ran elsewhere
		l.quietFrom = s.Slot
	}
	if l.root = s.Record.Root; len(s.Outcomes) > 0 {
		s.spanFrom, l.quietFrom = l.quietFrom, s.Slot+1
	}
}

// Follow notes that a gateway wants live spans.
func (r *Results) Follow(gateway uint8) {
	r.spans.lastAsk = wire.TimeOf(r.cfg.Now())
	r.spans.askedAt[gateway] = r.spans.lastAsk
}

// sendSpan leaves a slot that is stale, or too large for one span, for the gateways to ask about.
func (r *Results) sendSpan(s *Slot) {
	since := wire.TimeOf(r.cfg.Now().Add(-wire.FollowSpansFor))
	if r.spans.lastAsk <= since || s.spanFrom == 0 || !s.Fresh || s.Record.Bytes() >= wire.SpanCutBytes {
		return
	}
	m := new(wire.LiveSpan)
	for _, page := range s.Record.Pages {
		m.Data = wire.AppendSpanSlot(m.Data, s.Slot, s.Record.Time, page.Outcomes, page.Calls)
	}
	m.Span = wire.Span{Chain: r.cfg.Self.Chain, From: s.spanFrom, Until: s.Slot}
	m.Span.Seal(m.Data, []wire.SlotOutcomes{s.SlotOutcomes()})
	r.outbox.Sign(m.Span.Digest(r.cfg.Network), &m.Signature)
	for index, at := range &r.spans.askedAt {
		if at > since {
			r.outbox.Send(m, gateway(uint8(index)))
		}
	}
}
