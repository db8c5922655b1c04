package cohost

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/core/node"
)

// patience is the longest that a round lasts. The seats that have had their turn are then served, and a further worker
// goes on with the others. So this is the most that one seat's turn delays another's, while there is a processor for each.
const patience = 2 * time.Millisecond

// rounds hands the seats that have something to do to workers. One is enough while it keeps up, and wakes no further thread.
type rounds struct {
	env     node.Env
	count   uint64    // the present round, whose workers are the newest
	due     time.Time // when it ends at the latest; zero if they have returned
	working int       // of those
	wanted  int       // workers for the next round
	taken   []*seat   // memory for collect

	mu               sync.Mutex
	waiting          []*seat
	next             int // the first of those that no worker has taken
	finished         []*seat
	started, overdue prometheus.Counter
}

func (r *rounds) init(env node.Env, family metric.Family) {
	r.env = env
	r.started = family.Counter("rounds", "Rounds in which chains had their turns.")
	r.overdue = family.Counter("overdue_rounds", "Rounds that went on with a further worker.")
}

func (r *rounds) add(s *seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, s)
}

// expect gives the next round at least so many workers.
func (r *rounds) expect(workers int) {
	if r.wanted = max(r.wanted, workers); workers > 1 {
		parallel.Demand(parallel.Checks, workers)
	}
}

// collect returns the seats whose turns have ended since the last call, and whether no round is under way.
func (r *rounds) collect(now time.Time) (finished []*seat, ended bool) {
	if !r.due.IsZero() && (!now.Before(r.due) || r.due.Sub(now) > patience) { // the latter if the clock was set back
		r.due = time.Time{}
		r.overdue.Inc()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.taken)
	r.taken, r.finished = r.finished, r.taken[:0]
	return r.taken, r.due.IsZero()
}

// start begins a round if seats wait for one, and returns when the present round ends at the latest.
func (r *rounds) start(now time.Time) (deadline time.Time) {
	r.mu.Lock()
	idle := r.next == len(r.waiting)
	r.mu.Unlock()
	if idle || !r.due.IsZero() {
		return r.due
	}
	r.count++
	r.started.Inc()
	round := r.count
	r.due = now.Add(patience)
	r.working, r.wanted = max(r.wanted, 1), 0
	for range r.working {
		r.env.Work(r.work, func() {
			if round == r.count {
				if r.working--; r.working == 0 {
					r.due = time.Time{}
				}
			}
		})
	}
	return r.due
}

func (r *rounds) work() {
	for s := r.swap(nil); s != nil; s = r.swap(s) {
		s.turn()
	}
}

// swap takes a worker's seat, unless that is nil, and gives it the next or nil.
func (r *rounds) swap(done *seat) *seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	if done != nil {
		r.finished = append(r.finished, done)
	}
	if r.next == len(r.waiting) {
		return nil
	}
	s := r.waiting[r.next]
	if r.next++; 2*r.next >= len(r.waiting) {
		left := copy(r.waiting, r.waiting[r.next:])
		clear(r.waiting[left:])
		r.waiting, r.next = r.waiting[:left], 0
	}
	return s
}
