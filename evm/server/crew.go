package server

import (
	"runtime"
	"time"
)

// crew runs work on half of the processors, in the order that it came. Thousands of calls that all computed at once would starve the
// follower, without which none of them ends. A worker also keeps its grown stack, which each call's goroutine would have to grow again.
type crew struct {
	jobs    chan func()
	workers chan struct{} // has a token for each
}

func newCrew() crew {
	return crew{make(chan func()), make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 2))}
}

// do returns once the work is done, and passes its panic on.
func (c crew) do(work func()) {
	ended := make(chan any, 1)
	job := func() {
		defer func() { ended <- recover() }()
		work()
	}
	select {
	case c.jobs <- job:
	default:
		select {
		case c.jobs <- job:
		case c.workers <- struct{}{}:
			go c.work(job)
		}
	}
	if cause := <-ended; cause != nil {
		panic(cause)
	}
}

// work ends after a second, so that an idle crew has no goroutine.
func (c crew) work(job func()) {
	defer func() { <-c.workers }()
	for end := time.After(time.Second); ; {
		job()
		select {
		case job = <-c.jobs:
		case <-end:
			return
		}
	}
}
