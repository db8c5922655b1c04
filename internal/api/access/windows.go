package access

import (
	"context"
	"net"
	"sync"
)

// MaxWide connections may have a large window. The HTTP/2 server keeps all that a window lets in until a call reads it, where no
// lease counts it. No address may have more of them than stay free.
const MaxWide = 32

// widen returns nil if an address's new connection must have a small window, and otherwise the function that gives its place back.
func (g *Guard) widen(a *address) (narrow func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a.wide >= MaxWide-g.wide {
		return nil
	}
	a.wide, g.wide = a.wide+1, g.wide+1
	return sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		a.wide, g.wide = a.wide-1, g.wide-1
	})
}

// Wide reports whether a connection from Listen may have a large window.
func Wide(conn net.Conn) bool { return conn.(*countedConn).narrow != nil }

// NeedsNoWindow says that a request's connection speaks HTTP/1.
func NeedsNoWindow(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*countedConn); ok && c.narrow != nil {
		c.narrow()
	}
}
