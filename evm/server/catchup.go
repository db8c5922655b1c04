package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/client"
)

// maxCatchUp bounds one round, so that a server which is cut off goes on answering from what it has.
const maxCatchUp = time.Second

// catchUp lets a call wait for every outcome that another server may have told of. Servers hear of a slot a moment apart, which is
// enough for a caller to go from one to the other. All calls that wait share one question to the chain.
type catchUp struct {
	// lastOutcome gives a slot that is no earlier than any outcome that any client has been told.
	lastOutcome  func(context.Context) (client.Slot, error)
	reached      atomic.Uint64 // the slot up to which the store has all outcomes
	asked, moved chan struct{}

	mu      sync.Mutex
	waiting []func()
}

func newCatchUp(lastOutcome func(context.Context) (client.Slot, error)) *catchUp {
	return &catchUp{lastOutcome: lastOutcome, asked: make(chan struct{}, 1), moved: make(chan struct{}, 1)}
}

// lastOutcome does not use the log's newest slot, of which the follower of a quiet chain hears only seconds later.
func (c *chain) lastOutcome(ctx context.Context) (client.Slot, error) {
	page, err := c.client.History(ctx, c.name, client.HistoryOptions{Limit: 1})
	switch {
	case err != nil:
		return 0, err
	case len(page.Outcomes) > 0:
		return page.Outcomes[0].Slot, nil
	case page.More:
		return page.Slot, nil
	}
	return 0, nil
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// reach is for the follower.
func (u *catchUp) reach(slot client.Slot) {
	u.reached.Store(max(u.reached.Load(), uint64(slot)))
	signal(u.moved)
}

// then calls do, which must not block, after a round that begins later than this call.
func (u *catchUp) then(do func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.waiting = append(u.waiting, do)
	signal(u.asked)
}

func (u *catchUp) await(ctx context.Context) {
	done := make(chan struct{})
	u.then(func() { close(done) })
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// run makes rounds until the context ends.
func (u *catchUp) run(ctx context.Context) (err error) {
	defer catchReadFailure(&err)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-u.asked:
		}
		u.mu.Lock()
		waiting := u.waiting
		u.waiting = nil
		u.mu.Unlock()
		if len(waiting) > 0 {
			u.round(ctx)
		}
		for _, do := range waiting {
			do()
		}
	}
}

func (u *catchUp) round(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxCatchUp)
	defer cancel()
	goal, err := u.lastOutcome(ctx)
	for err == nil && u.reached.Load() < uint64(goal) {
		select {
		case <-u.moved:
		case <-ctx.Done():
			return
		}
	}
}
