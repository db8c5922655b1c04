package jsonrpc

import (
	"context"
	"sync"
	"time"
)

// Budget is room that callers share. One may hold three quarters. The last sixteenth is for those who hold at most a 1,024th.
type Budget struct {
	limit int

	mu   sync.Mutex
	used int
	held map[Caller]int
}

// NewBudget returns an unused one.
func NewBudget(limit int) *Budget { return &Budget{limit: limit, held: map[Caller]int{}} }

// Take reports whether the caller has got so much more.
func (b *Budget) Take(caller Caller, amount int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	held, used := b.held[caller]+amount, b.used+amount
	if used > b.limit || held > b.limit/4*3 || (held > b.limit/1024 && used > b.limit/16*15) {
		return false
	}
	b.held[caller], b.used = held, used
	return true
}

// Free gives back what a caller has taken.
func (b *Budget) Free(caller Caller, amount int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= amount
	if b.held[caller] -= amount; b.held[caller] == 0 {
		delete(b.held, caller)
	}
}

// await polls, since in a queue one caller who lacks room would stand before those who have some.
func (b *Budget) await(ctx context.Context, caller Caller, amount int) error {
	for !b.Take(caller, amount) {
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
