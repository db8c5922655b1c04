package access

import (
	"context"
	"sync/atomic"
	"time"
)

// To refuse a call takes CPU time, and a caller may ask again at once. So each refused call delays the next read of
// its connection, which makes the caller's retries wait in its own socket.
const delayPerRefusal, mostDelay = 5 * time.Millisecond, time.Second

// A delay also holds up a connection's calls that are within their quota. So a caller may be refused for its quota freeRefusals times a
// second, and freePerServed times for each request that is served, after a burst of freeBurst. Only more than that is a flood.
const freeRefusals, freePerServed, freeBurst = 1000, 4, 4096

// Excess counts a caller's requests that were served, and those that were refused for its quota. It returns how many of those are a flood's.
func (c *Caller) Excess(served, refused int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.refused == 0 && refused == 0 {
		return 0
	}
	now := time.Now()
	left := max(c.refused-freeRefusals*now.Sub(c.refusedAt).Seconds()-float64(freePerServed*served), 0)
	free := min(refused, int(freeBurst-left))
	c.refused, c.refusedAt = left+float64(free), now
	return refused - free
}

// readDelay is what a connection's next read must wait.
type readDelay struct{ owed atomic.Int64 }

func (d *readDelay) wait() { time.Sleep(min(time.Duration(d.owed.Swap(0)), mostDelay)) }

type delayKey struct{}

// SlowDown follows the refusal of a request. It spares a trusted proxy's connection, which callers share.
func SlowDown(ctx context.Context) {
	if d, _ := ctx.Value(delayKey{}).(*readDelay); d != nil {
		d.owed.Add(int64(delayPerRefusal))
	}
}
