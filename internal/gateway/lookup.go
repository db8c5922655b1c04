package gateway

import (
	"time"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	maxLookups = 100_000 // callers waiting
	// requestLife is how long a lookup or a read may take before the nodes count as unavailable.
	requestLife = 3 * time.Second
	// gatherFor is how long a request waits for others to share a message with.
	gatherFor = time.Millisecond
)

var errNoExecutors = refusal.New(refusal.Unavailable, "too few of the chain's executors answer").After(2 * retrySoon)

type lookupKey struct {
	id    wire.ID
	chain wire.ChainID
}

// lookup is one question, shared by all who ask it meanwhile.
type lookup struct {
	lookupKey
	callers   []*func(*LookupReply, *refusal.Error) // each is set to nil when its caller cancels
	deadline  time.Time
	standings map[uint8]LookupReply // by executor
}

type lookups struct {
	*Gateway
	byKey   map[lookupKey]*lookup
	callers int
	fresh   []*lookup
	flush   alarm
}

func newLookups(g *Gateway) *lookups {
	s := &lookups{Gateway: g, byKey: map[lookupKey]*lookup{}}
	s.flush = alarm{env: g.cfg.Env, event: func() {
		s.ask(s.fresh, 0)
		s.fresh = nil
	}}
	return s
}

// Lookup asks a chain about an id. It does not wait for an outcome. An id that the chain has not seen is NotFound.
func (g *Gateway) Lookup(id wire.ID, chain wire.ChainID, done func(*LookupReply, *refusal.Error)) Cancel {
	s, no := g.lookups, g.checkChain(chain)
	if no == nil && s.callers >= maxLookups {
		no = errOverloaded
	}
	if no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	key := lookupKey{id, chain}
	l := s.byKey[key]
	if l == nil {
		l = &lookup{lookupKey: key, deadline: g.cfg.Now().Add(requestLife), standings: map[uint8]LookupReply{}}
		s.byKey[key], s.fresh = l, append(s.fresh, l)
		s.flush.set(gatherFor)
	}
	l.callers, s.callers = append(l.callers, &done), s.callers+1
	return func() { done = nil }
}

func (s *lookups) ask(group []*lookup, tries int) {
	var open []*lookup
	wanted := outcomeQuestions{}
	for _, l := range group {
		switch {
		case s.byKey[l.lookupKey] != l:
		case s.cfg.Now().After(l.deadline):
			s.finish(l, nil, errNoExecutors.On(s.net.Chain(l.chain).Name))
		default:
			open, wanted[l.chain] = append(open, l), append(wanted[l.chain], wire.Wanted{ID: l.id})
		}
	}
	if len(open) > 0 {
		wanted.send(s.Gateway)
		s.cfg.After(s.reads.toAnswer.patience(tries, leastPollPause, mostPollPause), func() { s.ask(open, tries+1) })
	}
}

// unresolved ends a lookup once a quorum agree that the id is open at one place, or that it has none.
func (s *lookups) unresolved(from wire.NodeID, slot wire.Slot, standing *wire.Standing) {
	l := s.byKey[lookupKey{standing.ID, from.Chain}]
	if l == nil {
		return
	}
	reply := LookupReply{Open: standing.State == wire.IDOpen, Place: standing.Place, Slot: slot}
	l.standings[from.Index] = reply
	agree := 0
	for _, other := range l.standings {
		if other.Open == reply.Open && other.Place == reply.Place {
			agree, reply.Slot = agree+1, min(reply.Slot, other.Slot)
		}
	}
	switch {
	case agree < s.net.Executors(l.chain).Quorum:
	case reply.Open:
		s.finish(l, &reply, nil)
	default:
		s.finish(l, nil, refusal.New(refusal.NotFound, "the chain remembers no such id up to slot %d", reply.Slot).
			On(s.net.Chain(l.chain).Name))
	}
}

func (s *lookups) finish(l *lookup, reply *LookupReply, no *refusal.Error) {
	delete(s.byKey, l.lookupKey)
	s.callers -= len(l.callers)
	for _, done := range l.callers {
		if *done != nil {
			(*done)(reply, no)
		}
	}
}
