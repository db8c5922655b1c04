package executor

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// What passes these limits gets no answer, and is asked again.
const (
	maxWaitingIDs   = 1 << 16
	maxLookupIDs    = 4096     // of one message
	maxLookupBytes  = 16 << 20 // of the results for one message
	maxRootsLookups = 4        // at once
)

// joinWithin is how many of the newest lookups a new one may join.
const joinWithin = 16

// lookups answer questions about the past, in one Work at a time.
type lookups struct {
	// watchers are owed the outcome of an open id. Resolve bounds how many ids are open.
	watchers map[wire.ID]wire.MemberSet
	waiting  []*lookup
	ids      int // in lookups that have not ended
	working  bool
	roots    int // running lookups of roots
}

// lookup is about ids that were not open after a slot.
type lookup struct {
	gateway uint8
	asked   bool // or else only outcomes are wanted: they are copies, or more history is on its way
	slot    wire.Slot
	time    wire.Time
	wanted  []wire.Wanted
	used    []bool // the chain remembers the id

	results   []wire.Results
	standings []wire.Standing
}

// add joins a lookup to a like one that waits, since each one hashes all the outcomes of the pages that it finds.
func (ls *lookups) add(l *lookup) {
	for _, other := range slices.Backward(ls.waiting[max(len(ls.waiting)-joinWithin, 0):]) {
		if other.gateway == l.gateway && other.asked == l.asked && other.slot == l.slot && other.time == l.time &&
			len(other.wanted)+len(l.wanted) <= maxLookupIDs {
			other.wanted, other.used = append(other.wanted, l.wanted...), append(other.used, l.used...)
			return
		}
	}
	ls.waiting = append(ls.waiting, l)
}

func (e *executor) askOutcomes(gateway uint8, ids []wire.Wanted, asked bool) {
	l := &lookup{gateway: gateway, asked: asked, slot: e.slot, time: max(e.time, e.chain.Time())}
	var known []wire.Standing
	for _, w := range ids {
		used := w.Expiry != 0 && e.chain.Remembers(w.ID, w.Expiry)
		if place, ok := e.chain.Open(w.ID); ok {
			watchers := e.lookups.watchers[w.ID]
			watchers.Add(gateway)
			e.lookups.watchers[w.ID] = watchers
			known = append(known, wire.Standing{ID: w.ID, State: wire.IDOpen, Place: place})
		} else if !used && w.Expiry != 0 && l.time <= w.Expiry { // most questions to a replica that lags
			known = append(known, wire.Standing{ID: w.ID, State: wire.IDUnseen})
			e.follower.Doubt()
		} else if len(l.wanted) < maxLookupIDs && e.lookups.ids < maxWaitingIDs {
			l.wanted, l.used = append(l.wanted, w), append(l.used, used)
			e.lookups.ids++
		} else {
			e.metrics.lookupsDropped.Inc()
		}
	}
	if asked && len(known) > 0 {
		e.Send(&wire.Unresolved{Slot: e.slot, IDs: known}, e.gateway(gateway))
	}
	if len(l.wanted) > 0 {
		e.sealer.whenSealed(func() {
			e.lookups.add(l)
			e.startLookups()
		})
	}
}

func (e *executor) answerCopies(copies []resolve.Copy) {
	var gateways wire.MemberSet
	for _, c := range copies {
		gateways.Add(c.Gateway)
	}
	for gateway := range gateways.All() {
		var ids []wire.Wanted
		for _, c := range copies {
			if c.Gateway == gateway {
				ids = append(ids, wire.Wanted{ID: c.ID})
			}
		}
		e.askOutcomes(gateway, ids, false)
	}
}

// takeWatchers returns the gateways that have asked for a slot's outcomes, by the index of the outcome, or nil.
func (e *executor) takeWatchers(out *resolve.Output) (owed map[uint32]wire.MemberSet) {
	for i := 0; i < len(out.Outcomes) && len(e.lookups.watchers) > 0; i++ {
		if gateways, ok := e.lookups.watchers[out.Outcomes[i].ID]; ok {
			if owed == nil {
				owed = map[uint32]wire.MemberSet{}
			}
			owed[uint32(i)] = gateways
			delete(e.lookups.watchers, out.Outcomes[i].ID)
		}
	}
	return owed
}

func (e *executor) startLookups() {
	ls := &e.lookups
	if ls.working || len(ls.waiting) == 0 || e.disk.broken {
		return
	}
	batch, saved, unsaved := ls.waiting, e.disk.series, slices.Clip(e.disk.records)
	ls.waiting, ls.working = nil, true
	for _, l := range batch {
		l.asked = l.asked && !e.backfilling()
	}
	var err error
	e.Work(func() {
		// A page costs milliseconds to open, and a gateway that is owed much asks about the same ones in many messages.
		slices.SortStableFunc(batch, func(a, b *lookup) int { return cmp.Compare(a.gateway, b.gateway) })
		for first, end := 0, 1; end <= len(batch) && err == nil; end++ {
			if end == len(batch) || batch[end].gateway != batch[first].gateway {
				first, err = end, e.look(batch[first:end], saved, unsaved)
			}
		}
	}, func() {
		for _, l := range batch {
			for i := range l.results {
				e.Send(&l.results[i], e.gateway(l.gateway))
			}
			if len(l.standings) > 0 {
				e.Send(&wire.Unresolved{Slot: l.slot, IDs: l.standings}, e.gateway(l.gateway))
			}
			ls.ids -= len(l.wanted)
		}
		ls.working = false
		e.afterRead(saved, err)
		e.startLookups()
	})
}

// look runs in a Work, for one gateway's lookups, and gives all their results to the first. The series and the records
// together hold every outcome from saved.Since to each lookup's slot.
func (e *executor) look(group []*lookup, saved *checkpoint.Series, unsaved []*checkpoint.Record) error {
	var ids []wire.ID
	wanted := map[wire.ID]bool{}
	for _, l := range group {
		for _, w := range l.wanted {
			if !wanted[w.ID] {
				ids, wanted[w.ID] = append(ids, w.ID), true
			}
		}
	}
	found, missing, err := saved.Find(ids, unsaved)
	if err != nil {
		return err
	}
	for i, bytes, first := 0, 0, group[0]; i < len(found) && bytes < maxLookupBytes; i++ {
		first.results = append(first.results, e.excerptOf(found[i], wanted))
		bytes += first.results[i].Bytes()
	}
	for _, l := range group {
		for i, w := range l.wanted {
			// An id that is used up, with its outcome from before this replica's history, is left to the others.
			if _, ok := missing[w.ID]; ok && l.asked && !l.used[i] {
				l.standings = append(l.standings, e.standing(w, l.time, saved.Since))
			}
		}
	}
	return nil
}

// standing judges an id with no place or outcome after since, when a slot with the time now has run.
func (e *executor) standing(w wire.Wanted, now wire.Time, since checkpoint.Mark) wire.Standing {
	absence := wire.AbsenceOf(e.Network, e.Self.Chain, w.ID, w.Expiry)
	switch {
	case w.Expiry == 0 || now <= w.Expiry:
		return wire.Standing{ID: w.ID, State: wire.IDUnseen}
	case since.Time != 0 && absence.From <= since.Time: // it may have taken a place before history begins
		return wire.Standing{ID: w.ID, State: wire.IDForgotten}
	default:
		return wire.Standing{ID: w.ID, State: wire.IDExpired, Signature: e.Network.Sign(e.Self.Index, e.Key, &absence)}
	}
}

func (e *executor) askRoots(from wire.NodeID, m *wire.AskRoots) {
	saved, unsaved := e.disk.series, slices.Clip(e.disk.records)
	answer := &wire.Roots{
		Request: m.Request, Since: saved.Since.Slot, Head: e.sealed(),
		OpenLegs: uint32(e.chain.Stats().OpenLegs), MostOpenLegs: uint32(e.mostOpenLegs), Outcomes: e.outcomes,
	}
	if m.Limit == 0 {
		e.Send(answer, from)
		return
	}
	if e.disk.broken || e.lookups.roots >= maxRootsLookups {
		e.metrics.lookupsDropped.Inc()
		return
	}
	var err error
	e.lookups.roots++
	e.Work(func() { answer.Roots, err = saved.Roots(m.From, int(min(m.Limit, wire.MaxRoots)), unsaved) }, func() {
		if e.lookups.roots--; err == nil {
			e.Send(answer, from)
		}
		e.afterRead(saved, err)
	})
}
