package api

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/api/access"
)

const (
	// A budget has a third of the processors at most: up to watchCores for watchers, callCores for heavy calls, newcomerCores
	// for new streams, and observerCores for observers.
	budgetShare                                         = 1.0 / 3
	watchCores, callCores, newcomerCores, observerCores = 2, 1, 1, 1
	// budgetBurst is how far its users may run ahead of that.
	budgetBurst = 5 * time.Millisecond
	// Work that costs at most lightWork, such as the span of a watcher who keeps up, does not wait for its caller's heavy work.
	lightWork = time.Millisecond

	// newcomerCost is that of a stream whose few watches resume.
	newcomerCost = 500 * time.Microsecond
	// What it costs to send a span, each byte of its data, and each byte if its outcomes are shown too.
	spanCost, sentByteCost, shownByteCost = 30 * time.Microsecond, 4 * time.Nanosecond, 200 * time.Nanosecond
	// What it costs to decode a byte of a span, and to find a filter's outcomes in it.
	searchedByteCost = 8 * time.Nanosecond
	// What it costs to go through a byte of a request or of an application's JSON, and to decode an item of a request.
	jsonByteCost, itemCost = 20 * time.Nanosecond, time.Microsecond
	signatureCost          = 60 * time.Microsecond
)

// budget is the processor time for one kind of work that callers can cause in any amount, and that would otherwise delay
// the core's turns. Each caller has one place in its queue, and a few for light work, so callers take turns however many calls
// or watches they have.
// Work is charged when it is let through, so a call that ends while it waits costs the others nothing.
type budget struct {
	cores float64

	mu    sync.Mutex
	next  time.Time   // when the work so far is paid for
	queue list.List   // of *work, oldest first
	timer *time.Timer // lets the first of those through
}

type work struct {
	cost time.Duration
	let  chan struct{} // closed when it may be done
}

func newBudget(mostCores float64) *budget {
	return &budget{cores: min(float64(runtime.NumCPU())*budgetShare, mostCores)}
}

func (b *budget) join(w *work) *list.Element {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.advance()
	return b.queue.PushBack(w)
}

// leave takes work out of the queue, if it is still there.
func (b *budget) leave(place *list.Element) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue.Remove(place)
}

// advance lets through the work whose time has come. It is called with mu held.
func (b *budget) advance() {
	for b.queue.Len() > 0 && b.timer == nil {
		ahead := max(time.Until(b.next), 0)
		if ahead > budgetBurst {
			b.timer = time.AfterFunc(ahead-budgetBurst, func() {
				b.mu.Lock()
				defer b.mu.Unlock()
				b.timer = nil
				b.advance()
			})
			return
		}
		w := b.queue.Remove(b.queue.Front()).(*work)
		b.next = time.Now().Add(ahead + time.Duration(float64(w.cost)/b.cores))
		close(w.let)
	}
}

// busy reports whether work would have to wait.
func (b *budget) busy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queue.Len() > 0 || time.Until(b.next) > budgetBurst
}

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
	} else {
		select {
		case caller.Light <- struct{}{}:
			defer func() { <-caller.Light }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w := &work{cost, make(chan struct{})}
	defer b.leave(b.join(w))
	_, err := receive(ctx, w.let, heartbeat)
	return err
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
