// Package turns shares work out among those who ask for it, so that those who ask for much delay mostly themselves.
package turns

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Places bounds the work that runs at once for each key. Those who wait for a key go in the order that they came.
type Places[K comparable] struct {
	each  int64
	mu    sync.Mutex
	byKey map[K]*placesOfOne
}

type placesOfOne struct {
	*semaphore.Weighted
	users int // that have some or wait
}

// NewPlaces takes how many each key has.
func NewPlaces[K comparable](each int64) *Places[K] {
	return &Places[K]{each: each, byKey: map[K]*placesOfOne{}}
}

// Each is how many places a key has.
func (p *Places[K]) Each() int64 { return p.each }

// Take waits for some of a key's places. It fails only if the context ends before. To call leave again does nothing.
func (p *Places[K]) Take(ctx context.Context, key K, count int64) (leave func(), _ error) {
	p.mu.Lock()
	own := p.byKey[key]
	if own == nil {
		own = &placesOfOne{Weighted: semaphore.NewWeighted(p.each)}
		p.byKey[key] = own
	}
	own.users++
	p.mu.Unlock()
	forget := func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(p.byKey, key)
		}
	}
	if err := own.Acquire(ctx, count); err != nil {
		forget()
		return nil, err
	}
	return sync.OnceFunc(func() {
		own.Release(count)
		forget()
	}), nil
}

// Run does work in some of a key's places.
func (p *Places[K]) Run(ctx context.Context, key K, count int64, work func() error) error {
	leave, err := p.Take(ctx, key, count)
	if err != nil {
		return err
	}
	defer leave()
	return work()
}
