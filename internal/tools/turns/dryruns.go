package turns

import (
	"context"
	"math/bits"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// share is the gas that one asker's dry runs on one route may have at once. A larger run counts as that much.
	share = wire.MaxEVMLegGas
	// leastGas is what any run counts, also on a Go chain.
	leastGas = share / 128
	// lease is longer than executors need for all the gas that may be on its way. A run that is still out then waits for something else.
	lease = 250 * time.Millisecond
)

// Cost is what a dry run may take.
type Cost struct {
	Route string // its set of chains
	Gas   uint64 // of its largest leg
}

// Counted is the gas within the bounds of what a run counts.
func (c Cost) Counted() int64 { return int64(min(max(c.Gas, leastGas), share)) }

// Size is the same for costs within about a factor of four.
func (c Cost) Size() int { return (bits.Len64(uint64(c.Counted()/leastGas)) - 1) / 2 }

// DryRuns shares out the dry runs that one client makes for many askers. Executors take that client for one caller, and run its
// reads in the order that they came. So each waits for all the gas that is on its way, and the queue has to be here.
//
// Runs first queue by route, so those that wait for a stopped chain are in no others' way. There they also queue by size, so that a
// small one does not wait for the large ones of many askers.
//
// A run keeps its places for a round trip, and most use little of the gas that they may. So each queue lets in more while its runs
// succeed with gas to spare, and fewer again as they fail or use it up.
type DryRuns[K comparable] struct {
	own    *Places[onRoute[K]]
	bySize *Places[onRoute[int]]
	// These span all routes, so a run keeps them for a lease at most.
	byAsker *Places[K]
	all     *Places[struct{}]
}

type onRoute[K comparable] struct {
	key   K
	route string
}

// NewDryRuns returns one without any.
func NewDryRuns[K comparable]() *DryRuns[K] {
	return &DryRuns[K]{NewPlaces[onRoute[K]](share), NewPlaces[onRoute[int]](2 * share), NewPlaces[K](2 * share), NewPlaces[struct{}](3 * share)}
}

// Run does work in its turn. The work returns the gas that it has used, and if it fails, that is taken to be all that it may.
// Run gives the context's error if that ends before.
func (d *DryRuns[K]) Run(ctx context.Context, asker K, c Cost, work func() (used uint64, _ error)) error {
	gas, own, size := c.Counted(), onRoute[K]{asker, c.Route}, onRoute[int]{c.Size(), c.Route}
	// It joins all queues at once, so that none forgets its limit while runs wait before it.
	inOwn, inSize, inAsker, inAll := d.own.join(own), d.bySize.join(size), d.byAsker.join(asker), d.all.join(struct{}{})
	defer d.own.quit(own, inOwn, 0)
	defer d.bySize.quit(size, inSize, 0)
	defer d.byAsker.quit(asker, inAsker, 0)
	defer d.all.quit(struct{}{}, inAll, 0)
	return d.own.Run(ctx, own, gas, func() error {
		return d.bySize.Run(ctx, size, gas, func() error {
			leaveOwn, err := d.byAsker.Take(ctx, asker, gas)
			if err != nil {
				return err
			}
			defer leaveOwn()
			leaveAll, err := d.all.Take(ctx, struct{}{}, gas)
			if err != nil {
				return err
			}
			defer leaveAll()
			defer time.AfterFunc(lease, func() { leaveAll(); leaveOwn() }).Stop()
			used, err := work()
			needed := gas
			if err == nil {
				needed = min(gas, Cost{Gas: used}.Counted())
			}
			d.own.learn(inOwn, gas, needed)
			d.bySize.learn(inSize, gas, needed)
			d.byAsker.learn(inAsker, gas, needed)
			d.all.learn(inAll, gas, needed)
			return err
		})
	})
}
