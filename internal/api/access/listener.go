package access

import (
	"net"
	"sync"

	"harborline.example/harborline/internal/socket"
)

// unsentBytes is what the kernel may hold beside the bytes on their way. With its megabytes, a slow reader would seem stalled.
const unsentBytes = 128 << 10

// Listen returns a listener that closes at once the connections for which there is no room.
func (g *Guard) Listen(inner net.Listener) net.Listener { return &listener{inner, g} }

type listener struct {
	net.Listener
	guard *Guard
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if a := l.guard.connect(conn.RemoteAddr().String()); a != nil {
			socket.LimitUnsent(conn, unsentBytes)
			return &countedConn{socket.Quiet(conn), sync.OnceFunc(func() { l.guard.disconnect(a) })}, nil
		}
		conn.Close()
	}
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c *countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// CloseWrite lets an HTTP server get its last reply out before a request that it did not read resets the connection.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}
