package frame

import (
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// smallRead is the least that is asked of the system, so that a short message takes one call.
const smallRead = 1 << 10

// reader buffers the reads that are shorter than smallRead, and holds a message to its deadline.
type reader struct {
	conn   net.Conn
	buffer *[smallRead]byte // nil while the socket is idle
	unread []byte
	due    time.Time // of the message that is being read; zero for none
}

func (r *reader) Read(p []byte) (n int, err error) {
	if len(r.unread) == 0 && len(p) >= smallRead {
		return r.take(p)
	} else if err = r.fill(); err != nil {
		return 0, err
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// fill waits until there is something unread. A connection repeats an error that comes with bytes.
func (r *reader) fill() (err error) {
	for n := len(r.unread); n == 0; r.unread = r.buffer[:n] {
		if r.buffer == nil {
			r.buffer = new([smallRead]byte)
		}
		if n, err = r.take(r.buffer[:]); n == 0 && err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) take(p []byte) (int, error) {
	if !r.due.IsZero() {
		_ = r.conn.SetReadDeadline(r.due) // a broken connection fails the read
	}
	n, err := r.conn.Read(p)
	if !r.due.IsZero() {
		r.due = Extend(r.due, n)
	}
	return n, err
}

// writeInTime holds a message to a deadline that Extend moves.
func writeInTime(conn net.Conn, message []byte) error {
	due := time.Now().Add(MaxStall)
	for chunk := range slices.Chunk(message, ChunkBytes) {
		_ = conn.SetWriteDeadline(due) // a broken connection fails the write
		if _, err := conn.Write(chunk); err != nil {
			return err
		}
		due = Extend(due, len(chunk))
	}
	return conn.SetWriteDeadline(time.Time{})
}

// mostHandshakeBytes bounds a gateway's answer to an upgrade, with its certificates.
const mostHandshakeBytes = 1 << 20

// countedConn counts the bytes that arrive, beneath any TLS.
type countedConn struct {
	net.Conn
	received atomic.Uint64
	upgraded bool
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.received.Add(uint64(n)) > mostHandshakeBytes && !c.upgraded {
		return 0, errors.New("the answer to the upgrade is too long")
	}
	return n, err
}
