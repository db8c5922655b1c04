package client

import (
	"container/heap"
	"time"
)

// sortEvery is how far ahead a schedule is in order. Most requests end long before they are due, and are never sorted.
const sortEvery = 100 * time.Millisecond

// schedule holds the pending requests.
type schedule struct {
	soon    byDue // a heap of those that are due before the horizon
	later   byDue // in no order
	horizon time.Duration
}

// entry is a request's place in a schedule.
type entry struct {
	due      time.Duration // zero if it is in none
	position int
}

func (s *schedule) len() int { return len(s.soon) + len(s.later) }

// set adds or moves a request.
func (s *schedule) set(r *request, due time.Duration) {
	if r.due != 0 {
		s.remove(r)
	}
	if r.due = due; due < s.horizon {
		heap.Push(&s.soon, r)
	} else {
		s.later.Push(r)
	}
}

func (s *schedule) remove(r *request) {
	if r.due < s.horizon {
		heap.Remove(&s.soon, r.position)
	} else {
		s.later.Swap(r.position, len(s.later)-1)
		s.later.Pop()
	}
	r.entry = entry{}
}

// firstDue returns the request that has been due for longest, or nil.
func (s *schedule) firstDue(now time.Duration) *request {
	if now >= s.horizon {
		all := s.later
		s.later, s.horizon = all[:0], now+sortEvery
		for _, r := range all {
			if r.due < s.horizon {
				heap.Push(&s.soon, r)
			} else {
				s.later.Push(r)
			}
		}
		clear(all[len(s.later):])
	}
	if len(s.soon) == 0 || s.soon[0].due > now {
		return nil
	}
	return s.soon[0]
}

// next returns a time before which none is due, or zero if there are none.
func (s *schedule) next() time.Duration {
	switch {
	case len(s.soon) > 0:
		return s.soon[0].due
	case len(s.later) > 0:
		return s.horizon
	}
	return 0
}

type byDue []*request

func (s *byDue) Len() int           { return len(*s) }
func (s *byDue) Less(i, j int) bool { return (*s)[i].due < (*s)[j].due }

func (s *byDue) Swap(i, j int) {
	list := *s
	list[i], list[j] = list[j], list[i]
	list[i].position, list[j].position = i, j
}

func (s *byDue) Push(x any) {
	r := x.(*request)
	r.position, *s = len(*s), append(*s, r)
}

func (s *byDue) Pop() any {
	last := len(*s) - 1
	r := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return r
}
