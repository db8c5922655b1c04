package jsonrpc

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns bounds how much work of one kind runs at once. Work takes a place of its caller's, and then one of all. So no caller has more
// than one round in the queue.
type Turns struct {
	all  *semaphore.Weighted
	each int64

	mu       sync.Mutex
	byCaller map[Caller]*places
}

type places struct {
	*semaphore.Weighted
	users int // that have one or wait
}

// NewTurns takes the number of all places, and of each caller's.
func NewTurns(all, each int) *Turns {
	return &Turns{all: semaphore.NewWeighted(int64(all)), each: int64(each), byCaller: map[Caller]*places{}}
}

// Run does work in the turn of the context's caller. It gives ErrBusy if the context ends before.
func (t *Turns) Run(ctx context.Context, work func() error) error {
	own, leave := t.join(CallerOf(ctx))
	defer leave()
	for _, turn := range []*semaphore.Weighted{own, t.all} {
		if turn.Acquire(ctx, 1) != nil {
			return ErrBusy
		}
		defer turn.Release(1)
	}
	return work()
}

func (t *Turns) join(caller Caller) (_ *semaphore.Weighted, leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.byCaller[caller]
	if own == nil {
		own = &places{Weighted: semaphore.NewWeighted(t.each)}
		t.byCaller[caller] = own
	}
	own.users++
	return own.Weighted, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(t.byCaller, caller)
		}
	}
}
