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
	// smallBuffer is the size of the two that the library keeps for each of a gateway's sockets.
	smallBuffer = 512
	// mostPongBytes may wait behind a message that is being written. Past it, the next pong waits too, and so does the reader.
	mostPongBytes = 16 << 10
)

// bufferedConn lets a message take one system call each way, and holds no buffer while it is idle.
type bufferedConn struct {
	net.Conn
	in       *bufio.Reader // nil unless more than the start of a message has come
	received atomic.Uint64
	stall    time.Duration             // how long a message has before any more of it has come; zero for no deadlines
	due      atomic.Pointer[time.Time] // of the message that is being read, if one is

	mu      sync.Mutex
	out     *[]byte // gathers writes while one goroutine makes a message, or is writing
	writing bool
	idle    sync.Cond // says that out is nil again
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, firstStep) }}

func newBufferedConn(conn net.Conn) *bufferedConn {
	c := &bufferedConn{Conn: conn}
	c.idle.L = &c.mu
	return c
}

// read borrows a buffer after a read that has filled p, and gives it back once that is empty.
func (c *bufferedConn) read(p []byte) (n int, err error) {
	if c.in == nil {
		if n, err = c.Conn.Read(p); n == len(p) {
			c.in = readers.Get().(*bufio.Reader)
			c.in.Reset(c.Conn)
		}
		return n, err
	}
	if n, err = c.in.Read(p); c.in.Buffered() == 0 {
		c.in.Reset(nil)
		readers.Put(c.in)
		c.in = nil
	}
	return n, err
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	n, err := c.read(p)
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

// together gathers what write writes, and sends it in chunks. A pong that is written meanwhile follows it without waiting, since the
// library ends a socket whose pong takes five seconds.
func (c *bufferedConn) together(write func() error) error {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = (*buffer)[:0]
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.out != nil {
		c.idle.Wait()
	}
	c.out = buffer
	c.mu.Unlock()
	err := write()
	c.mu.Lock()
	for c.writing = true; err == nil && len(*c.out) > 0; c.mu.Lock() {
		gathered := *c.out
		c.out = new([]byte)
		c.mu.Unlock()
		err = c.writeChunks(gathered)
	}
	c.out, c.writing = nil, false
	c.idle.Broadcast()
	return err
}

func (c *bufferedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing && len(*c.out) > mostPongBytes {
		c.idle.Wait()
	}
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
