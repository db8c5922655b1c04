package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/socket"
	"harborline.example/harborline/internal/base/system"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/transport/stripe"
	"harborline.example/harborline/internal/protocol/wire"
)

// readBytes is the most that one turn reads from one connection, so that none keeps the others waiting.
const readBytes = 1 << 20

// event says that something has changed on a connection's socket. It is not repeated if the socket is left as it is.
type event struct {
	fd int
	// readable promises nothing. If ending is set too, only a read that finds nothing shows that nothing is left.
	readable, ending bool
}

// reader finds the connections that have something for the loop.
//
// Lazy connections wake the loop only if they have been silent for the role's node.LazyDelay. While they are busy they
// are read at each Poll, and the loop is asked for one that long after the last that found something. So a burst from
// many peers costs a few wakeups, a lone message is not delayed, and a node that wakes anyway pays nothing.
type reader struct {
	poller *poller
	conns  byDescriptor
	buffer []byte
	events []event
	unread []event // of connections that filled the buffer
	// postponed connections may have more, which has to wait for their link's next share or their peer's account.
	postponed []*conn
	polled    time.Time
	recordDue time.Time // no arriving record is due earlier

	lazyDelay time.Duration
	lookBy    time.Time // zero while lazy connections can wake the loop
}

// byDescriptor is no map, since a node wakes with cold caches, and a map's look-up misses them three times in a row.
type byDescriptor []*conn

func (all *byDescriptor) put(fd int, c *conn) {
	*all = append(*all, make([]*conn, max(fd+1-len(*all), 0))...)
	(*all)[fd] = c
}

func newReader(role wire.Role) (reader, error) {
	p, err := newPoller()
	return reader{
		poller: p, buffer: make([]byte, readBytes), lazyDelay: node.LazyDelay(role),
	}, err
}

// add takes a connection's socket away from Go's poller, which would wake the process for all that arrives.
func (r *reader) add(l *link, c *conn) error {
	defer c.Close()
	c.release()
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { c.fd, err = system.Dup(fd) })
	if err = errors.Join(closed, err); err != nil {
		return err
	}
	tune(c.fd)
	if err := r.poller.add(c.fd, l.class == Lazy || l.AlwaysLazy); err != nil {
		return errors.Join(err, system.Close(c.fd))
	}
	c.link, c.scratch = l, &l.transport.scratch
	if !c.extra {
		c.frames.limit = uint(l.maxMessageBytes())
	}
	r.conns.put(c.fd, c)
	return nil
}

func (r *reader) remove(c *conn) {
	r.poller.remove(c.fd)
	r.conns.put(c.fd, nil)
	c.closed = true
	if !c.lent() {
		c.close()
	}
}

// Poll hands the loop the messages that have come, those of lazy connections first.
func (t *Transport) Poll(now time.Time) {
	r := &t.reader
	r.polled = now
	prompt, lazyWoke := r.poller.prompt(r.unread)
	events := r.resume(r.events[:0])
	resumed := len(events)
	if lazyWoke || !r.lookBy.IsZero() {
		events = r.poller.lazy(events)
		if lazyWoke || len(events) > resumed {
			r.lookBy = now.Add(r.lazyDelay)
		} else if !now.Before(r.lookBy) {
			r.lookBy = time.Time{}
			r.poller.wakeForLazy()
		}
	}
	r.events, r.unread = append(events, prompt...), prompt[:0]
	for _, e := range r.events {
		switch c := r.conns[e.fd]; {
		case c == nil:
		case c.lent():
			t.handover.missed = append(t.handover.missed, e)
		case c.sendBacklog() != nil:
			c.link.drop(c)
		case e.readable:
			c.readable, c.ending = true, c.ending || e.ending
		}
	}
	// A busy connection has two events: a new one, and that of what it left unread. It is still read once.
	for _, e := range r.events {
		if c := r.conns[e.fd]; c != nil && c.readable {
			c.readable = false
			t.read(c)
		}
	}
	t.dropStalled(now)
}

// PollBy is when Poll and Flush must be called even without a Wake, or zero.
func (t *Transport) PollBy(now time.Time) time.Time {
	if len(t.reader.unread) > 0 {
		return now
	}
	by := timing.Earliest(t.reader.lookBy, t.reader.recordDue, t.dealAt, t.opening.nextWave)
	for _, c := range t.reader.postponed {
		by = timing.Earliest(by, now.Add(c.link.account.wait(now)))
	}
	return by
}

func (r *reader) postpone(c *conn) {
	if !c.postponed {
		c.postponed, r.postponed = true, append(r.postponed, c)
	}
}

// resume appends an event for each postponed connection that may be read again.
func (r *reader) resume(events []event) []event {
	r.postponed = slices.DeleteFunc(r.postponed, func(c *conn) bool {
		if c.postponed = !c.closed && c.link.account.wait(r.polled) > 0; !c.postponed && !c.closed {
			events = append(events, event{fd: c.fd, readable: true})
		}
		return !c.postponed
	})
	return events
}

func (t *Transport) read(c *conn) {
	if c.closed {
		return
	}
	r := &t.reader
	var err error
	wasInterrupted := c.interrupted
	if !wasInterrupted {
		err = r.fill(c)
	}
	// TLS may have written an answer of its own.
	err = errors.Join(err, t.deliver(c), c.sendRecords())
	r.awaitRecord(c)
	if c.interrupted && !wasInterrupted {
		c.unread = bytes.Clone(c.unread) // the buffer serves the next connection
	}
	if c.interrupted || wasInterrupted { // the socket's events have been passed over meanwhile
		r.postpone(c)
	}
	if errors.Is(err, codec.ErrMalformed) {
		t.Log.Warn("a peer sent a malformed message", "peer", t.nameOf(c.link.peer), "error", err)
	}
	if err != nil {
		c.link.drop(c)
	}
}

// fill reads a connection's socket once.
func (r *reader) fill(c *conn) error {
	n, err := socket.Read(c.fd, r.buffer)
	if n == len(r.buffer) || (n > 0 && c.ending) {
		r.unread = append(r.unread, event{fd: c.fd, readable: true})
	}
	c.unread = r.buffer[:n]
	if errors.Is(err, syscall.EAGAIN) {
		return nil
	} else if n == 0 && err == nil {
		return io.EOF
	}
	return err
}

// deliver returns nil once TLS has run dry, or the connection is interrupted.
func (t *Transport) deliver(c *conn) error {
	l, polled := c.link, t.reader.polled
	l.resume(polled)
	for {
		if c.interrupted = l.share.spent() || l.account.wait(polled) > 0; c.interrupted {
			if l.chargeOverrun(); !c.postponed && l.account.wait(polled) > 0 {
				t.heldBack.Inc()
			}
			return nil
		}
		if !c.listed.stands() {
			l.due = nil
			return wire.ErrRetired
		}
		var frame []byte
		var err error
		if len(l.due) > 0 {
			frame, l.due[0], l.due = l.due[0], nil, l.due[1:]
			err = t.receive(c, frame)
		} else if frame, err = c.frames.next((*content)(c)); errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		} else if err == nil && len(frame) > 0 && frame[0] == stripe.Kind {
			l.due, err = l.pieces.Take(frame, time.Now())
		} else if err == nil {
			err = t.receive(c, frame)
		}
		if err != nil {
			return err
		}
	}
}
