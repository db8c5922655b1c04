package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxSpanCallers bounds the callers waiting for a span. More are refused.
	maxSpanCallers = 4096
	// Spans at the end of the log are asked for together, every spanPace. All who keep up with a chain then get the
	// same span and want the same one next, so their number costs the executors nothing.
	spanPace = 50 * time.Millisecond
	// catchUpSlots is how far behind a caller must be to skip that wait.
	catchUpSlots = 16
)

// SpanReply is a span with its data, which wire.SplitSpan decodes. It is shared, and never changes.
type SpanReply struct {
	Span wire.SignedSpan
	Data []byte
}

// spanQuery is a chain's span from one slot on, shared by all who want it meanwhile.
type spanQuery struct {
	chain   wire.ChainID
	ask     wire.AskSpan // Until is fixed by the first try
	callers []*func(*SpanReply, *refusal.Error)

	asked    time.Time
	tries    int
	shares   []spanShare // by executor
	lacking  wire.MemberSet
	finished bool
}

type spanShare struct {
	span      wire.Span
	signature wire.TreeSignature
	checking  bool // a newer one; any more are dropped meanwhile
}

type spans struct {
	*Gateway
	open    []*spanQuery
	callers int
	tick    alarm
}

func newSpans(g *Gateway) *spans {
	s := &spans{Gateway: g}
	s.tick = alarm{env: g.cfg.Env, event: s.askAll}
	return s
}

// Span waits, however long it takes, for a span of a chain that starts at a page of a slot, or at the next slot if that
// is zero.
func (g *Gateway) Span(chain wire.ChainID, from wire.Slot, page uint32, done func(*SpanReply, *refusal.Error)) Cancel {
	s, no := g.spans, g.checkChain(chain)
	if no == nil && g.follower == nil {
		no = errStarting
	} else if no == nil && s.callers >= maxSpanCallers {
		no = errOverloaded
	}
	if no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	if from == 0 {
		from, page = g.newest.Slot+1, 0
	}
	q := s.find(chain, from, page)
	if q == nil {
		q = &spanQuery{
			chain: chain, ask: wire.AskSpan{From: from, FromPage: page},
			shares: make([]spanShare, g.net.Executors(chain).Size()),
		}
		s.open = append(s.open, q)
		if reach := s.reach(chain); reach > from && reach-from >= catchUpSlots || page > 0 {
			s.ask(q)
		}
		s.tick.set(spanPace)
	}
	q.callers, s.callers = append(q.callers, &done), s.callers+1
	return func() {
		if at := slices.Index(q.callers, &done); at >= 0 {
			if q.callers, s.callers = slices.Delete(q.callers, at, at+1), s.callers-1; len(q.callers) == 0 {
				s.finish(q, nil, nil)
			}
		}
	}
}

func (s *spans) find(chain wire.ChainID, from wire.Slot, page uint32) *spanQuery {
	for _, q := range s.open {
		if q.chain == chain && q.ask.From == from && q.ask.FromPage == page {
			return q
		}
	}
	return nil
}

// reach is the newest slot that a chain can be asked about without waiting for its backlog.
func (s *spans) reach(chain wire.ChainID) wire.Slot {
	if lag := s.admitter.chains[chain].Lag(); lag > 0 {
		return s.newest.Slot - min(lag+1, s.newest.Slot)
	}
	return s.newest.Slot
}

func (s *spans) askAll() {
	for _, q := range s.open {
		if q.tries == 0 ||
			s.cfg.Now().Sub(q.asked) >= s.reads.toAnswer.patience(q.tries, leastPollPause, mostPollPause) {
			s.ask(q)
		}
	}
	if len(s.open) > 0 {
		s.tick.set(spanPace)
	}
}

// ask repeats the first question, so that answers to all tries agree.
func (s *spans) ask(q *spanQuery) {
	if q.tries == 0 {
		if q.ask.Until = s.reach(q.chain); q.ask.Until < q.ask.From {
			return
		}
	}
	q.asked, q.tries = s.cfg.Now(), q.tries+1
	s.cfg.Send(&q.ask, s.net.Executors(q.chain).Nodes...)
}

func (s *spans) receive(from wire.NodeID, m *wire.SpanShare) {
	q := s.find(from.Chain, m.Span.From, m.Span.FromPage)
	if q == nil || m.Span.Chain != q.chain || m.Span.Until > s.newest.Slot || q.shares[from.Index].checking {
		return
	}
	q.shares[from.Index].checking = true
	m.Signature.Executor = from.Index
	key, valid := s.net.Executors(q.chain).Key(from.Index), false
	s.cfg.Work(func() {
		valid = wire.SpanDigest(m.Data) == m.Span.Outcomes && m.Signature.Holds(s.net, key, &m.Span)
	}, func() {
		if q.shares[from.Index].checking = false; valid && !q.finished {
			s.count(q, from.Index, m)
		}
	})
}

// count keeps only each executor's latest share, which may follow a late answer to an abandoned question.
func (s *spans) count(q *spanQuery, executor uint8, m *wire.SpanShare) {
	q.shares[executor] = spanShare{span: m.Span, signature: m.Signature}
	var quorum []wire.TreeSignature
	for _, share := range q.shares {
		if share.span == m.Span {
			quorum = append(quorum, share.signature)
		}
	}
	if len(quorum) == s.net.Executors(q.chain).Quorum {
		s.finish(q, &SpanReply{Span: wire.SignedSpan{Statement: m.Span, Signatures: quorum}, Data: m.Data}, nil)
	}
}

// missing refuses a span once too few executors are left to sign it.
func (s *spans) missing(from wire.NodeID, m *wire.SpanMissing) {
	q := s.find(from.Chain, m.From, m.FromPage)
	if q != nil && q.lacking.Add(from.Index) && q.lacking.Count() > s.net.Executors(q.chain).Faults() {
		s.metrics.refused(errHistoryMissing)
		s.finish(q, nil, errHistoryMissing.On(s.net.Chain(q.chain).Name))
	}
}

func (s *spans) finish(q *spanQuery, reply *SpanReply, no *refusal.Error) {
	s.open = slices.DeleteFunc(s.open, func(other *spanQuery) bool { return other == q })
	callers := q.callers
	q.callers, q.finished, s.callers = nil, true, s.callers-len(callers)
	for _, done := range callers {
		(*done)(reply, no)
	}
}
