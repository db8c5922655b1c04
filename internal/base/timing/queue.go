package timing

import (
	"container/heap"
	"time"
)

// Queue is scheduled events. It has no clock, and its zero value is empty.
type Queue struct {
	timers timers
	added  uint64
}

// Timer is one of them.
type Timer struct {
	owner  *timers
	at     time.Time
	serial uint64
	event  func()
	index  int // in its owner, or -1
}

// Add schedules an event.
func (q *Queue) Add(at time.Time, event func()) *Timer {
	q.added++
	t := &Timer{owner: &q.timers, at: at, serial: q.added, event: event}
	heap.Push(t.owner, t)
	return t
}

// Cancel makes sure that the event does not run, if it has not yet.
func (t *Timer) Cancel() {
	if t.index >= 0 {
		heap.Remove(t.owner, t.index)
	}
}

// RunDue runs the events that were due when it began, so that one that schedules itself lets others in.
func (q *Queue) RunDue(now time.Time, stopped *bool) {
	for added := q.added; !*stopped && Due(q.Next(), now) && q.timers[0].serial <= added; {
		heap.Pop(&q.timers).(*Timer).event()
	}
}

// Next is when the first event is due, or zero.
func (q *Queue) Next() time.Time {
	if len(q.timers) == 0 {
		return time.Time{}
	}
	return q.timers[0].at
}

type timers []*Timer

func (h timers) Len() int { return len(h) }

func (h timers) Less(i, j int) bool {
	a, b := h[i], h[j]
	return a.at.Before(b.at) || (a.at.Equal(b.at) && a.serial < b.serial)
}

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timers) Push(item any) {
	t := item.(*Timer)
	t.index, *h = len(*h), append(*h, t)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.index, (*h)[last], *h = -1, nil, (*h)[:last]
	return t
}
