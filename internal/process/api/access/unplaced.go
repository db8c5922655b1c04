package access

import (
	"container/list"
	"context"
	"net"
	"sync"
)

// MaxUnplaced bounds the unsent replies to requests that have no place, such as refusals. Each keeps about 18 KiB.
const MaxUnplaced = 8192

type connKey struct{}

// unplaced has the connection of each such reply, oldest first.
type unplaced struct {
	mu    sync.Mutex
	conns list.List
}

// Unplaced counts the reply to a request without a place, until sent is called. Past MaxUnplaced, the connection of the oldest is
// closed. So a client that leaves its replies unread loses its own connections, and one that reads them hears why it is refused.
func (g *Guard) Unplaced(ctx context.Context) (sent func()) {
	u := &g.unplaced
	var oldest net.Conn
	u.mu.Lock()
	own := u.conns.PushBack(ctx.Value(connKey{}))
	if u.conns.Len() > MaxUnplaced {
		oldest, _ = u.conns.Remove(u.conns.Front()).(net.Conn)
	}
	u.mu.Unlock()
	if oldest != nil {
		g.limited.WithLabelValues("unread refusals").Inc()
		oldest.Close()
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.conns.Remove(own)
	}
}
