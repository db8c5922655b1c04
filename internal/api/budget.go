package api

import (
	"context"
	"runtime"
	"sync"
	"time"

	"harborline.example/harborline/internal/api/access"
)

const (
	// A budget has a third of the processors at most: up to watchCores for watchers, and callCores for heavy calls.
	budgetShare           = 1.0 / 3
	watchCores, callCores = 2, 1
	// budgetBurst is how far its users may run ahead of that.
	budgetBurst = 5 * time.Millisecond
	// Work that costs at most lightWork, such as the span of a watcher who keeps up, does not wait for its caller's other work.
	lightWork = time.Millisecond

	// What it costs to send a span, each byte of its data, and each byte if its outcomes are shown too.
	spanCost, sentByteCost, shownByteCost = 30 * time.Microsecond, 4 * time.Nanosecond, 200 * time.Nanosecond
	// What it costs to go through a byte of a request or of an application's JSON, and to decode an item of a request.
	jsonByteCost, itemCost = 20 * time.Nanosecond, time.Microsecond
)

// budget is the processor time for one kind of work that callers can cause in any amount, and that would otherwise delay
// the core's turns. Each caller has one place in its queue, so callers take turns however many calls they have.
type budget struct {
	cores float64

	mu   sync.Mutex
	next time.Time // when the work so far is paid for
}

func newBudget(mostCores float64) *budget {
	return &budget{cores: min(float64(runtime.NumCPU())*budgetShare, mostCores)}
}

// reserve charges for some work, and returns how long it has to wait.
func (b *budget) reserve(cost time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	wait := max(b.next.Sub(now), 0)
	b.next = now.Add(wait + time.Duration(float64(cost)/b.cores))
	return wait - budgetBurst
}

// busy reports whether work would have to wait.
func (b *budget) busy() bool { return b.reserve(0) > 0 }

func costOfSpan(bytes int, shown bool) time.Duration {
	cost := spanCost + time.Duration(bytes)*sentByteCost
	if shown {
		cost += time.Duration(bytes) * shownByteCost
	}
	return cost
}

// waitIfHeavy is wait for the work of a call that has no heartbeats. Light work is free, since quotas bound it.
func (b *budget) waitIfHeavy(ctx context.Context, cost time.Duration) error {
	if cost <= lightWork {
		return nil
	}
	return b.wait(ctx, callerOf(ctx), cost, noHeartbeat)
}

func noHeartbeat() error { return nil }

// wait returns once some work may be done. Meanwhile it calls heartbeat, whose error ends the wait.
func (b *budget) wait(ctx context.Context, caller *access.Caller, cost time.Duration, heartbeat func() error) error {
	if cost > lightWork {
		if _, err := receive(ctx, caller.Turn, heartbeat); err != nil {
			return err
		}
		defer func() { caller.Turn <- struct{}{} }()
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
