package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/api/frame"
)

const (
	// windowBytes is the most that http.HTTP2Config allows. One connection can send 50 MB/s over a round trip of 80 ms.
	windowBytes = 4<<20 - 1
	// frameBytes is the least, since each connection keeps a buffer for its largest.
	frameBytes = 16 << 10
)

func http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: 1024, MaxReadFrameSize: frameBytes,
		MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes,
		SendPingTimeout: 15 * time.Second, PingTimeout: frame.MaxStall, WriteByteTimeout: frame.MaxStall,
	}
}

// backlogListener is for connections without TLS.
type backlogListener struct{ net.Listener }

func (l backlogListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return limitBacklog(conn), nil
}

// handover gives the plain server the connections that have agreed on HTTP/2 over TLS. A backlogConn must see their frames, and an
// http.Server lets nothing come between its TLS and its HTTP/2.
type handover struct {
	conns  chan net.Conn
	closed chan struct{}
	close  func()
}

func newHandover() *handover {
	closed := make(chan struct{})
	return &handover{make(chan net.Conn), closed, sync.OnceFunc(func() { close(closed) })}
}

// pass waits for the connection's end, since the secure server closes it afterwards.
func (h *handover) pass(_ *http.Server, conn *tls.Conn, _ http.Handler) {
	ended := make(chan struct{})
	select {
	case h.conns <- handedConn{limitBacklog(conn), sync.OnceFunc(func() { close(ended) })}:
		<-ended
	case <-h.closed:
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error { h.close(); return nil }

func (*handover) Addr() net.Addr { return new(net.TCPAddr) }

type handedConn struct {
	*backlogConn
	ended func()
}

func (c handedConn) Close() error {
	defer c.ended()
	return c.backlogConn.Close()
}
