package gateway

import (
	"slices"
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

var errHistoryMissing = refusal.New(refusal.Unavailable,
	"the chain's executors are still rebuilding its older history").After(time.Second)

type lookupKey struct {
	id    wire.ID
	chain wire.ChainID
}

// lookup is one question, shared by all who ask it meanwhile.
type lookup struct {
	lookupKey
	expiry    wire.Time // if the first caller knew it, which saves executors a search
	callers   []*caller
	deadline  time.Time
	standings map[uint8]LookupReply // by executor
	lacking   wire.MemberSet        // executors whose history has a gap
}

// caller waits for a lookup.
type caller struct {
	done func(*LookupReply, *refusal.Error) // nil once it has cancelled
	// floor is the last slot that may have given the id a place before the call. It is known once passed.
	floor  wire.Slot
	passed bool
}

type lookups struct {
	*Gateway
	joined   wire.Slot                  // the gateway has seen nothing up to here
	lastWork map[wire.ChainID]wire.Slot // the newest slot since then with a section for each chain

	byKey   map[lookupKey]*lookup
	callers int
	fresh   []*lookup
	flush   alarm
}

func newLookups(g *Gateway) *lookups {
	s := &lookups{Gateway: g, byKey: map[lookupKey]*lookup{}, lastWork: map[wire.ChainID]wire.Slot{}}
	s.flush = alarm{env: g.cfg.Env, event: func() {
		s.ask(s.fresh, 0)
		s.fresh = nil
	}}
	return s
}

// Lookup asks a chain about an id. It does not wait for an outcome. NotFound is as fresh as a final read: it
// is never said of an id that had a place on the chain when the call was made.
func (g *Gateway) Lookup(id wire.ID, chain wire.ChainID, done func(*LookupReply, *refusal.Error)) Cancel {
	return g.lookups.start(wire.Wanted{ID: id}, chain, done)
}

func (s *lookups) start(w wire.Wanted, chain wire.ChainID, done func(*LookupReply, *refusal.Error)) Cancel {
	g, no := s.Gateway, s.checkChain(chain)
	if no == nil && g.follower == nil {
		no = errStarting
	} else if no == nil && s.callers >= maxLookups {
		no = errOverloaded
	}
	if no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	key := lookupKey{w.ID, chain}
	l := s.byKey[key]
	if l == nil {
		l = &lookup{
			lookupKey: key, expiry: w.Expiry, deadline: g.cfg.Now().Add(requestLife), standings: map[uint8]LookupReply{},
		}
		s.byKey[key], s.fresh = l, append(s.fresh, l)
		s.flush.set(gatherFor)
	}
	c := &caller{done: done}
	l.callers, s.callers = append(l.callers, c), s.callers+1
	g.barrier.hold(&read{passed: func() {
		c.floor, c.passed = max(s.joined, s.lastWork[chain]), true
		s.deny(l)
	}})
	return func() { c.done = nil }
}

func (s *lookups) observe(p *wire.ProvenSlice) {
	for i := range p.Slice.Batches {
		for _, section := range p.Slice.Batches[i].Header.Sections {
			s.lastWork[section.Chain] = p.Header.Slot
		}
	}
}

func (s *lookups) ask(group []*lookup, tries int) {
	var open []*lookup
	wanted := outcomeQuestions{}
	for _, l := range group {
		switch {
		case s.byKey[l.lookupKey] != l:
		case s.cfg.Now().After(l.deadline) && l.lacking.Count() > 0:
			s.finish(l, nil, errHistoryMissing.On(s.net.Chain(l.chain).Name))
		case s.cfg.Now().After(l.deadline):
			s.finish(l, nil, errNoExecutors.On(s.net.Chain(l.chain).Name))
		default:
			open, wanted[l.chain] = append(open, l), append(wanted[l.chain], wire.Wanted{ID: l.id, Expiry: l.expiry})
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
	if standing.State == wire.IDForgotten {
		if l.lacking.Add(from.Index); l.lacking.Count() > s.net.Executors(l.chain).Faults() {
			s.finish(l, nil, errHistoryMissing.On(s.net.Chain(l.chain).Name))
		}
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
	if !reply.Open {
		s.deny(l)
	} else if agree >= s.net.Executors(l.chain).Quorum {
		s.finish(l, &reply, nil)
	}
}

// deny answers each caller for whom a quorum have come far enough without seeing the id.
func (s *lookups) deny(l *lookup) {
	var slots []wire.Slot
	for _, standing := range l.standings {
		if !standing.Open {
			slots = append(slots, standing.Slot)
		}
	}
	spare := len(slots) - s.net.Executors(l.chain).Quorum
	if spare < 0 || s.byKey[l.lookupKey] != l {
		return
	}
	slices.Sort(slots)
	no := refusal.New(refusal.NotFound, "the chain has ordered no such id up to slot %d", slots[spare]).
		On(s.net.Chain(l.chain).Name)
	s.answer(l, nil, no, func(c *caller) bool { return c.passed && c.floor <= slots[spare] })
}

func (s *lookups) finish(l *lookup, reply *LookupReply, no *refusal.Error) {
	s.answer(l, reply, no, func(*caller) bool { return true })
}

// answer ends the calls that are due, and with the last of them the lookup.
func (s *lookups) answer(l *lookup, reply *LookupReply, no *refusal.Error, due func(*caller) bool) {
	l.callers = slices.DeleteFunc(l.callers, func(c *caller) bool {
		if !due(c) {
			return false
		}
		if s.callers--; c.done != nil {
			c.done(reply, no)
		}
		return true
	})
	if len(l.callers) == 0 {
		delete(s.byKey, l.lookupKey)
	}
}
