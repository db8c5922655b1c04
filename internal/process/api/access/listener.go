package access

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/socket"
	"harborline.example/harborline/internal/protocol/refusal"
)

const (
	// unsentBytes is what the kernel may hold beside the bytes on their way. With its megabytes, a slow reader would seem stalled.
	unsentBytes = 128 << 10
	// turnedAwayFor is how long a connection without a place has to be told so.
	turnedAwayFor = 3 * time.Second
)

// Room is how many connections a gateway can hold.
type Room struct {
	Connections int
	Bound       string // what sets that number, such as "its memory"
	// TurnedAway is how many more may be open for a moment, to be told that there is no room. Past it the oldest is closed.
	TurnedAway int
}

// Listen returns a listener that counts its connections. Those without a place are short-lived, and Refusal tells them apart.
func (g *Guard) Listen(inner net.Listener) net.Listener { return &listener{Listener: inner, guard: g} }

type listener struct {
	net.Listener
	guard *Guard

	mu         sync.Mutex
	turnedAway list.List // of *countedConn, oldest first
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	a, no := l.guard.connect(conn.RemoteAddr().String())
	if no != nil {
		return l.turnAway(conn, no), nil
	}
	socket.LimitUnsent(conn, unsentBytes)
	return &countedConn{
		Conn: socket.Quiet(conn), closed: sync.OnceFunc(func() { l.guard.disconnect(a) }),
		ofProxy: l.guard.trusts(ipOf(conn.RemoteAddr().String())), guard: l.guard, address: a,
	}, nil
}

func (l *listener) turnAway(conn net.Conn, no *refusal.Error) net.Conn {
	c := &countedConn{Conn: conn, refusal: no}
	l.mu.Lock()
	place, oldest := l.turnedAway.PushBack(c), l.turnedAway.Front()
	for passed := 1; passed < l.turnedAway.Len()/2 && oldest.Value.(*countedConn).served.Load(); passed++ {
		oldest = oldest.Next()
	}
	c.closed = func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.turnedAway.Remove(place)
	}
	over := l.turnedAway.Len() > l.guard.Room().TurnedAway
	l.mu.Unlock()
	if over {
		oldest.Value.(*countedConn).Close()
	}
	time.AfterFunc(turnedAwayFor, func() { c.Close() })
	return c
}

type countedConn struct {
	net.Conn
	closed  func()
	refusal *refusal.Error // if it has no place
	served  atomic.Bool    // all the same
	ofProxy bool
	guard   *Guard
	address *address
	onClose atomic.Pointer[func()]
	delay   readDelay
}

func (c *countedConn) Read(p []byte) (int, error) {
	c.delay.wait()
	return c.Conn.Read(p)
}

// NetConn is for socket.RawOf.
func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Close() error {
	if tell := c.onClose.Load(); tell != nil {
		(*tell)()
	}
	defer c.closed() // its descriptor is free by then
	return c.Conn.Close()
}

// CloseWrite lets an HTTP server get its last reply out before a request that it did not read resets the connection.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// OnClose has a connection from Listen call tell each time that it is closed, which the guard does beneath any wrapper.
func OnClose(conn net.Conn, tell func()) { beneath(conn).(*countedConn).onClose.Store(&tell) }

// beneath takes off what wraps a connection from Listen, such as TLS.
func beneath(conn net.Conn) net.Conn {
	switch c := conn.(type) {
	case *countedConn:
	case interface{ NetConn() net.Conn }:
		return beneath(c.NetConn())
	}
	return conn
}

type refusalKey struct{}

// ConnContext is that of an http.Server whose connections come from Listen.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	conn = beneath(conn)
	ctx = context.WithValue(ctx, connKey{}, conn)
	switch c, ok := conn.(*countedConn); {
	case ok && c.refusal != nil:
		return context.WithValue(ctx, refusalKey{}, c)
	case ok && !c.ofProxy:
		return context.WithValue(ctx, delayKey{}, &c.delay)
	}
	return ctx
}

// Refusal says why a request's connection has no place, or is nil if it has one.
func Refusal(ctx context.Context) *refusal.Error {
	if c, turnedAway := ctx.Value(refusalKey{}).(*countedConn); turnedAway {
		return c.refusal
	}
	return nil
}

// ServeAnyway keeps the clients that a full gateway turns away from displacing a request that has a Refusal.
func ServeAnyway(ctx context.Context) { ctx.Value(refusalKey{}).(*countedConn).served.Store(true) }
