package api

import (
	"context"
	"runtime"
	"sync"
	"time"

	"harborline.example/harborline/internal/api/access"
)

const (
	// Watchers may use a third of the processors, and at most two.
	watchShare, mostWatchCores = 1.0 / 3, 2
	// watchBurst is how far they may run ahead of that.
	watchBurst = 5 * time.Millisecond
	// What it costs to send a span, each byte of its data, and each byte if its outcomes are shown too.
	spanCost, sentByteCost, shownByteCost = 30 * time.Microsecond, 4 * time.Nanosecond, 200 * time.Nanosecond
	// A span that costs at most lightSpan is that of a watcher who keeps up, and does not wait for its caller's others.
	lightSpan = time.Millisecond
)

// watchBudget is the processor time that all of a gateway's watchers share. Each caller has one place in its queue, so
// callers take turns however many watchers they have.
type watchBudget struct {
	cores float64

	mu   sync.Mutex
	next time.Time // when the spans so far are paid for
}

func newWatchBudget() *watchBudget {
	return &watchBudget{cores: min(float64(runtime.NumCPU())*watchShare, mostWatchCores)}
}

// reserve charges for a span, and returns how long it has to wait.
func (b *watchBudget) reserve(cost time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	wait := max(b.next.Sub(now), 0)
	b.next = now.Add(wait + time.Duration(float64(cost)/b.cores))
	return wait - watchBurst
}

// busy reports whether a span would have to wait.
func (b *watchBudget) busy() bool { return b.reserve(0) > 0 }

// wait returns once a span may be sent. Meanwhile it calls heartbeat, whose error ends the wait.
func (b *watchBudget) wait(ctx context.Context, caller *access.Caller, bytes int, shown bool, heartbeat func() error) error {
	cost := spanCost + time.Duration(bytes)*sentByteCost
	if shown {
		cost += time.Duration(bytes) * shownByteCost
	}
	if cost > lightSpan {
		if _, err := receive(ctx, caller.WatchTurn, heartbeat); err != nil {
			return err
		}
		defer func() { caller.WatchTurn <- struct{}{} }()
	}
	if delay := b.reserve(cost); delay > 0 {
		_, err := receive(ctx, time.After(delay), heartbeat)
		return err
	}
	return nil
}

// receive waits for a value, and calls heartbeat after each watchHeartbeat without one.
func receive[T any](ctx context.Context, from <-chan T, heartbeat func() error) (value T, err error) {
	for err == nil {
		select {
		case value = <-from:
			return value, nil
		case <-time.After(watchHeartbeat):
			err = heartbeat()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return value, err
}
