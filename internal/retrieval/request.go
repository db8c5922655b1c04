package retrieval

import (
	"time"

	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// forgetAfter is how long an overdue request is remembered, so that a late answer is still used and measured.
const forgetAfter = 2 * maxPatience

// request is an AskShards that has not been answered.
type request struct {
	source *source
	asks   []ask
	bytes  int
	sent   time.Time
	timer  node.Timer
	// relied says that the attempts count on the answer. They never count on a probe, nor on an overdue answer.
	relied  bool
	probe   bool
	overdue bool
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
		f.turn += int(wants[0].coding.Needed)
		for _, s := range sources.ranked(f.turn) {
			r := &request{source: s, relied: true}
			for _, w := range wants {
				if a := w.attempt; len(a.shards)+a.awaited < int(w.coding.Needed)+a.spare {
					r.add(w)
				}
			}
			if len(r.asks) == 0 && s.strikes > 0 && !now.Before(s.probeAt) {
				r.relied, r.probe = false, true
				r.add(wants[0])
			}
			f.send(r)
		}
	}
	for _, w := range wants {
		if w.attempt.awaited == 0 {
			f.restAndRetry(w)
		}
	}
}

// add includes a want, unless its attempt has asked this node already, or the node was added after its batch.
func (r *request) add(w *Want) {
	a, index := w.attempt, r.source.index
	if index >= w.coding.Shards || !a.asked.Add(index) {
		return
	}
	if r.relied {
		a.awaited++
	}
	r.asks = append(r.asks, ask{w, a})
	r.bytes += w.cost()
}

func (f *Fetcher) send(r *request) {
	if len(r.asks) == 0 {
		return
	}
	f.next++
	m := &wire.AskShards{Request: f.next, Sections: make([]wire.SectionName, len(r.asks))}
	for i, a := range r.asks {
		m.Sections[i] = wire.SectionName{Batch: a.want.batch, Chain: a.want.ref.Chain}
	}
	id := m.Request
	f.requests[id], r.sent = r, f.cfg.Now()
	r.source.unanswered++
	if r.source.owed += r.bytes; r.probe {
		r.source.suspect(r.sent) // until it answers
	}
	sources := f.sources[r.asks[0].want.coding.Group]
	r.timer = f.cfg.After(sources.patience(f.cfg.RoundTrip(r.source.id)), func() {
		r.overdue = true
		r.source.suspect(f.cfg.Now())
		f.setbacks.WithLabelValues("silent").Inc()
		f.release(r)
		r.timer = f.cfg.After(forgetAfter, func() { f.forget(id) })
	})
	f.cfg.Send(m, r.source.id)
}

func (f *Fetcher) forget(id uint64) {
	f.requests[id].source.unanswered--
	delete(f.requests, id)
	if len(f.waiting) > 0 {
		f.stepSoon()
	}
}

// release stops waiting for a request.
func (f *Fetcher) release(r *request) {
	r.source.owed -= r.bytes
	for _, a := range r.asks {
		if r.relied && a.want.attempt == a.attempt {
			if a.attempt.awaited--; r.overdue {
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
	if r == nil || r.source.id != from {
		return
	}
	f.forget(m.Request)
	r.timer.Cancel()
	f.release(r)
	now, s := f.cfg.Now(), r.source
	s.measure(now.Sub(r.sent))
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
		if len(shard.Data) != size || i >= int(to.want.coding.Needed) {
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
