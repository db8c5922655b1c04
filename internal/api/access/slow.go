package access

import (
	"context"
	"sync/atomic"
	"time"
)

// To refuse a call takes CPU time, and a caller may ask again at once. So each refused call delays the next read of
// its connection, which makes the caller's retries wait in its own socket.
const delayPerRefusal, mostDelay = 5 * time.Millisecond, time.Second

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
