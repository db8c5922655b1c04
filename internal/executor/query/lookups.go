package query

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// What passes these limits gets no answer, and is asked again.
const (
	maxOwedIDs     = 1 << 16
	maxOtherIDs    = 4096     // in each of the other queues
	maxLookupIDs   = 4096     // of one message
	maxLookupBytes = 16 << 20 // of the results for one gateway in one Work
	// searchedAtOnce keeps a Work for searches to some tens of milliseconds.
	searchedAtOnce = 64
)

// The queues of lookups. Each has a Work of its own, so none waits for another.
const (
	owed     = iota // outcomes of submissions that a gateway is following
	searched        // bare ids, which anyone may ask about
	archived        // what is no longer on the disk
	queues
)

// lookups answer questions about the past.
type lookups struct {
	*base
	// watchers are owed the outcome of an open id. Resolve bounds how many ids are open.
	watchers map[wire.ID]wire.MemberSet
	queues   [queues]lookupQueue
	roots    rootsQueue
	deferred int // questions that wait for a slot to end, and their ids
}

type lookupQueue struct {
	worker
	recalls       bool // or else it reads only the disk
	limit, atOnce int  // of ids
	waiting       []*lookup
	ids           int // in lookups that have not ended
}

// lookup is about ids that were not open after a slot.
type lookup struct {
	gateway uint8
	asked   bool // or else only outcomes are wanted: they are copies, or more history is on its way
	slot    wire.Slot
	time    wire.Time
	wanted  []wanted

	results   []wire.Results
	standings []wire.Standing
	absences  []wire.Absence // one for each standing that is IDExpired
	archived  []wanted       // those that need the archive
}

type wanted struct {
	wire.Wanted
	used bool // the chain remembers the id
}

func newLookups(b *base) lookups {
	return lookups{base: b, watchers: map[wire.ID]wire.MemberSet{}, queues: [queues]lookupQueue{
		owed:     {limit: maxOwedIDs, atOnce: maxOwedIDs},
		searched: {limit: maxOtherIDs, atOnce: searchedAtOnce, worker: worker{paced: true}},
		archived: {limit: maxOtherIDs, atOnce: searchedAtOnce, worker: worker{paced: true}, recalls: true},
	}}
}

// Copies sends gateways the outcomes of the copies that they have ordered.
func (s *Service) Copies(copies []resolve.Copy) {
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
		s.lookups.replica.WhenFree(func() { s.lookups.ask(gateway, ids, false) }) // the next slot may be running already
	}
}

// TakeWatchers returns the gateways that have asked for a slot's outcomes, by the index of the outcome, or nil.
func (s *Service) TakeWatchers(out *resolve.Output) (owed map[uint32]wire.MemberSet) {
	watchers := s.lookups.watchers
	for i := 0; i < len(out.Outcomes) && len(watchers) > 0; i++ {
		if gateways, ok := watchers[out.Outcomes[i].ID]; ok {
			if owed == nil {
				owed = map[uint32]wire.MemberSet{}
			}
			owed[uint32(i)] = gateways
			delete(watchers, out.Outcomes[i].ID)
		}
	}
	return owed
}

// ForgetWatchers is for a replica that leaps over slots.
func (s *Service) ForgetWatchers() { clear(s.lookups.watchers) }

// whenFree has a question about so many ids wait while a slot runs.
func (s *lookups) whenFree(ids int, ask func()) {
	weight := 1 + ids
	if s.deferred > maxOwedIDs {
		s.dropped.Add(float64(weight))
		return
	}
	s.deferred += weight
	s.replica.WhenFree(func() {
		s.deferred -= weight
		ask()
	})
}

func (s *lookups) ask(from uint8, ids []wire.Wanted, asked bool) {
	chain, like := s.replica.Chain(), lookup{gateway: from, asked: asked, slot: s.replica.Ran(), time: s.replica.Time()}
	var known []wire.Standing
	var past [queues][]wanted
	for _, w := range ids {
		used, queue := w.Expiry != 0 && chain.Remembers(w.ID, w.Expiry), owed
		if asked && w.Expiry == 0 {
			queue = searched
		}
		if place, ok := chain.Open(w.ID); ok {
			watchers := s.watchers[w.ID]
			watchers.Add(from)
			s.watchers[w.ID] = watchers
			known = append(known, wire.Standing{ID: w.ID, State: wire.IDOpen, Place: place})
			if w.Expiry == 0 { // a lookup takes "open" only as of the newest slot
				s.replica.Doubt()
			}
		} else if !used && w.Expiry != 0 && like.time <= w.Expiry { // most questions to a replica that lags
			known = append(known, wire.Standing{ID: w.ID, State: wire.IDUnseen})
			s.replica.Doubt()
		} else {
			past[queue] = append(past[queue], wanted{w, used})
			if !used && w.Expiry == 0 { // "not found" needs a slot that an idle replica may not have heard of
				s.replica.Doubt()
			}
		}
	}
	if asked && len(known) > 0 {
		s.Send(&wire.Unresolved{Slot: like.slot, IDs: known}, gateway(from))
	}
	for queue, list := range past {
		s.enqueue(&s.queues[queue], &like, list)
	}
}

// enqueue adds lookups like another, for as many ids as there is room for.
func (s *lookups) enqueue(q *lookupQueue, like *lookup, list []wanted) {
	count := min(len(list), maxLookupIDs, q.limit-q.ids)
	s.dropped.Add(float64(len(list) - count))
	q.ids += count
	for part := range slices.Chunk(list[:count], q.atOnce) {
		l := &lookup{gateway: like.gateway, asked: like.asked, slot: like.slot, time: like.time, wanted: part}
		s.replica.WhenFinal(func() { q.waiting = append(q.waiting, l) })
	}
}

func (s *lookups) endTurn(now time.Time) (deadline time.Time) {
	for i := range s.queues {
		if q := &s.queues[i]; len(q.waiting) > 0 {
			free, at := q.free(now)
			if deadline = timing.Earliest(deadline, at); free {
				s.serve(q)
			}
		}
	}
	return deadline
}

func (s *lookups) serve(q *lookupQueue) {
	count, ids := 0, 0
	for ; count < len(q.waiting) && ids < q.atOnce; count++ {
		l := q.waiting[count]
		l.asked = l.asked && !s.replica.Backfilling()
		ids += len(l.wanted)
	}
	batch := slices.Clone(q.waiting[:count])
	q.waiting = slices.Delete(q.waiting, 0, count)
	s.try(q, batch, new(history.Recalled), func() { q.ids -= ids })
}

// try holds the queue's worker until the batch has ended, also while it waits for the archive.
func (s *lookups) try(q *lookupQueue, batch []*lookup, recalled *history.Recalled, ended func()) {
	source := history.Disk
	if q.recalls {
		source = recalled.Source()
	}
	read := s.replica.History(source)
	q.start(s.base, func() {
		// A page costs milliseconds to open, and a gateway that is owed much asks about the same ones in many messages.
		slices.SortStableFunc(batch, func(a, b *lookup) int { return cmp.Compare(a.gateway, b.gateway) })
		_ = read(func(v *history.View) (err error) { // the gateway asks again
			for first, end := 0, 1; end <= len(batch) && err == nil; end++ {
				if end == len(batch) || batch[end].gateway != batch[first].gateway {
					err = s.look(batch[first:end], v)
					first = end
				}
			}
			return err
		})
	}, func() {
		if !recalled.Wants() {
			ended()
			for _, l := range batch {
				s.answer(l)
			}
			return
		}
		for _, l := range batch {
			l.results, l.standings, l.absences = nil, nil, nil
		}
		q.working = true
		s.replica.Recall(recalled, func(err error) {
			if q.working = false; err != nil {
				ended()
			} else {
				s.try(q, batch, recalled, ended)
			}
		})
	})
}

func (s *lookups) answer(l *lookup) {
	for i := range l.results {
		r := &l.results[i]
		s.outbox.Sign(r.Attestation.Digest(s.Network), &r.Signature)
		s.outbox.Send(r, gateway(l.gateway))
	}
	for i := range l.standings {
		if standing := &l.standings[i]; standing.State == wire.IDExpired {
			s.outbox.Sign(l.absences[0].Digest(s.Network), &standing.Signature)
			l.absences = l.absences[1:]
		}
	}
	if len(l.standings) > 0 {
		s.outbox.Send(&wire.Unresolved{Slot: l.slot, IDs: l.standings}, gateway(l.gateway))
	}
	s.enqueue(&s.queues[archived], l, l.archived)
}

// look runs in a Work, for one gateway's lookups, and gives all their results to the first. But for its gaps, the view
// has every outcome up to each lookup's slot.
func (s *lookups) look(group []*lookup, v *history.View) error {
	var ids []wire.ID
	asked := map[wire.ID]bool{}
	for _, l := range group {
		for _, w := range l.wanted {
			if !asked[w.ID] {
				ids, asked[w.ID] = append(ids, w.ID), true
			}
		}
	}
	found, missing, err := v.Find(ids)
	if err != nil {
		return err
	}
	for i, bytes, first := 0, 0, group[0]; i < len(found) && bytes < maxLookupBytes; i++ {
		first.results = append(first.results, s.excerptOf(found[i], asked))
		bytes += first.results[i].Bytes()
	}
	for _, l := range group {
		for _, w := range l.wanted {
			miss := missing[w.ID]
			if miss == history.NotRecent && w.Expiry != 0 && wire.AbsenceOf(s.Network, s.Self.Chain, w.ID, w.Expiry).From > v.ArchivedUntil() {
				miss = history.Absent
			}
			switch miss {
			case history.Archived, history.NotRecent:
				l.archived = append(l.archived, w)
			case history.Absent:
				// An id that is used up has its outcome in a gap, and is left to the other executors.
				if l.asked && !w.used {
					s.judge(l, w.Wanted, v.NewestGap())
				}
			case history.Skipped:
			}
		}
	}
	return nil
}

// excerptOf picks the outcomes of some ids from an old page.
func (s *lookups) excerptOf(page history.Found, ids map[wire.ID]bool) wire.Results {
	var indexes []uint32
	for i := range page.List {
		if ids[page.List[i].ID] {
			indexes = append(indexes, uint32(i))
		}
	}
	page.Chain = s.Self.Chain
	return wire.Results{Attestation: page.Attestation, Excerpt: page.List.Excerpt(page.Tree, indexes)}
}

// judge gives a lookup the standing of an id with no place, and no outcome past the newest gap.
func (s *lookups) judge(l *lookup, w wire.Wanted, gap history.Gap) {
	absence, state := wire.AbsenceOf(s.Network, s.Self.Chain, w.ID, w.Expiry), wire.IDUnseen
	switch {
	case w.Expiry != 0 && l.time <= w.Expiry:
	case gap.Until != 0 && (w.Expiry == 0 || absence.From <= gap.Time):
		state = wire.IDForgotten
	case w.Expiry != 0:
		state, l.absences = wire.IDExpired, append(l.absences, absence)
	}
	l.standings = append(l.standings, wire.Standing{ID: w.ID, State: state})
}
