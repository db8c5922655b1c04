package query

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// maxLookups bounds the callers that wait for one chain.
const maxLookups = 8192

// LookupReply is what a chain knows of an id.
type LookupReply struct {
	Outcome *update.ChainOutcome // nil if there is none yet
	Open    bool                 // it has a place, but no outcome yet
	Place   wire.Place           // if Open
	Slot    wire.Slot            // without an outcome: the slot up to which that holds
}

type lookupKey struct {
	id    wire.ID
	chain wire.ChainID
}

// lookup is one question, shared by all who ask it meanwhile.
type lookup struct {
	lookupKey
	expiry    wire.Time // if the first caller knew it, which saves executors a search
	callers   []*lookupCaller
	standings map[uint8]LookupReply // by executor
	lacking   wire.MemberSet        // executors whose history has a gap
}

type lookupCaller struct {
	name string
	done func(*LookupReply, *refusal.Error) // nil once it has cancelled
	// floor is the last slot that may have given the id a place before the call. It is known once passed.
	floor  wire.Slot
	passed bool
}

type lookups struct {
	*base
	barrier *barrier
	budget  *ask.Budget[string]
	asked   *ask.Table[lookupKey, *lookup]
	outbox  map[wire.ChainID][]wire.Wanted
}

func newLookups(b *base, barrier *barrier) *lookups {
	s := &lookups{base: b, barrier: barrier, budget: ask.NewBudget[string](maxLookups), outbox: map[wire.ChainID][]wire.Wanted{}}
	s.asked = ask.NewTable(ask.Policy[lookupKey, *lookup]{
		Send: s.send, Pause: b.pause(historyPause), GiveUp: s.giveUp, Life: questionLife,
	})
	return s
}

// Lookup asks a chain about an id. It does not wait for an outcome. NotFound is as fresh as a final read: it
// is never said of an id that had a place on the chain when the call was made.
func (s *Service) Lookup(
	caller string, id wire.ID, chain wire.ChainID, done func(*LookupReply, *refusal.Error),
) ask.Cancel {
	return s.lookups.start(caller, wire.Wanted{ID: id}, chain, done)
}

// Outcome takes each proven outcome that the gateway gets, since that is how executors answer a lookup.
func (s *Service) Outcome(o update.ChainOutcome) {
	if l := s.lookups.asked.Get(lookupKey{o.Outcome.ID, o.Attestation.Statement.Chain}); l != nil {
		s.lookups.finish(l, &LookupReply{Outcome: new(o)}, nil)
	}
}

func (s *lookups) start(
	caller string, w wire.Wanted, chain wire.ChainID, done func(*LookupReply, *refusal.Error),
) ask.Cancel {
	if no := s.check(chain); no != nil {
		return refuse(s.base, done, no)
	}
	if !s.budget.Take(chain, caller) {
		return refuse(s.base, done, s.on(chain, errOverloaded))
	}
	key := lookupKey{w.ID, chain}
	l := s.asked.Get(key)
	if l == nil {
		l = &lookup{lookupKey: key, expiry: w.Expiry, standings: map[uint8]LookupReply{}}
		s.asked.Open(key, l, s.cfg.Now())
	}
	c := &lookupCaller{name: caller, done: done}
	l.callers = append(l.callers, c)
	s.barrier.hold(func(_ wire.View, ok bool) {
		c.floor, c.passed = max(s.joined, s.lastWork[chain]), ok
		s.deny(l)
	})
	return func() { c.done = nil }
}

func (s *lookups) send(_ lookupKey, l *lookup, _ int) {
	s.outbox[l.chain] = append(s.outbox[l.chain], wire.Wanted{ID: l.id, Expiry: l.expiry})
}

// EndTurn asks each chain once.
func (s *lookups) EndTurn(now time.Time) {
	if s.asked.EndTurn(now); len(s.outbox) == 0 {
		return
	}
	for _, chain := range slices.Sorted(maps.Keys(s.outbox)) {
		s.cfg.Send(&wire.AskOutcomes{IDs: s.outbox[chain]}, s.net.Executors(chain).Nodes...)
	}
	clear(s.outbox)
}

// Deadline implements part.
func (s *lookups) Deadline() time.Time { return s.asked.Deadline() }

func (s *lookups) giveUp(_ lookupKey, l *lookup) {
	if l.lacking.Count() > 0 {
		s.finish(l, nil, s.on(l.chain, errHistoryMissing))
	} else {
		s.finish(l, nil, s.on(l.chain, errNoExecutors))
	}
}

func (s *lookups) receive(from wire.NodeID, m *wire.Unresolved) {
	for i := range m.IDs {
		if l := s.asked.Get(lookupKey{m.IDs[i].ID, from.Chain}); l != nil {
			s.count(l, from.Index, m.Slot, &m.IDs[i])
		}
	}
}

// count ends a lookup once a quorum agree that the id is open at one place, or that it has none.
func (s *lookups) count(l *lookup, executor uint8, slot wire.Slot, standing *wire.Standing) {
	if standing.State == wire.IDForgotten {
		if l.lacking.Add(executor); l.lacking.Count() > s.net.Executors(l.chain).Faults() {
			s.finish(l, nil, s.on(l.chain, errHistoryMissing))
		}
		return
	}
	reply := LookupReply{Open: standing.State == wire.IDOpen, Place: standing.Place, Slot: slot}
	l.standings[executor] = reply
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
	if spare < 0 || len(l.callers) == 0 {
		return
	}
	slices.Sort(slots)
	no := s.on(l.chain, refusal.New(refusal.NotFound, "the chain has ordered no such id up to slot %d", slots[spare]))
	s.answer(l, nil, no, func(c *lookupCaller) bool { return c.passed && c.floor <= slots[spare] })
}

func (s *lookups) finish(l *lookup, reply *LookupReply, no *refusal.Error) {
	s.answer(l, reply, no, func(*lookupCaller) bool { return true })
}

// answer ends the calls that are due, and with the last of them the lookup.
func (s *lookups) answer(l *lookup, reply *LookupReply, no *refusal.Error, due func(*lookupCaller) bool) {
	answered := slices.DeleteFunc(slices.Clone(l.callers), func(c *lookupCaller) bool { return !due(c) })
	if l.callers = slices.DeleteFunc(l.callers, due); len(l.callers) == 0 {
		s.asked.Close(l.lookupKey)
	}
	for _, c := range answered {
		if s.budget.Free(l.chain, c.name); c.done != nil {
			c.done(reply, no)
		}
	}
}
