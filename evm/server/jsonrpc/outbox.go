package jsonrpc

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
)

// outbox has a socket's answers to Deferred calls. A block ends thousands of those at once, and they then share a goroutine and
// a few writes.
type outbox struct {
	mu      sync.Mutex
	queued  []func()
	writing bool
}

// later runs an answer's write on the socket's writer. It never blocks.
func (k *socket) later(write func()) {
	o := &k.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queued = append(o.queued, write); !o.writing {
		o.writing = true
		go k.drain()
	}
}

func (k *socket) drain() {
	for writes := k.outbox.take(); writes != nil; writes = k.outbox.take() {
		k.line.hold()
		for _, write := range writes {
			write()
		}
		if k.line.release() != nil {
			_ = k.conn.CloseNow()
		}
	}
}

func (o *outbox) take() (writes []func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	writes, o.queued, o.writing = o.queued, nil, o.queued != nil
	return writes
}

// line is a socket's connection for writing. It can hold messages back, which package websocket would write one by one.
type line struct {
	http.ResponseWriter
	conn net.Conn

	mu   sync.Mutex
	held *bufio.Writer // nil unless it holds
}

var holders = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

// Hijack implements http.Hijacker.
func (l *line) Hijack() (_ net.Conn, both *bufio.ReadWriter, err error) {
	if l.conn, both, err = http.NewResponseController(l.ResponseWriter).Hijack(); err == nil {
		both.Writer = bufio.NewWriter(frames{l})
	}
	return l.conn, both, err
}

// frames is the line as package websocket writes to it.
type frames struct{ *line }

func (f frames) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held != nil {
		return f.held.Write(p)
	}
	return timed{f.conn}.Write(p)
}

// timed gives each write transferTime.
type timed struct{ conn net.Conn }

// Write tries anew each second, since Linux wakes a writer only when much of its buffer is free.
func (t timed) Write(p []byte) (written int, _ error) {
	for end := time.Now().Add(transferTime); ; {
		_ = t.conn.SetWriteDeadline(time.Now().Add(time.Second)) // if that fails, so does the write
		n, err := t.conn.Write(p[written:])
		if written += n; !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Before(end) {
			return written, err
		}
	}
}

func (l *line) hold() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held = holders.Get().(*bufio.Writer)
	l.held.Reset(timed{l.conn})
}

func (l *line) release() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.held.Flush()
	l.held.Reset(nil)
	holders.Put(l.held)
	l.held = nil
	return err
}
