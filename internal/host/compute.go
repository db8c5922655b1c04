package host

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// inlineBudget is how much of a turn's Compute runs on the loop. Handing work to another thread costs two
	// wakeups, about 100 µs in all, and is worth that only if it lets much work run in parallel.
	inlineBudget = time.Millisecond
	// A queued Compute lets smaller ones pass for patienceFactor times its cost.
	patienceFactor = 8
)

// Compute implements node.Env. Inline work has the next turn, so this turn's messages do not wait for it.
func (h *Host) Compute(cost time.Duration, work, done func()) {
	if h.inlined+cost <= inlineBudget {
		h.inlined += cost
		h.queue.add(func() {
			work()
			done()
		})
		return
	}
	now := time.Now()
	timed := func() {
		work()
		h.delayed.Add(int64(max(time.Since(now)-cost, 0)))
	}
	if !h.reserved || cost <= inlineBudget {
		h.Work(timed, done)
		return
	}
	h.computes.add(computation{now.Add(patienceFactor * cost), timed, done})
	for c, ok := h.computes.start(); ok; c, ok = h.computes.start() {
		h.startRunner(c)
	}
}

// computeDelay is how much longer than their cost all Computes on other goroutines have taken.
func (h *Host) computeDelay() time.Duration { return time.Duration(h.delayed.Load()) }

// ReserveProcessor keeps one processor free of large Computes from now on, unless there is only one. Go has no priorities, and
// looks at sockets only every 10 ms while all its processors are busy. So each step of the loop, and of a client's stream, would
// wait for the Computes in front of it. In return Computes wait for each other, so none may take long.
func (h *Host) ReserveProcessor() { h.Do(func() { h.reserved = true }) }

// startRunner works off a Compute that has been given a processor, and then the queue.
func (h *Host) startRunner(c computation) {
	h.Work(func() {
		for {
			c.work()
			next, more := h.computes.next()
			if !more {
				return
			}
			if h.queue.add(c.done) {
				go h.run()
			}
			c = next
		}
	}, func() { c.done() })
}

type computation struct {
	due        time.Time
	work, done func()
}

// computeQueue has the Computes that wait for a processor.
type computeQueue struct {
	mu      sync.Mutex
	waiting []computation // by due
	runners int
}

func mostRunners() int { return max(runtime.GOMAXPROCS(0)-1, 1) }

func (q *computeQueue) add(c computation) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at := len(q.waiting)
	for at > 0 && c.due.Before(q.waiting[at-1].due) {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, c)
}

// start returns a Compute for a new runner, if there is a processor for one.
func (q *computeQueue) start() (computation, bool) { return q.take(0) }

// next returns a runner's next Compute, or ends the runner.
func (q *computeQueue) next() (computation, bool) { return q.take(1) }

func (q *computeQueue) take(ended int) (c computation, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.runners -= ended; len(q.waiting) == 0 || q.runners >= mostRunners() {
		return c, false
	}
	c = q.waiting[0]
	q.waiting = slices.Delete(q.waiting, 0, 1)
	q.runners++
	return c, true
}
