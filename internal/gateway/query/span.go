package query

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/quorum"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxSpanCallers bounds the callers waiting for a span. More are refused.
	maxSpanCallers = 4096
	// liveWait is how long a caller at the end of the log waits for a live span. Then the executors are asked, which shows
	// that a quiet chain has had nothing.
	liveWait = 100 * time.Millisecond
	// catchUpSlots is how far behind a caller must be to skip that wait.
	catchUpSlots = 16
)

// SpanRequest asks for a span of a chain that continues from a page of a slot, or from the next slot if From is zero.
type SpanRequest struct {
	Chain wire.ChainID
	From  wire.Slot
	Page  uint32
	Short bool // is a wish: of the callers that share a span, the first decides
}

// SpanReply is a span with its data, which wire.SplitSpan decodes. It is shared, and never changes.
type SpanReply struct {
	Span wire.SignedSpan
	Data []byte
}

type spanKey struct {
	chain wire.ChainID
	from  wire.Slot
	page  uint32
	taken wire.Slot // the chain's last takeback, so that later callers share no signature from before it
}

// span is a chain's span from one slot on, shared by all who want it meanwhile.
type span struct {
	spanKey
	until   wire.Slot // fixed by the first try, so that the answers to all tries agree
	callers ask.Callers[*SpanReply]
	shares  shares[wire.Span]
	lacking wire.MemberSet
	short   bool
	asking
}

type spans struct {
	*base
	executors *preference
	asked     *ask.Table[spanKey, *span]
	callers   int
	verifier  *quorum.Verifier
	followed  map[wire.ChainID]*followed
	early     []*followed // have a live span of a slot that has yet to reach the gateway
}

func newSpans(b *base, verifier *quorum.Verifier, executors *preference) *spans {
	s := &spans{base: b, executors: executors, verifier: verifier, followed: map[wire.ChainID]*followed{}}
	s.asked = ask.NewTable(ask.Policy[spanKey, *span]{Send: s.send, Pause: b.pause(bulkPause)})
	return s
}

// Span waits for a span, however long it takes.
func (s *Service) Span(req SpanRequest, done func(*SpanReply, *refusal.Error)) ask.Cancel {
	if no := s.check(req.Chain); no != nil {
		return refuse(s.base, done, no)
	}
	if s.spans.callers >= maxSpanCallers {
		return refuse(s.base, done, errOverloaded)
	}
	if req.From == 0 {
		req.From, req.Page = s.newest()+1, 0
	}
	return s.spans.start(spanKey{req.Chain, req.From, req.Page, s.lastTakeback(req.Chain)}, req.Short, done)
}

func (s *spans) start(key spanKey, short bool, done func(*SpanReply, *refusal.Error)) ask.Cancel {
	reach := s.reach(key.chain)
	live := key.page == 0 && (key.from >= reach || reach-key.from < catchUpSlots)
	if live {
		s.follow(key.chain)
	}
	f := s.followed[key.chain]
	if reply := s.findLive(f, key); reply != nil {
		done(reply, nil)
		return ask.NothingToCancel
	}
	q := s.asked.Get(key)
	if q == nil {
		q = &span{spanKey: key, short: short, shares: make(shares[wire.Span], s.net.Executors(key.chain).Size())}
		at := s.cfg.Now()
		if live {
			f.await(q, s.asked)
			if key.from > f.since {
				at = at.Add(liveWait)
			}
		}
		s.asked.Open(key, q, at)
	}
	s.callers++
	return q.callers.Add(done, func() {
		if s.callers--; q.callers.Len() == 0 {
			s.asked.Close(key)
		}
	})
}

// reach is the newest slot that a chain can be asked about without waiting for its backlog. A suspended chain only
// seems to have one, since its reports are kept out.
func (s *spans) reach(chain wire.ChainID) wire.Slot {
	if lag := s.view.Chains[chain].Lag; lag > 0 && !s.net.Suspended(chain) {
		return s.newest() - min(lag+1, s.newest())
	}
	return s.newest()
}

func (s *spans) send(key spanKey, q *span, _ int) {
	if q.taken != s.lastTakeback(q.chain) {
		s.finish(q, nil, view.ErrTakenBack)
		return
	}
	if q.tries == 0 {
		if q.until = s.reach(q.chain); q.until < q.from {
			s.asked.Restart(key, s.cfg.Now().Add(liveWait))
			return
		}
	}
	s.asked.Restart(key, q.ask(s.executors, q.chain, &wire.AskSpan{From: q.from, Until: q.until, FromPage: q.page, Short: q.short, Newest: s.newest()}))
}

func (s *spans) receive(from wire.NodeID, m *wire.SpanShare) {
	q := s.asked.Get(spanKey{from.Chain, m.Span.From, m.Span.FromPage, s.lastTakeback(from.Chain)})
	if q == nil || m.Span.Chain != q.chain || m.Span.Until > s.newest() {
		return
	}
	m.Signature.Executor = from.Index
	q.shares.check(s.base, from, len(m.Data), func(key sig.KnownKey) bool {
		return wire.SpanDigest(m.Data) == m.Span.Outcomes && m.Signature.Holds(s.net, key, &m.Span)
	}, func() {
		if s.asked.Get(q.spanKey) == q {
			s.count(q, from.Index, m)
		}
	})
}

func (s *spans) count(q *span, executor uint8, m *wire.SpanShare) {
	q.heard.Add(executor)
	signatures, signers := q.shares.add(executor, m.Span, m.Signature)
	if len(signatures) < s.net.Executors(q.chain).Quorum {
		return
	}
	q.answered(s.executors, q.chain, signers)
	s.finish(q, &SpanReply{Span: wire.SignedSpan{Statement: m.Span, Signatures: signatures}, Data: m.Data}, nil)
}

// missing refuses a span once too few executors are left to sign it.
func (s *spans) missing(from wire.NodeID, m *wire.SpanMissing) {
	q := s.asked.Get(spanKey{from.Chain, m.From, m.FromPage, s.lastTakeback(from.Chain)})
	if q != nil && q.lacking.Add(from.Index) && q.lacking.Count() > s.net.Executors(q.chain).Absent {
		s.refused(errHistoryMissing)
		s.finish(q, nil, s.on(q.chain, errHistoryMissing))
	}
}

func (s *spans) finish(q *span, reply *SpanReply, no *refusal.Error) {
	s.asked.Close(q.spanKey)
	s.callers -= q.callers.Len()
	q.callers.Answer(reply, no)
}
