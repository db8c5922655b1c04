package host

import (
	"container/heap"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/timing"
)

// timers is a host's scheduled events, as a heap. They share the host's alarm, which is set when a turn ends, so a
// timeout that is replaced or cancelled wakes nobody.
type timers struct {
	queue []*timer
	added uint64
}

type timer struct {
	owner  *timers
	at     time.Time
	serial uint64
	event  func()
	index  int // in the queue, or -1
}

// After implements node.Env.
func (h *Host) After(d time.Duration, event func()) node.Timer {
	q := &h.timers
	q.added++
	t := &timer{owner: q, at: time.Now().Add(d), serial: q.added, event: event}
	heap.Push(q, t)
	return t
}

func (t *timer) Cancel() {
	if t.index >= 0 {
		heap.Remove(t.owner, t.index)
	}
}

// runDue runs the events that were due when it began, so that one that schedules itself lets messages in.
func (q *timers) runDue(stopped *bool) {
	now, added := time.Now(), q.added
	for !*stopped && timing.Due(q.next(), now) && q.queue[0].serial <= added {
		heap.Pop(q).(*timer).event()
	}
}

// next is when the first event is due, or zero.
func (q *timers) next() time.Time {
	if len(q.queue) == 0 {
		return time.Time{}
	}
	return q.queue[0].at
}

func (q *timers) Len() int { return len(q.queue) }

func (q *timers) Less(i, j int) bool {
	a, b := q.queue[i], q.queue[j]
	return a.at.Before(b.at) || (a.at.Equal(b.at) && a.serial < b.serial)
}

func (q *timers) Swap(i, j int) {
	q.queue[i], q.queue[j] = q.queue[j], q.queue[i]
	q.queue[i].index, q.queue[j].index = i, j
}

func (q *timers) Push(item any) {
	t := item.(*timer)
	t.index, q.queue = len(q.queue), append(q.queue, t)
}

func (q *timers) Pop() any {
	last := len(q.queue) - 1
	t := q.queue[last]
	t.index, q.queue[last], q.queue = -1, nil, q.queue[:last]
	return t
}
