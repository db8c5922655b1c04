package transport

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/steps"
)

// What a write costs for each link and each byte. A turn's writes are worth another goroutine from leastHandover on.
const (
	linkCost, byteCost = 15 * time.Microsecond, time.Nanosecond
	leastHandover      = 400 * time.Microsecond
)

// A process with maxWriters processors gives each writerCost of the writes a thread, since the last peer waits for all before it.
const maxWriters, writerCost = 4, leastHandover / 2

// handover is one turn's writes, made by another goroutine so that a loop with a queue can go on. Encrypting and
// sending are a quarter of a busy gateway's turns.
//
// Its connections are lent: until it ends the loop does not read, write or close them. Their frames and events wait.
type handover struct {
	writes  []handedWrite // empty unless it is under way
	frames  frameStore
	scratch [maxWriters]scratch
	writers int
	missed  []event
	running sync.WaitGroup
}

type handedWrite struct {
	conn   *conn
	frames []outgoing
	failed bool
}

func (h *handover) underWay() bool { return len(h.writes) > 0 }

// lend takes the frames of the links that need only a plain write, if they are enough work. A link may be dirty twice.
func (t *Transport) lend(now time.Time, moreToDo bool) {
	var cost time.Duration
	for _, l := range t.dirty {
		cost += linkCost
		for _, f := range l.unwritten {
			cost += time.Duration(len(f.frame)) * byteCost
		}
	}
	if cost < leastHandover {
		return
	}
	h, procs := &t.handover, runtime.GOMAXPROCS(0)
	if h.writers = 1; procs >= maxWriters {
		h.writers = min(int(cost/writerCost), maxWriters, len(t.dirty))
	}
	if procs == 1 || (h.writers == 1 && !moreToDo) {
		return
	}
	t.dirty = slices.DeleteFunc(t.dirty, func(l *link) bool {
		c := l.newest
		if c == nil || c.lent() || !l.check(c, now) || l.far || l.striping != nil || c.sent > keyBytes {
			return false
		}
		next := len(h.writes)
		h.writes = slices.Grow(h.writes, 1)[:next+1]
		w := &h.writes[next]
		w.frames, l.unwritten = l.unwritten, w.frames[:0]
		w.conn, c.scratch = c, &h.scratch[next%h.writers]
		return true
	})
}

func (h *handover) write() {
	defer steps.Since(steps.Sending, time.Now())
	parallel.For(h.writers, func(first int) {
		for i := first; i < len(h.writes); i += h.writers {
			w := &h.writes[i]
			w.failed = w.conn.write(w.frames) != nil
		}
	})
}

// handOver starts the writes that lend has taken. No other frame of the turn may be left.
func (t *Transport) handOver() {
	h := &t.handover
	h.frames, t.frames = t.frames, h.frames
	h.running.Add(1)
	go func() {
		h.write()
		h.running.Done()
		t.loop.Post(func() {
			t.takeBack()
			t.Poll(time.Now())
		})
	}()
}

// takeBack ends a handover, and catches up on what has befallen its connections meanwhile.
func (t *Transport) takeBack() {
	h := &t.handover
	h.running.Wait()
	for i := range h.writes {
		w := &h.writes[i]
		c := w.conn
		c.scratch = &t.scratch
		if c.closed {
			c.close()
		} else if w.failed {
			c.link.drop(c)
		}
		clear(w.frames)
		w.conn = nil
	}
	h.writes = h.writes[:0]
	h.frames.reset()
	t.reader.unread = append(t.reader.unread, h.missed...)
	h.missed = h.missed[:0]
}

// lent reports whether a handover has the connection.
func (c *conn) lent() bool { return c.scratch != &c.link.transport.scratch }
