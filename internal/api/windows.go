package api

import (
	"net"
	"net/http"
	"sync"
	"time"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/api/frame"
)

// An http.Server gives all its connections the same window. So those that may have a large one go to a second server.
const (
	// wideWindow is the most that http.HTTP2Config allows. One connection can send 50 MB/s over a round trip of 80 ms.
	wideWindow, wideFrame = 4<<20 - 1, 1 << 20
	// These are the least.
	narrowWindow, narrowFrame = 64 << 10, 16 << 10
)

func http2With(windowBytes, frameBytes int) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: 1024, MaxReadFrameSize: frameBytes,
		MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes,
		SendPingTimeout: 15 * time.Second, PingTimeout: frame.MaxStall, WriteByteTimeout: frame.MaxStall,
	}
}

// wideListener gives the connections that a narrowListener passes on. Closing either closes both.
type wideListener struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
	close  func() error
}

type narrowListener struct{ wideListener }

// byWindow splits a listener of package access.
func byWindow(all net.Listener) (wide, narrow net.Listener) {
	closed := make(chan struct{})
	l := wideListener{all, make(chan net.Conn), closed, sync.OnceValue(func() error { close(closed); return all.Close() })}
	return &l, &narrowListener{l}
}

func (l *wideListener) Close() error { return l.close() }

func (l *wideListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *narrowListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !access.Wide(conn) {
			return conn, err
		}
		select {
		case l.conns <- conn:
		case <-l.closed:
			conn.Close()
		}
	}
}
