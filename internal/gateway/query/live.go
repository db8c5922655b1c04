package query

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/quorum"
	"harborline.example/harborline/internal/protocol/wire"
)

// While a chain has callers at the end of the log, its executors send a live span for each slot with outcomes. That only
// saves time: whatever is lost or left out is asked for.

// A chain keeps so many proven live spans, of so many bytes. So does each of its executors, of those that lack a quorum.
const mostLiveSpans, mostLiveBytes = 64, 4 << 20

// followed is a chain whose live spans the gateway has asked for.
type followed struct {
	chain     wire.ChainID
	committee *wire.Committee // that has signed what is kept here
	taken     wire.Slot       // the last takeback, after which all of that was signed
	askedAt   time.Time
	since     wire.Slot    // the newest when it began to ask
	waiting   []*span      // questions that a live span may answer; some may have been closed
	offers    [][]*offer   // by the executor that sent each first, oldest first
	proven    []*SpanReply // oldest first
}

// offer is a live span that lacks a quorum's signatures.
type offer struct {
	statement  wire.Span
	data       [][]byte // as each signer sent it
	signatures *quorum.StatementCollector
}

// follow asks for a chain's live spans, unless it has lately.
func (s *spans) follow(chain wire.ChainID) {
	f, now := s.followed[chain], s.cfg.Now()
	if f == nil || now.Sub(f.askedAt).Abs() > wire.FollowSpansFor {
		f = &followed{chain: chain, since: s.newest()}
		s.followed[chain] = f
	}
	if now.Sub(f.askedAt).Abs() > wire.FollowSpansFor/3 {
		f.askedAt = now
		s.cfg.Send(&wire.FollowSpans{Newest: s.newest()}, s.net.Executors(chain).Nodes...)
	}
}

func (f *followed) await(q *span, open *ask.Table[spanKey, *span]) {
	if len(f.waiting) == cap(f.waiting) {
		f.waiting = slices.DeleteFunc(f.waiting, func(q *span) bool { return open.Get(q.spanKey) != q })
	}
	f.waiting = append(f.waiting, q)
}

// keepCurrent forgets what other executors than the present ones have signed, and what the chain may have taken back.
func (s *spans) keepCurrent(f *followed) {
	if committee, taken := s.net.Executors(f.chain), s.lastTakeback(f.chain); f.committee != committee || f.taken != taken {
		f.committee, f.taken, f.offers, f.proven = committee, taken, make([][]*offer, committee.Size()), nil
	}
}

// findLive returns a span that answers a question, or nil. The chain need not be followed.
func (s *spans) findLive(f *followed, key spanKey) *SpanReply {
	if f == nil {
		return nil
	}
	s.keepCurrent(f)
	for _, reply := range slices.Backward(f.proven) {
		if span := &reply.Span.Statement; span.Continues(key.from, key.page) && span.Until <= s.newest() {
			return reply
		}
	}
	return nil
}

func (s *spans) receiveLive(from wire.NodeID, m *wire.SpanShare) {
	f := s.followed[from.Chain]
	if f == nil || m.Span.Chain != f.chain {
		return
	}
	if s.keepCurrent(f); int(from.Index) >= len(f.offers) {
		return
	}
	o := f.offerOf(&m.Span)
	if o == nil {
		if slices.ContainsFunc(f.proven, func(r *SpanReply) bool { return r.Span.Statement.Until == m.Span.Until }) {
			return
		}
		o = &offer{statement: m.Span}
		o.signatures = s.verifier.CollectStatement(s.net, &o.statement, func(quorum []wire.TreeSignature) { s.prove(f, o, quorum) })
		f.offers[from.Index] = append(newest(f.offers[from.Index], func(o *offer) int { return len(o.data[0]) }), o)
	}
	if !o.signatures.Has(from.Index) && len(o.data) < len(f.offers) {
		o.data = append(o.data, m.Data)
		o.signatures.Offer(from.Index, m.Signature)
	}
}

func (f *followed) offerOf(statement *wire.Span) *offer {
	for _, list := range f.offers {
		if at := slices.IndexFunc(list, func(o *offer) bool { return o.statement == *statement }); at >= 0 {
			return list[at]
		}
	}
	return nil
}

// prove takes a span that a quorum has signed. One of them is honest, and so has sent its data.
func (s *spans) prove(f *followed, o *offer, signatures []wire.TreeSignature) {
	for i := range f.offers {
		f.offers[i] = slices.DeleteFunc(f.offers[i], func(other *offer) bool { return other == o })
	}
	var reply *SpanReply
	taken := f.taken
	s.cfg.Compute(time.Duration(len(o.data[0]))*shareCostPerByte, func() {
		if at := slices.IndexFunc(o.data, func(data []byte) bool { return wire.SpanDigest(data) == o.statement.Outcomes }); at >= 0 {
			reply = &SpanReply{wire.SignedSpan{Statement: o.statement, Signatures: signatures}, bytes.Clone(o.data[at])}
		}
	}, func() {
		if reply == nil || o.signatures.Committee() != f.committee || taken != f.taken {
			return
		}
		f.proven = append(newest(f.proven, func(r *SpanReply) int { return len(r.Data) }), reply)
		s.serve(f)
	})
}

// serve answers the questions that it can from a chain's live spans.
func (s *spans) serve(f *followed) {
	f.waiting = slices.DeleteFunc(f.waiting, func(q *span) bool {
		if s.asked.Get(q.spanKey) != q {
			return true
		}
		reply := s.findLive(f, q.spanKey)
		if reply != nil {
			s.finish(q, reply, nil)
		}
		return reply != nil
	})
	early := func(r *SpanReply) bool { return r.Span.Statement.Until > s.newest() }
	if slices.ContainsFunc(f.proven, early) && !slices.Contains(s.early, f) {
		s.early = append(s.early, f)
	}
}

// slot serves the spans that came before their slot, and forgets the chains that nobody follows.
func (s *spans) slot() {
	early, now := s.early, s.cfg.Now()
	s.early = nil
	for _, f := range early {
		if s.followed[f.chain] == f {
			s.serve(f)
		}
	}
	for chain, f := range s.followed {
		if now.Sub(f.askedAt) > wire.FollowSpansFor {
			delete(s.followed, chain)
		}
	}
}

// newest drops the oldest of a list until it is within the limits on live spans.
func newest[T any](list []T, size func(T) int) []T {
	from, total := len(list), 0
	for ; from > 0 && len(list)-from < mostLiveSpans && total < mostLiveBytes; from-- {
		total += size(list[from-1])
	}
	return slices.Delete(list, 0, from)
}
