package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// While a process is frozen or its machine sleeps, a NAT may forget its connections without a word. All calls to an observer only read,
// so a connection that is silent after such a gap is closed, and its calls are made again.

// thawCheckEvery is how often a connection looks for a gap. An observer says something on a feed as often.
const thawCheckEvery = time.Second

// thaws makes an Observer's connections, and counts those that it has closed.
type thaws struct {
	endpoint *endpoint
	closed   atomic.Int64
}

type thawingConn struct {
	net.Conn
	// turns is odd during a read. A program that is slow to take a feed's messages has none open.
	turns atomic.Int64
	ended atomic.Bool
}

func (t *thaws) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := t.endpoint.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &thawingConn{Conn: conn}
	wall, doubted, turns, silence := t.endpoint.options.clocks().wall, false, int64(0), time.Duration(0)
	var check func()
	check = func() {
		now, turn := t.endpoint.options.clocks().wall, c.turns.Load()
		// The doubt lasts, since bytes may have waited in the socket since before the gap.
		doubted, wall = doubted || now.Sub(wall).Abs() > thawCheckEvery+reconnectAfter, now
		if silence += thawCheckEvery; !doubted || turn != turns || turn%2 == 0 {
			turns, silence = turn, 0
		}
		if c.ended.Load() {
			return
		} else if silence < reconnectAfter {
			time.AfterFunc(thawCheckEvery, check)
			return
		}
		t.closed.Add(1)
		c.Close()
	}
	time.AfterFunc(thawCheckEvery, check)
	return c, nil
}

func (c *thawingConn) Read(p []byte) (int, error) {
	c.turns.Add(1)
	defer c.turns.Add(1)
	return c.Conn.Read(p)
}

func (c *thawingConn) Close() error {
	c.ended.Store(true)
	return c.Conn.Close()
}
