// Package turns shares work out among those who ask for it, so that those who ask for much delay mostly themselves.
package turns

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// widest is how many times its usual places a key can get by learn.
const widest = 16

// Places bounds the work that runs at once for each key. Those who wait for a key go in the order that they came.
type Places[K comparable] struct {
	each  int64
	mu    sync.Mutex
	byKey map[K]*placesOfOne
}

type placesOfOne struct {
	*semaphore.Weighted
	users int // that have some or wait
	// The semaphore has widest times the usual places. Those beyond the limit are withheld, once their users have left them.
	limit, withheld int64
}

// NewPlaces takes how many each key has.
func NewPlaces[K comparable](each int64) *Places[K] {
	return &Places[K]{each: each, byKey: map[K]*placesOfOne{}}
}

// Each is how many places a key has.
func (p *Places[K]) Each() int64 { return p.each }

// Take waits for some of a key's places. It fails only if the context ends before. To call leave again does nothing.
func (p *Places[K]) Take(ctx context.Context, key K, count int64) (leave func(), _ error) {
	own := p.join(key)
	if err := own.Acquire(ctx, count); err != nil {
		p.quit(key, own, 0)
		return nil, err
	}
	return sync.OnceFunc(func() { p.quit(key, own, count) }), nil
}

// join counts one more user of a key, until it quits.
func (p *Places[K]) join(key K) *placesOfOne {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.byKey[key]
	if own == nil {
		own = &placesOfOne{Weighted: semaphore.NewWeighted(widest * p.each), limit: p.each, withheld: (widest - 1) * p.each}
		own.TryAcquire(own.withheld)
		p.byKey[key] = own
	}
	own.users++
	return own
}

func (p *Places[K]) quit(key K, own *placesOfOne, left int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settle(own, left)
	if own.users--; own.users == 0 {
		delete(p.byKey, key)
	}
}

// settle takes back places that were in use, and frees all that the limit allows. The caller has the lock.
func (p *Places[K]) settle(own *placesOfOne, left int64) {
	idle := own.withheld + left
	own.withheld = min(idle, widest*p.each-own.limit)
	own.Release(idle - own.withheld)
}

// learn takes how many places some work counted, and how many of those it needed. It moves a key's limit towards the one at which
// such work needs just the usual places. A key without users starts anew.
func (p *Places[K]) learn(own *placesOfOne, counted, needed int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own.limit = min(max(own.limit+counted-needed*own.limit/p.each, p.each), widest*p.each)
	p.settle(own, 0)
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
