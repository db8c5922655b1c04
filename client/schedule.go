package client

import (
	"container/heap"
	"time"
)

// schedule holds the pending requests, with the one that is due first at its head.
type schedule []*request

// entry is a request's place in a schedule.
type entry struct {
	due      time.Duration // zero if it is in none
	position int
}

// set adds or moves a request.
func (s *schedule) set(r *request, due time.Duration) {
	known := r.due != 0
	if r.due = due; known {
		heap.Fix(s, r.position)
	} else {
		heap.Push(s, r)
	}
}

func (s *schedule) remove(r *request) {
	heap.Remove(s, r.position)
	r.entry = entry{}
}

func (s *schedule) Len() int           { return len(*s) }
func (s *schedule) Less(i, j int) bool { return (*s)[i].due < (*s)[j].due }

func (s *schedule) Swap(i, j int) {
	list := *s
	list[i], list[j] = list[j], list[i]
	list[i].position, list[j].position = i, j
}

func (s *schedule) Push(x any) {
	r := x.(*request)
	r.position, *s = len(*s), append(*s, r)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	r := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return r
}
