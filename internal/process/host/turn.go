package host

import (
	"runtime"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/steps"
	"harborline.example/harborline/internal/base/timing"
)

const (
	// inlineBudget is how much of a turn's Compute runs on the loop. Handing work to another thread costs two
	// wakeups, about 100 µs in all, and is worth that only if it lets much work run in parallel.
	inlineBudget = time.Millisecond
	// pollEvery is how often a loop that never gets to sleep looks at its sockets and lets other goroutines run.
	pollEvery = time.Millisecond
)

// queue is the events that wait for a turn.
//
// The loop has no goroutine of its own. Whoever posts to an idle loop runs the turn, which saves waking a thread.
type queue struct {
	mu      sync.Mutex
	events  []func()
	woken   bool // a socket or the alarm asks for a turn
	running bool // some goroutine has the duty to run turns until nothing waits
}

// add reports whether the caller has taken on the duty. A nil event only wakes.
func (q *queue) add(event func()) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if event == nil {
		q.woken = true
	} else {
		q.events = append(q.events, event)
	}
	idle := !q.running
	q.running = true
	return idle
}

// take returns all that waits, and goes on with spare's memory.
func (q *queue) take(spare []func()) (events []func(), woken bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	events, woken = q.events, q.woken
	q.events, q.woken = spare[:0], false
	return events, woken
}

func (q *queue) pending() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.events) > 0
}

// more reports whether anything waits. If not, the caller's duty has ended.
func (q *queue) more() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running = q.woken || len(q.events) > 0
	return q.running
}

// Post has an event run soon, perhaps before it returns, and in the order of the calls. Any goroutine may call it.
// Once the node has stopped it does nothing.
func (h *Host) Post(event func()) {
	if h.queue.add(event) {
		h.turn()
		if h.queue.more() {
			go h.run() // the caller has its own work to go back to
		}
	}
}

// Do is Post, but returns only when the event has run or never will. It must not be called during an event.
func (h *Host) Do(event func()) {
	done := make(chan struct{})
	h.Post(func() {
		event()
		close(done)
	})
	select {
	case <-done:
	case <-h.ended:
		h.awaitTurn()
	}
}

// awaitTurn returns when the turn that is running, if any, has ended.
func (h *Host) awaitTurn() {
	h.turning.Lock()
	defer h.turning.Unlock()
}

// Wake implements transport.Loop, and is also the alarm's call.
func (h *Host) Wake() { h.serve(nil) }

// serve is Post for a goroutine that has nothing else to do.
func (h *Host) serve(event func()) {
	if h.queue.add(event) {
		h.run()
	}
}

func (h *Host) run() {
	yielded := h.turn()
	for h.queue.more() {
		if began := h.turn(); began.Sub(yielded) > pollEvery {
			yielded = began
			runtime.Gosched()
		}
	}
}

// turn runs all that is ready, lets the core decide, and writes once to each peer. It returns when it began.
func (h *Host) turn() time.Time {
	h.turning.Lock()
	defer h.turning.Unlock()
	began := time.Now()
	events, woken := h.queue.take(h.spare)
	h.inlined = 0
	for _, event := range events {
		if !h.stopped {
			event()
		}
	}
	clear(events)
	h.spare = events
	if h.stopped {
		return began
	}
	if woken || began.Sub(h.polled) > pollEvery {
		h.polled = began
		h.links.Poll(began)
	}
	h.disk.reap(&h.stopped)
	h.timers.RunDue(time.Now(), &h.stopped)
	var deadline time.Time
	if !h.stopped {
		deadline = h.core.EndTurn()
	}
	steps.Since(steps.Computing, began)
	h.links.Flush(began, h.queue.pending())
	now := time.Now()
	if !h.queue.pending() { // or else the next turn follows at once, and may have another deadline
		h.wakeAt(timing.Earliest(deadline, h.timers.Next(), h.links.PollBy(now)), now)
	}
	h.governor.adjust(now, h.computeDelay())
	steps.Since(steps.Sending, began) // where it was not computing
	h.turns.Inc()
	h.busy.Add(now.Sub(began).Seconds())
	return began
}

// wakeAt replaces the time of the next turn that nothing else brings about. Zero means never.
func (h *Host) wakeAt(deadline, now time.Time) {
	switch {
	case timing.Due(deadline, now):
		h.queue.add(nil)
	case deadline.IsZero() && h.alarmAt.After(now):
		h.alarmAt = time.Time{}
		h.alarm.clear()
	case !deadline.IsZero() && deadline.Sub(now) != h.alarmAt.Sub(now):
		h.alarmAt = now.Add(deadline.Sub(now)) // by the monotonic clock, even if the deadline is not
		h.alarm.set(deadline.Sub(now))
	}
}

// Compute implements node.Env. Inline work has the next turn, so this turn's messages do not wait for it.
func (h *Host) Compute(cost time.Duration, work, done func()) {
	if h.inlined+cost > inlineBudget {
		due := time.Now().Add(cost)
		h.Work(func() {
			began := time.Now()
			work()
			steps.Since(steps.Computing, began)
			h.delayed.Add(int64(max(time.Since(due), 0)))
		}, done)
		return
	}
	h.inlined += cost
	h.queue.add(func() {
		work()
		done()
	})
}

// computeDelay is how much longer than their cost all Computes on other goroutines have taken.
func (h *Host) computeDelay() time.Duration { return time.Duration(h.delayed.Load()) }
