package api

import (
	"encoding/binary"
	"net"
	"sync"

	"harborline.example/harborline/internal/process/api/access"
)

const (
	// smallBacklog is what any connection may have unread. The server reports nothing of a frame that is arriving, nor under 4 KiB.
	smallBacklog = 64 << 10

	// These are RFC 9113's.
	http2Preface                 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeadBytes, firstWindow  = 9, 1<<16 - 1
	dataFrame, windowUpdateFrame = 0, 8
)

// backlogConn bounds the bytes of requests that the HTTP/2 server has taken and no call has read. A window cannot be taken back, so
// each connection has a large one, and one without a place for its backlog is not read. HTTP/1 passes through.
type backlogConn struct {
	net.Conn

	mu      sync.Mutex
	shrunk  sync.Cond
	preface int // bytes of it so far, or -1 after any others
	in, out frameScanner
	// backlog is the data that has come, less what the server has returned to the connection's window.
	backlog int
	opening int    // of that window, which returns nothing, and has yet to be sent
	free    func() // while it has a place
	closed  bool
}

func limitBacklog(conn net.Conn) *backlogConn {
	c := &backlogConn{Conn: conn, opening: windowBytes - firstWindow}
	c.shrunk.L = &c.mu
	access.OnClose(conn, c.end)
	return c
}

func (c *backlogConn) Read(p []byte) (int, error) {
	c.awaitRoom()
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.preface < 0 {
		return n, err
	}
	part := min(n, len(http2Preface)-c.preface)
	if string(p[:part]) != http2Preface[c.preface:][:part] {
		c.preface = -1
		return n, err
	}
	data, _ := c.in.scan(p[part:n])
	c.preface, c.backlog = c.preface+part, c.backlog+data
	return n, err
}

func (c *backlogConn) awaitRoom() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.backlog > smallBacklog && c.free == nil && !c.closed {
		if c.free = access.AllowBacklog(c.Conn); c.free == nil {
			c.shrunk.Wait()
		}
	}
}

func (c *backlogConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.preface == len(http2Preface) {
		_, granted := c.out.scan(p)
		opened := min(granted, c.opening)
		c.opening -= opened
		c.shrink(granted - opened)
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

// shrink stops at zero, since the server returns twice what a call reads after its stream was reset.
func (c *backlogConn) shrink(bytes int) {
	if c.backlog = max(c.backlog-bytes, 0); c.backlog > smallBacklog {
		return
	}
	if c.shrunk.Signal(); c.free != nil {
		c.free()
		c.free = nil
	}
}

func (c *backlogConn) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.shrink(c.backlog)
}

// NetConn is for socket.RawOf, and for package access.
func (c *backlogConn) NetConn() net.Conn { return c.Conn }

// CloseWrite is for the HTTP/1 server.
func (c *backlogConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// frameScanner follows one direction of an HTTP/2 connection, in pieces of any size.
type frameScanner struct {
	start [frameHeadBytes + 4]byte // of the present frame
	seen  int                      // of its bytes
}

// scan returns how many of the next bytes are data, and how much they add to the connection's window.
func (s *frameScanner) scan(p []byte) (data, granted int) {
	for len(p) > 0 {
		copy(s.start[min(s.seen, len(s.start)):], p)
		head := min(len(p), max(frameHeadBytes-s.seen, 0))
		if s.seen, p = s.seen+head, p[head:]; s.seen < frameHeadBytes {
			break
		}
		size, kind := frameHeadBytes+int(binary.BigEndian.Uint32(s.start[:])>>8), s.start[3]
		payload := min(len(p), size-s.seen)
		if s.seen, p = s.seen+payload, p[payload:]; kind == dataFrame {
			data += payload
		}
		if s.seen < size {
			break
		}
		if s.seen = 0; kind == windowUpdateFrame && binary.BigEndian.Uint32(s.start[5:]) == 0 {
			granted += int(binary.BigEndian.Uint32(s.start[frameHeadBytes:]))
		}
	}
	return data, granted
}
