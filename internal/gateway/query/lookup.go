package query

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxLookups bounds the callers that wait for one chain.
const maxLookups = 8192

// catchUpTime lets an idle executor get the newest slot from a near sequencer.
const catchUpTime = 20 * time.Millisecond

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
	// due says that it is about to be asked again, and hastened that this was once done for executors that were behind.
	due, hastened bool

	line   *lookupLine   // nil unless its id is bare
	place  *list.Element // while it waits there
	waited bool
}

type lookupCaller struct {
	name string
	done func(*LookupReply, *refusal.Error) // nil once it has cancelled
	// since is when it asked. Each has a whole questionLife.
	since time.Time
	// placeOnly takes a place from any slot, though the id may have ended since.
	placeOnly bool
	// Once the barrier has passed, these are the last slots that may have given the id a place, or an outcome, before the
	// call. A bundle can end in a slot that has no section for its chain.
	placedBy, endedBy wire.Slot
	passed            bool
}

type lookups struct {
	*base
	barrier *barrier
	budget  *ask.Budget[string]
	asked   *ask.Table[lookupKey, *lookup]
	outbox  map[wire.ChainID][]wire.Wanted
	lines   map[lineKey]*lookupLine
}

func newLookups(b *base, barrier *barrier) *lookups {
	s := &lookups{base: b, barrier: barrier, budget: ask.NewBudget[string](maxLookups), outbox: map[wire.ChainID][]wire.Wanted{}}
	s.lines = map[lineKey]*lookupLine{}
	s.asked = ask.NewTable(ask.Policy[lookupKey, *lookup]{
		Send: s.send, Pause: b.pause(historyPause), GiveUp: s.giveUp, Life: questionLife,
	})
	return s
}

// Lookup asks a chain about an id. It does not wait for an outcome. It is as fresh as a final read: NotFound
// is never said of an id that had a place on the chain when the call was made, nor Open of one that had ended.
func (s *Service) Lookup(
	caller string, id wire.ID, chain wire.ChainID, done func(*LookupReply, *refusal.Error),
) ask.Cancel {
	return s.lookups.start(wire.Wanted{ID: id}, chain, &lookupCaller{name: caller, done: done})
}

// LooksUp reports whether a lookup waits for an outcome.
func (s *Service) LooksUp(id wire.ID, chain wire.ChainID) bool {
	return s.lookups.asked.Len() > 0 && s.lookups.asked.Get(lookupKey{id, chain}) != nil
}

// Outcome takes each proven outcome that the gateway gets, since that is how executors answer a lookup.
func (s *Service) Outcome(o update.ChainOutcome) {
	if l := s.lookups.asked.Get(lookupKey{o.Outcome.ID, o.Attestation.Statement.Chain}); l != nil {
		s.lookups.finish(l, &LookupReply{Outcome: new(o)}, nil)
	}
}

func (s *lookups) start(w wire.Wanted, chain wire.ChainID, c *lookupCaller) ask.Cancel {
	if no := s.check(chain); no != nil {
		return refuse(s.base, c.done, no)
	}
	if !s.budget.Take(chain, c.name) {
		return refuse(s.base, c.done, s.on(chain, errOverloaded))
	}
	key := lookupKey{w.ID, chain}
	l := s.asked.Get(key)
	if c.since = s.cfg.Now(); l == nil {
		l = &lookup{lookupKey: key, expiry: w.Expiry, standings: map[uint8]LookupReply{}}
		if s.asked.Open(key, l, c.since); w.Expiry == 0 {
			s.line(l, c.name)
		}
	} else if l.place != nil && (w.Expiry != 0 || c.name != l.line.caller) {
		s.release(l)
	}
	l.callers = append(l.callers, c)
	s.barrier.hold(func(_ wire.View, ok bool) {
		c.placedBy, c.endedBy, c.passed = max(s.joined, s.lastWork[chain]), s.newest(), ok
		if s.settle(l); len(l.standings) > 0 && slices.Contains(l.callers, c) { // the answers so far are too old
			l.due = true
			s.asked.Restart(key, s.cfg.Now())
		}
	})
	return func() { c.done = nil }
}

func (s *lookups) send(_ lookupKey, l *lookup, _ int) {
	if l.due = false; l.place == nil {
		s.outbox[l.chain] = append(s.outbox[l.chain], wire.Wanted{ID: l.id, Expiry: l.expiry})
	}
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

// giveUp ends the calls whose time is over, and asks on for the others.
func (s *lookups) giveUp(key lookupKey, l *lookup) {
	over := func(c *lookupCaller) bool { return s.cfg.Now().Sub(c.since) >= questionLife }
	no := s.on(l.chain, errNoExecutors)
	switch heard := len(l.standings) >= s.net.Executors(l.chain).Quorum; {
	case l.lacking.Count() > 0:
		no = s.on(l.chain, errHistoryMissing)
	case heard && !l.callers[0].passed:
		no = errNoSequencers
	case heard:
		no = s.on(l.chain, errExecutorsBehind)
	case l.waited && l.line.answered.After(l.callers[0].since):
		no = s.on(l.chain, errOverloaded)
	}
	if next := slices.IndexFunc(l.callers, func(c *lookupCaller) bool { return !over(c) }); next >= 0 {
		s.asked.Open(key, l, l.callers[next].since)
	}
	s.answer(l, nil, no, over)
}

func (s *lookups) receive(from wire.NodeID, m *wire.Unresolved) {
	for i := range m.IDs {
		if l := s.asked.Get(lookupKey{m.IDs[i].ID, from.Chain}); l != nil {
			s.count(l, from.Index, m.Slot, &m.IDs[i])
		}
	}
}

func (s *lookups) count(l *lookup, executor uint8, slot wire.Slot, standing *wire.Standing) {
	if standing.State != wire.IDForgotten {
		word := LookupReply{Slot: slot}
		if standing.State == wire.IDOpen {
			word.Open, word.Place = true, standing.Place
		}
		l.standings[executor] = word
		s.settle(l)
		s.hasten(l)
	} else if l.lacking.Add(executor); l.lacking.Count() > s.net.Executors(l.chain).Absent {
		s.finish(l, nil, s.on(l.chain, errHistoryMissing))
	}
}

// hasten follows answers that were too old. Idle executors are not told of empty slots, and get them only once they are asked.
func (s *lookups) hasten(l *lookup) {
	waits := slices.ContainsFunc(l.callers, func(c *lookupCaller) bool { return c.passed })
	if waits && !l.due && !l.hastened && len(l.standings) >= s.net.Executors(l.chain).Quorum {
		l.hastened = true
		s.asked.Restart(l.lookupKey, s.cfg.Now().Add(catchUpTime+2*s.view.RoundTrip))
	}
}

// settle answers each caller for whom a quorum have come far enough, and agree that the id is open at one place or that
// it has none.
func (s *lookups) settle(l *lookup) {
	switch reply, agreed := l.agreed(s.net.Executors(l.chain).Quorum); {
	case !agreed || len(l.callers) == 0:
	case reply.Open:
		s.answer(l, &reply, nil, func(c *lookupCaller) bool { return c.placeOnly || (c.passed && c.endedBy <= reply.Slot) })
	default:
		no := s.on(l.chain, refusal.New(refusal.NotFound, "the chain has ordered no such id up to slot %d", reply.Slot))
		s.answer(l, nil, no, func(c *lookupCaller) bool { return c.passed && c.placedBy <= reply.Slot })
	}
}

// agreed returns what a quorum say, with the newest slot that so many have reached. A quorum is a majority, so there is
// at most one such word.
func (l *lookup) agreed(quorum int) (LookupReply, bool) {
	for _, word := range l.standings {
		var slots []wire.Slot
		for _, other := range l.standings {
			if other.Open == word.Open && other.Place == word.Place {
				slots = append(slots, other.Slot)
			}
		}
		if slices.Sort(slots); len(slots) >= quorum {
			word.Slot = slots[len(slots)-quorum]
			return word, true
		}
	}
	return LookupReply{}, false
}

func (s *lookups) finish(l *lookup, reply *LookupReply, no *refusal.Error) {
	s.answer(l, reply, no, func(*lookupCaller) bool { return true })
}

// answer ends the calls that are due, and with the last of them the lookup.
func (s *lookups) answer(l *lookup, reply *LookupReply, no *refusal.Error, due func(*lookupCaller) bool) {
	answered := slices.DeleteFunc(slices.Clone(l.callers), func(c *lookupCaller) bool { return !due(c) })
	if l.callers = slices.DeleteFunc(l.callers, due); len(l.callers) == 0 {
		if l.line != nil && (no == nil || no.Code == refusal.NotFound) {
			l.line.answered = s.cfg.Now()
		}
		s.asked.Close(l.lookupKey)
		s.leaveLine(l)
	}
	for _, c := range answered {
		if s.budget.Free(l.chain, c.name); c.done != nil {
			c.done(reply, no)
		}
	}
}
