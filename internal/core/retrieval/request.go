package retrieval

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

// An overdue request counts as unanswered for writeOffAfter. It is remembered for forgetAfter more, and 16 times what
// it was waited for, so that a late answer is still used and measured.
const writeOffAfter, forgetAfter = 2 * maxPatience, 10 * time.Second

// packSlots is the usual length of a pack.
const packSlots = 1024

// request is an AskShards that has not been answered.
type request struct {
	source   *source
	asks     []ask
	bytes    int
	flight   int // of the fetcher when it was sent: about what crosses the link before its answer is whole
	sent     time.Time
	pingedAt time.Time // its node, last
	timer    node.Timer
	// relied says that the attempts count on the answer. They never count on a probe, nor on an overdue answer.
	relied     bool
	enough     bool // it asks one node for all the shards that each want needs
	probe      bool
	overdue    bool
	writtenOff bool
}

type ask struct {
	want    *Want
	attempt *attempt // stale unless it is still the want's
}

// ask sends a group of wants to the best nodes that each has not tried. A suspect whose time has come is asked
// on top of those, so that learning whether it is back delays nothing.
func (f *Fetcher) ask(wants []*Want) {
	now := f.cfg.Now()
	if sources := f.sources[wants[0].coding.Group]; len(sources) > 0 {
		f.askPacked(sources, wants)
		f.turn += int(wants[0].coding.Needed)
		for _, s := range sources.ranked(f.turn, f.nearby) {
			r := &request{source: s, relied: true}
			for _, w := range wants {
				if a := w.attempt; len(a.shards)+a.awaited < a.needed+a.spare || (w.everyShard && s.strikes == 0) {
					r.add(w)
				}
			}
			if len(r.asks) == 0 && s.strikes > 0 && !now.Before(s.probeAt) {
				r.relied, r.probe = false, true
				r.add(wants[0])
			}
			f.send(r)
			unrelied := &request{source: s}
			for _, w := range wants {
				if w.everyShard {
					unrelied.add(w)
				}
			}
			f.send(unrelied)
		}
		f.askAdded(sources, wants)
	}
	for _, w := range wants {
		if w.attempt.awaited == 0 {
			f.restAndRetry(w)
		}
	}
}

// askPacked begins the wants whose sections seem to be in packs. Each node that is asked has to read such a section whole, so one is
// asked for all of it. Neighbouring slots go to the same node while it is idle, since it has their frames in memory.
func (f *Fetcher) askPacked(all sources, wants []*Want) {
	var r *request
	for _, w := range wants {
		if w.slot == 0 || w.slot > f.packed[w.coding.Group] || w.everyShard || w.rests > 0 || w.attempt.asked.Count() > 0 {
			continue
		} else if r == nil {
			r = &request{source: all.ranked(int((w.slot-1)/packSlots), f.nearby)[0], relied: true, enough: true}
		}
		r.add(w)
	}
	if r != nil {
		f.send(r)
	}
}

// askAdded turns to the nodes that joined after a want's batch, once its own are used up. They have no shard of it, but may read it from a pack.
// An audit asks them all, so that they read their stripes.
func (f *Fetcher) askAdded(all sources, wants []*Want) {
	short := func(w *Want) bool { return len(w.attempt.shards)+w.attempt.awaited < w.attempt.needed }
	if !slices.ContainsFunc(wants, func(w *Want) bool { return short(w) || w.everyShard }) {
		return
	}
	for _, s := range all.ranked(f.turn, f.nearby) {
		r, unrelied := &request{source: s, relied: true, enough: true}, &request{source: s, enough: true}
		for _, w := range wants {
			if s.index < w.coding.Shards || w.slot == 0 {
				continue
			} else if short(w) {
				r.add(w)
			} else if w.everyShard {
				unrelied.add(w)
			}
		}
		f.send(r)
		f.send(unrelied)
	}
}

// notePacked goes by one node's word, since a false one costs only a round trip.
func (f *Fetcher) notePacked(w *Want, cause wire.StorageCause) {
	if group := w.coding.Group; cause == wire.StoragePacked && f.cfg.Network.Rules().Since6() {
		f.packed[group] = max(f.packed[group], w.slot)
	} else if w.slot != 0 {
		f.packed[group] = min(f.packed[group], w.slot-1)
	}
}

// shardsFor is how many of a want's shards the answer should have.
func (r *request) shardsFor(w *Want) int {
	if r.enough {
		return int(w.coding.Needed)
	}
	return 1
}

// add includes a want, unless its attempt has asked this node already, or it is for the shard of a node that was added after its batch.
func (r *request) add(w *Want) {
	a, index := w.attempt, r.source.index
	if (index >= w.coding.Shards && !r.enough) || !a.asked.Add(index) {
		return
	}
	if r.relied {
		a.awaited += r.shardsFor(w)
	}
	r.asks = append(r.asks, ask{w, a})
	r.bytes += w.cost()
}

func (f *Fetcher) send(r *request) {
	if len(r.asks) == 0 {
		return
	}
	f.next++
	m := &wire.AskShards{Request: f.next, Sections: make([]wire.SectionName, len(r.asks)), One: !r.enough, Enough: r.enough}
	for i, a := range r.asks {
		m.One = m.One && a.want.rests == 0 && dispersal.Kept(a.want.coding) > 1 // second shards are the last resort
		m.Audit = m.Audit || a.want.everyShard
		m.Sections[i] = wire.SectionName{Slot: a.want.slot, Batch: a.want.batch, Chain: a.want.ref.Chain}
	}
	f.requests[m.Request] = r
	r.sent, r.flight = f.cfg.Now(), f.flight
	r.source.unanswered++
	if r.source.owed += r.bytes; r.probe {
		r.source.suspect(r.sent) // until it answers
	}
	f.await(m.Request, r)
	f.sendTo(r.source, m)
}

func (f *Fetcher) sendTo(s *source, m *wire.AskShards) {
	if s.id == f.cfg.Self {
		f.nearby.AskOwn(m, func(answer *wire.Shards) { f.Receive(s.id, answer) })
	} else {
		f.cfg.Send(m, s.id)
	}
}

// await gives up on a request once it is overdue. Waiting cannot tell a slow link from a dead node, so it allows for
// the bytes in flight only while the node answers pings, which do not queue behind its shards.
func (f *Fetcher) await(id uint64, r *request) {
	sources, now, s := f.sources[r.asks[0].want.coding.Group], f.cfg.Now(), r.source
	patience, waited := sources.patience(f.cfg.RoundTrip(s.id)), now.Sub(r.sent).Abs()
	left := patience + sources.transferTime(r.flight) - waited
	dead := s.heardAt.Before(r.pingedAt) && now.Sub(r.pingedAt) >= patience
	if left > 0 && !dead {
		if waited >= patience && !s.heardAt.Before(r.pingedAt) {
			f.ping(r, now)
		}
		r.timer = f.cfg.After(min(left, patience), func() { f.await(id, r) })
		return
	}
	if !r.pingedAt.IsZero() && s.heardAt.After(r.sent) && !dead { // a link that has carried nothing may be down, and not slow
		s.perMiB = min(4*cmp.Or(s.perMiB, firstPerMiB), maxPerMiB)
	}
	r.overdue = true
	s.suspect(now)
	f.setbacks.WithLabelValues("silent").Inc()
	f.release(r)
	r.timer = f.cfg.After(writeOffAfter, func() {
		f.writeOff(r)
		r.timer = f.cfg.After(forgetAfter+16*waited, func() { delete(f.requests, id) })
	})
}

// writeOff stops counting a request among its node's unanswered ones.
func (f *Fetcher) writeOff(r *request) {
	if !r.writtenOff {
		r.writtenOff = true
		r.source.unanswered--
	}
	if len(f.waiting) > 0 {
		f.stepSoon()
	}
}

// ping asks a request's node for nothing, unless that was just done. Its number is the time, in microseconds.
func (f *Fetcher) ping(r *request, now time.Time) {
	s := r.source
	if now.Sub(s.pingedAt).Abs() >= minPatience {
		s.pingedAt = now
		f.sendTo(s, &wire.AskShards{Request: uint64(now.UnixMicro())})
	}
	r.pingedAt = s.pingedAt
}

func (f *Fetcher) takePong(from wire.NodeID, sent time.Time) {
	now := f.cfg.Now()
	group, _ := f.cfg.Network.Position(from.Index)
	for _, s := range f.sources[group] {
		if took := now.Sub(sent); s.id == from && took >= 0 && took < forgetAfter {
			s.heardAt, s.roundTrip = now, max(s.roundTrip, took)
		}
	}
}

// release stops waiting for a request.
func (f *Fetcher) release(r *request) {
	r.source.owed -= r.bytes
	for _, a := range r.asks {
		if r.relied && a.want.attempt == a.attempt {
			if a.attempt.awaited -= r.shardsFor(a.want); r.overdue {
				a.attempt.spare = 1 // so that a second silent node does not cost a second wait
			}
			f.touch(a.want)
		}
	}
	r.relied, r.bytes = false, 0
}

// Receive takes a Shards message from any node.
func (f *Fetcher) Receive(from wire.NodeID, m *wire.Shards) {
	r := f.requests[m.Request]
	if r == nil && len(m.Answers) == 0 {
		f.takePong(from, time.UnixMicro(int64(m.Request)))
	}
	if r == nil || r.source.id != from {
		return
	}
	delete(f.requests, m.Request)
	f.writeOff(r)
	r.timer.Cancel()
	f.release(r)
	now, s := f.cfg.Now(), r.source
	s.heardAt = now
	s.measure(now.Sub(r.sent), r.flight)
	if len(m.Answers) != len(r.asks) {
		f.caughtLying(s)
		return
	}
	served := true
	for i, answer := range m.Answers {
		if len(answer.Shards) == 0 {
			f.setbacks.WithLabelValues(answer.Cause.String()).Inc()
			served = false
		} else if !f.take(s, r.asks[i], answer.Shards) {
			f.caughtLying(s)
			return
		} else {
			f.notePacked(r.asks[i].want, answer.Cause)
		}
	}
	if !served {
		s.suspect(now)
	} else if !r.overdue && (r.probe || !now.Before(s.probeAt)) {
		s.strikes = 0
	}
}

// take adds shards to the want's attempt, also if an earlier one asked for them. It reports whether their number and size are right.
func (f *Fetcher) take(s *source, to ask, shards []wire.IndexedShard) bool {
	size := dispersal.ShardBytes(to.want.coding, to.want.ref.Length)
	for i, shard := range shards {
		// A bare shard under another index would crowd out that node's own.
		misnamed := shard.Index != s.index && dispersal.IsBare(to.want.coding, to.want.ref, shard.Shard)
		if len(shard.Data) != size || i >= int(to.want.coding.Needed) || misnamed {
			return false
		}
	}
	if a := to.want.attempt; a != nil && a.given.Add(s.index) {
		a.asked.Add(s.index)
		for _, shard := range shards {
			a.shards, a.from = append(a.shards, shard), append(a.from, s)
		}
		f.touch(to.want)
	}
	return true
}
