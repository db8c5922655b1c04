package executor

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// What passes these limits gets no answer, and is asked again.
const (
	maxWaitingIDs   = 1 << 16
	maxArchiveIDs   = 4096     // waiting for the archive
	maxLookupIDs    = 4096     // of one message
	maxLookupBytes  = 16 << 20 // of the results for one message
	maxRootsLookups = 4        // at once
)

// joinWithin is how many of the newest lookups a new one may join.
const joinWithin = 16

// lookups answer questions about the past.
type lookups struct {
	// watchers are owed the outcome of an open id. Resolve bounds how many ids are open.
	watchers map[wire.ID]wire.MemberSet
	// What needs the archive moves to a queue of its own, so that nothing else waits for it.
	queues [history.Sources]lookupQueue
	roots  int // running lookups of roots
}

// lookupQueue is served by one Work at a time.
type lookupQueue struct {
	waiting []*lookup
	ids     int // in lookups that have not ended
	working bool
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
	archived  *lookup // the part that needs the archive
}

// add joins a lookup to a like one that waits, since each one hashes all the outcomes of the pages that it finds.
func (q *lookupQueue) add(l *lookup) {
	for _, other := range slices.Backward(q.waiting[max(len(q.waiting)-joinWithin, 0):]) {
		if other.gateway == l.gateway && other.asked == l.asked && other.slot == l.slot && other.time == l.time &&
			len(other.wanted)+len(l.wanted) <= maxLookupIDs {
			other.wanted, other.used = append(other.wanted, l.wanted...), append(other.used, l.used...)
			return
		}
	}
	q.waiting = append(q.waiting, l)
}

func (e *executor) askOutcomes(gateway uint8, ids []wire.Wanted, asked bool) {
	l := &lookup{gateway: gateway, asked: asked, slot: e.runner.Ran(), time: e.runner.Time()}
	q := &e.lookups.queues[history.Disk]
	var known []wire.Standing
	for _, w := range ids {
		used := w.Expiry != 0 && e.runner.Replica().Chain.Remembers(w.ID, w.Expiry)
		if place, ok := e.runner.Replica().Chain.Open(w.ID); ok {
			watchers := e.lookups.watchers[w.ID]
			watchers.Add(gateway)
			e.lookups.watchers[w.ID] = watchers
			known = append(known, wire.Standing{ID: w.ID, State: wire.IDOpen, Place: place})
		} else if !used && w.Expiry != 0 && l.time <= w.Expiry { // most questions to a replica that lags
			known = append(known, wire.Standing{ID: w.ID, State: wire.IDUnseen})
			e.follower.Doubt()
		} else if len(l.wanted) < maxLookupIDs && q.ids < maxWaitingIDs {
			l.wanted, l.used = append(l.wanted, w), append(l.used, used)
			q.ids++
		} else {
			e.metrics.lookupsDropped.Inc()
		}
	}
	if asked && len(known) > 0 {
		e.Send(&wire.Unresolved{Slot: e.runner.Ran(), IDs: known}, e.gateway(gateway))
	}
	if len(l.wanted) > 0 {
		e.runner.WhenFinal(func() {
			q.add(l)
			e.startLookups(history.Disk)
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

func (e *executor) startLookups(source history.Source) {
	q := &e.lookups.queues[source]
	if q.working || len(q.waiting) == 0 {
		return
	}
	batch, unsaved := q.waiting, e.keeper.Unsaved()
	q.waiting, q.working = nil, true
	for _, l := range batch {
		l.asked = l.asked && !e.keeper.Backfilling()
	}
	e.Work(func() {
		// A page costs milliseconds to open, and a gateway that is owed much asks about the same ones in many messages.
		slices.SortStableFunc(batch, func(a, b *lookup) int { return cmp.Compare(a.gateway, b.gateway) })
		_ = e.keeper.ReadHistory(unsaved, source, func(v *history.View) (err error) { // the gateway asks again
			for first, end := 0, 1; end <= len(batch) && err == nil; end++ {
				if end == len(batch) || batch[end].gateway != batch[first].gateway {
					first, err = end, e.look(batch[first:end], v)
				}
			}
			return err
		})
	}, func() {
		for _, l := range batch {
			e.answerLookup(l)
			q.ids -= len(l.wanted)
		}
		q.working = false
		e.startLookups(history.Disk)
		e.startLookups(history.Archive)
	})
}

func (e *executor) answerLookup(l *lookup) {
	for i := range l.results {
		e.Send(&l.results[i], e.gateway(l.gateway))
	}
	if len(l.standings) > 0 {
		e.Send(&wire.Unresolved{Slot: l.slot, IDs: l.standings}, e.gateway(l.gateway))
	}
	switch q := &e.lookups.queues[history.Archive]; {
	case l.archived == nil:
	case q.ids >= maxArchiveIDs:
		e.metrics.lookupsDropped.Add(float64(len(l.archived.wanted)))
	default:
		q.ids += len(l.archived.wanted)
		q.add(l.archived)
	}
}

// look runs in a Work, for one gateway's lookups, and gives all their results to the first. But for its gaps, the view
// has every outcome up to each lookup's slot.
func (e *executor) look(group []*lookup, v *history.View) error {
	var ids []wire.ID
	wanted := map[wire.ID]bool{}
	for _, l := range group {
		for _, w := range l.wanted {
			if !wanted[w.ID] {
				ids, wanted[w.ID] = append(ids, w.ID), true
			}
		}
	}
	found, missing, err := v.Find(ids)
	if err != nil {
		return err
	}
	for i, bytes, first := 0, 0, group[0]; i < len(found) && bytes < maxLookupBytes; i++ {
		first.results = append(first.results, e.excerptOf(found[i], wanted))
		bytes += first.results[i].Bytes()
	}
	for _, l := range group {
		for i, w := range l.wanted {
			switch missing[w.ID] {
			case history.Archived:
				if l.archived == nil {
					l.archived = &lookup{gateway: l.gateway, asked: l.asked, slot: l.slot, time: l.time}
				}
				l.archived.wanted, l.archived.used = append(l.archived.wanted, w), append(l.archived.used, l.used[i])
			case history.Absent:
				// An id that is used up has its outcome in a gap, and is left to the other executors.
				if l.asked && !l.used[i] {
					l.standings = append(l.standings, e.standing(w, l.time, v.NewestGap()))
				}
			case history.Skipped:
			}
		}
	}
	return nil
}

// standing judges an id with no place, and no outcome past the newest gap, when a slot with the time now has run.
func (e *executor) standing(w wire.Wanted, now wire.Time, gap history.Gap) wire.Standing {
	absence := wire.AbsenceOf(e.Network, e.Self.Chain, w.ID, w.Expiry)
	switch {
	case w.Expiry != 0 && now <= w.Expiry:
		return wire.Standing{ID: w.ID, State: wire.IDUnseen}
	case gap.Until != 0 && (w.Expiry == 0 || absence.From <= gap.Time):
		return wire.Standing{ID: w.ID, State: wire.IDForgotten}
	case w.Expiry == 0:
		return wire.Standing{ID: w.ID, State: wire.IDUnseen}
	default:
		return wire.Standing{ID: w.ID, State: wire.IDExpired, Signature: e.Network.Sign(e.Self.Index, e.Key, &absence)}
	}
}

func (e *executor) askRoots(from wire.NodeID, m *wire.AskRoots) {
	unsaved := e.keeper.Unsaved()
	most, outcomes := e.runner.Totals()
	answer := &wire.Roots{
		Request: m.Request, Since: e.keeper.HistorySince(), Head: e.runner.Final(),
		OpenLegs: uint32(e.runner.Replica().Chain.Stats().OpenLegs), MostOpenLegs: uint32(most), Outcomes: outcomes,
	}
	if m.Limit == 0 {
		e.Send(answer, from)
		return
	}
	if e.lookups.roots >= maxRootsLookups {
		e.metrics.lookupsDropped.Inc()
		return
	}
	var err error
	e.lookups.roots++
	e.Work(func() {
		err = e.keeper.ReadHistory(unsaved, history.Archive, func(v *history.View) (err error) {
			answer.Since = v.NewestGap().Until
			answer.Roots, err = v.Roots(m.From, int(min(m.Limit, wire.MaxRoots)))
			return err
		})
	}, func() {
		if e.lookups.roots--; err == nil {
			e.Send(answer, from)
		}
	})
}

// excerptOf signs an old page, and picks the outcomes of some ids from it. It is safe in a Work.
func (e *executor) excerptOf(page history.Found, ids map[wire.ID]bool) wire.Results {
	var indexes []uint32
	for i := range page.List {
		if ids[page.List[i].ID] {
			indexes = append(indexes, uint32(i))
		}
	}
	page.Chain = e.Self.Chain
	signature := e.Network.Sign(e.Self.Index, e.Key, &page.Attestation)
	return wire.Results{Attestation: page.Attestation, Signature: signature, Excerpt: page.List.Excerpt(page.Tree, indexes)}
}

// gateway does not ask the registry, which after a start may be older than the checkpoint that names the gateway.
func (*executor) gateway(index uint8) wire.NodeID {
	return wire.NodeID{Role: wire.RoleGateway, Index: index}
}
