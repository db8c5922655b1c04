package host

import (
	"container/heap"
	"time"

	"harborline.example/harborline/internal/node"
)

// timers is a host's scheduled events, as a heap. They share one alarm, which is set when an event ends, so a
// timeout that is replaced or cancelled wakes nobody. It is touched only under the host's lock.
type timers struct {
	queue []*timer
	added uint64
	alarm *alarm
	armed time.Time // what the alarm is set to, or zero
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

// ring runs the events that were due when it began, so that one that schedules itself lets messages in.
func (h *Host) ring() {
	q, now := &h.timers, time.Now()
	due := func() bool { return len(q.queue) > 0 && !q.queue[0].at.After(now) }
	for more := true; more; {
		more = false
		h.Do(func() {
			if q.armed = (time.Time{}); due() {
				heap.Pop(q).(*timer).event()
			}
			more = due()
		})
	}
}

func (q *timers) arm() {
	if len(q.queue) > 0 && !q.queue[0].at.Equal(q.armed) {
		q.armed = q.queue[0].at
		q.alarm.set(time.Until(q.armed))
	}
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
