package jsonrpc

import (
	"context"

	"golang.org/x/sync/semaphore"

	"harborline.example/harborline/internal/tools/turns"
)

// Turns bounds how much work of one kind runs at once. Work takes a place of its caller's, and then one of all. So no caller has more
// than one round in the queue.
type Turns struct {
	all      *semaphore.Weighted
	byCaller *Places[Caller]
}

// NewTurns takes the number of all places, and of each caller's.
func NewTurns(all, each int) *Turns {
	return &Turns{semaphore.NewWeighted(int64(all)), NewPlaces[Caller](each)}
}

// Run does work in the turn of the context's caller. It gives ErrBusy if the context ends before.
func (t *Turns) Run(ctx context.Context, work func() error) error {
	return t.byCaller.Run(ctx, CallerOf(ctx), func() error { return holding(ctx, t.all, work) })
}

func holding(ctx context.Context, place *semaphore.Weighted, work func() error) error {
	if place.Acquire(ctx, 1) != nil {
		return ErrBusy
	}
	defer place.Release(1)
	return work()
}

// Places bounds the work that runs at once for each key.
type Places[K comparable] struct{ *turns.Places[K] }

// NewPlaces takes how many each key has.
func NewPlaces[K comparable](each int) *Places[K] { return &Places[K]{turns.NewPlaces[K](int64(each))} }

// Run does work in one of a key's places. It gives ErrBusy if the context ends before.
func (p *Places[K]) Run(ctx context.Context, key K, work func() error) error {
	leave, err := p.Take(ctx, key, 1)
	if err != nil {
		return ErrBusy
	}
	defer leave()
	return work()
}
