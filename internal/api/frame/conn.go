package frame

import (
	"bufio"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// firstStep is the room that is first made for a message, and the size of a connection's read buffer.
	firstStep = 32 << 10
	// largestStep is the most room that is made for a message before its bytes have come.
	largestStep = 128 << 10
)

// bufferedConn lets a message take one system call each way. The library's own buffers are fixed at 4 KiB.
type bufferedConn struct {
	net.Conn
	in       *bufio.Reader
	received atomic.Uint64
	stall    time.Duration             // how long a message has before any more of it has come; zero for no deadlines
	due      atomic.Pointer[time.Time] // of the message that is being read, if one is

	mu  sync.Mutex
	out *[]byte // set while writes are gathered
}

func newBufferedConn(conn net.Conn) *bufferedConn {
	return &bufferedConn{Conn: conn, in: bufio.NewReaderSize(conn, firstStep)}
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	if due := c.due.Load(); due != nil && !due.IsZero() {
		c.expectBy(Extend(*due, n))
	}
	c.received.Add(uint64(n))
	return n, err
}

// expectMessage starts the deadline for reading the rest of a message, or clears it.
func (c *bufferedConn) expectMessage(soon bool) {
	if c.stall > 0 && soon {
		c.expectBy(time.Now().Add(c.stall))
	} else if c.stall > 0 {
		c.expectBy(time.Time{})
	}
}

func (c *bufferedConn) expectBy(due time.Time) {
	c.due.Store(&due)
	_ = c.SetReadDeadline(due) // a broken connection fails the read
}

// together gathers what write writes, and sends it in chunks.
func (c *bufferedConn) together(write func() error) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = (*buffer)[:0]
	c.mu.Lock()
	c.out = buffer
	c.mu.Unlock()
	err := write()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out = nil; err != nil {
		return err
	}
	return c.writeChunks(*buffer)
}

func (c *bufferedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out != nil {
		*c.out = append(*c.out, p...)
	} else if err := c.writeChunks(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (c *bufferedConn) writeChunks(p []byte) error {
	due := time.Now().Add(MaxStall)
	for chunk := range slices.Chunk(p, ChunkBytes) {
		if c.stall > 0 {
			_ = c.SetWriteDeadline(due) // a broken connection fails the write
		}
		if _, err := c.Conn.Write(chunk); err != nil {
			return err
		}
		due = Extend(due, len(chunk))
	}
	return nil
}
