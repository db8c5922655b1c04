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
	// chunkBytes is how much of a transfer counts as progress. So a thin link is not taken for a stalled one.
	chunkBytes = 128 << 10
)

// bufferedConn lets a message take one system call each way. The library's own buffers are fixed at 4 KiB.
type bufferedConn struct {
	net.Conn
	in       *bufio.Reader
	received atomic.Uint64
	stall    time.Duration // zero for no deadlines

	mu  sync.Mutex
	out *[]byte // set while writes are gathered
}

func newBufferedConn(conn net.Conn) *bufferedConn {
	return &bufferedConn{Conn: conn, in: bufio.NewReaderSize(conn, firstStep)}
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	c.received.Add(uint64(n))
	return n, err
}

// expectBytes sets the deadline for reading a chunk, or clears it.
func (c *bufferedConn) expectBytes(soon bool) {
	if c.stall == 0 {
		return
	}
	var deadline time.Time
	if soon {
		deadline = time.Now().Add(c.stall)
	}
	_ = c.SetReadDeadline(deadline) // a broken connection fails the read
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
	for chunk := range slices.Chunk(p, chunkBytes) {
		if c.stall > 0 {
			_ = c.SetWriteDeadline(time.Now().Add(c.stall)) // a broken connection fails the write
		}
		if _, err := c.Conn.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
