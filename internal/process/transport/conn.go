package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"harborline.example/harborline/internal/base/socket"
	"harborline.example/harborline/internal/base/system"
)

// recordBytes is the most that one TLS record holds. Smaller frames are joined, so that they share records.
const recordBytes = 16 << 10

// conn is a connection to a proven peer, and the net.Conn under its own TLS.
//
// During the handshake it passes calls on to Go's socket. Once the loop has adopted it, TLS reads from and writes to
// memory, and the loop makes the system calls: one for all the records of a turn, where TLS would make one for each.
type conn struct {
	net.Conn
	tls      *tls.Conn
	stranger io.Reader // stands in for the socket during the handshake of an accepted connection
	listed   listing
	greeting time.Duration // about a round trip
	newer    bool          // the peer runs the next release
	zone     string        // that the peer has named
	extra    bool          // it only carries pieces for a striped link
	release  func() bool   // stops the Transport's end from closing Go's socket

	link    *link    // nil until the loop has adopted it
	scratch *scratch // of whoever may write
	fd      int
	closed  bool
	checked time.Time
	packets uint32 // as of the last inspection
	resent  uint32 // of those

	readable, ending bool // as its events have said; ending stays set
	postponed        bool // it is among the reader's
	interrupted      bool // what was last read from the socket has not all been delivered

	unread  []byte // from the socket, and not yet taken by TLS
	arrival arrival
	inTLS   int // no less than the content that TLS has yet to give out
	frames  frameReader
	backlog []byte // records for which the socket has had no room
	sent    uint64
}

// scratch is the memory in which one goroutine prepares its writes.
type scratch struct {
	joined  []byte // one link's small frames, on their way into TLS
	records []byte // what TLS has made of one link's frames
}

// Read gives TLS what has come. Running dry looks like a passed deadline, after which crypto/tls can read on.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.read(p)
	c.inTLS += c.arrival.take(p[:n])
	return n, err
}

func (c *conn) read(p []byte) (int, error) {
	if c.stranger != nil {
		return c.stranger.Read(p)
	}
	if c.link == nil {
		return c.Conn.Read(p)
	}
	if len(c.unread) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// content is what a connection's records hold. It knows when TLS has nothing, and so spares a third of the calls of that.
type content conn

func (c *content) Read(p []byte) (int, error) {
	if c.inTLS == 0 && len(c.unread) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n, err := c.tls.Read(p)
	if c.inTLS -= n; n == 0 { // it has run dry, so the rest was padding or TLS's own
		c.inTLS = 0
	}
	return n, err
}

// Write takes TLS's records.
func (c *conn) Write(p []byte) (int, error) {
	if c.link == nil {
		return c.Conn.Write(p)
	}
	c.scratch.records = append(c.scratch.records, p...)
	return len(p), nil
}

// write encrypts frames, and sends them as far as the socket takes them.
func (c *conn) write(frames []outgoing) (err error) {
	t, s := c.link.transport, c.scratch
	encrypt := func(data []byte) {
		if len(data) > 0 && err == nil {
			_, err = c.tls.Write(data)
		}
	}
	joined := s.joined[:0]
	for _, f := range frames {
		switch frame := f.frame; {
		case !t.fits(len(c.backlog)+len(s.records)+len(joined), frame):
		case len(frames) > 1 && len(frame) < recordBytes:
			joined = append(joined, frame...)
		default:
			encrypt(joined)
			encrypt(frame)
			joined = joined[:0]
		}
	}
	encrypt(joined)
	s.joined = reusable(joined)
	return errors.Join(err, c.sendRecords())
}

// sendRecords sends what TLS has written, behind the backlog.
func (c *conn) sendRecords() (err error) {
	rest := c.scratch.records
	c.sent += uint64(len(rest))
	if len(c.backlog) == 0 {
		rest, err = c.send(rest)
	}
	c.backlog = append(c.backlog, rest...)
	c.scratch.records = reusable(c.scratch.records)
	// Messages never fill this much. But TLS answers each request for a new key, also of a peer that reads nothing.
	if len(c.backlog) > 2*maxQueuedBytes {
		return errors.New("the peer does not read the answers to its requests")
	}
	return err
}

// close ends the socket, and what waited for it.
func (c *conn) close() {
	c.link.transport.droppedBytes.Add(float64(len(c.backlog)))
	c.backlog = nil
	_ = system.Close(c.fd) // the descriptor is gone whatever it returns
}

// sendBacklog is called when the socket may have room.
func (c *conn) sendBacklog() (err error) {
	c.backlog, err = c.send(c.backlog)
	return err
}

// send returns what the socket has no room for. The poller then tells when it has.
func (c *conn) send(data []byte) ([]byte, error) {
	for len(data) > 0 {
		n, err := socket.Write(c.fd, data)
		if errors.Is(err, syscall.EAGAIN) {
			return data, nil
		} else if err != nil {
			return data, err
		}
		data = data[n:]
	}
	return nil, nil
}
