package client

import (
	"slices"
	"time"
)

// wheelTicks is one turn of a schedule's wheel. A request that is due later is passed over once in each turn.
const wheelTicks = 1024

// schedule holds requests by the tick in which they are due. Adding and removing take constant time, which matters
// since nearly every request ends long before it is due.
type schedule struct {
	wheel [wheelTicks]*request
	next  time.Duration // the number of the first tick that is not over
	count int
}

// entry is a request's place in the list of one tick.
type entry struct {
	due   time.Duration // when supervise looks at it next
	later *request
	from  **request // what points to it
}

func (s *schedule) add(r *request, due time.Duration) {
	r.due = due
	link := &s.wheel[max(due/tick, s.next)%wheelTicks]
	if r.later, r.from = *link, link; r.later != nil {
		r.later.from = &r.later
	}
	*link = r
	s.count++
}

func (s *schedule) remove(r *request) {
	if *r.from = r.later; r.later != nil {
		r.later.from = r.from
	}
	r.entry = entry{}
	s.count--
}

// overdue lists the requests of the ticks that have ended since the last call, oldest first. They stay in the
// schedule, and the caller has to move or remove each.
func (s *schedule) overdue(now time.Duration) (due []*request) {
	end := now / tick
	for s.next = max(s.next, end-wheelTicks); s.next < end; s.next++ {
		first := len(due)
		for r := s.wheel[s.next%wheelTicks]; r != nil; r = r.later {
			if r.due <= now {
				due = append(due, r)
			}
		}
		slices.Reverse(due[first:])
	}
	return due
}

func (s *schedule) all() (requests []*request) {
	for _, r := range s.wheel {
		for ; r != nil; r = r.later {
			requests = append(requests, r)
		}
	}
	return requests
}
