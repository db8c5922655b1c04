package transport

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/harborline/internal/transport/stripe"
	"harborline.example/harborline/internal/wire"
)

const (
	// A link is striped if its least round trip is at least farRoundTrip, and TCP has had to send something again in
	// the last lossMemory. On a shorter path one connection recovers within a slot.
	farRoundTrip = 10 * time.Millisecond
	lossMemory   = 2 * time.Minute

	// maxExtras bounds the connections that one end adds to a link. With Reno, at 80 ms, they carry about 5 MB a
	// second at 1% loss, and 20 at 0.1%. A bulk link has fewer, and so takes less of a path that is full.
	maxExtras     = 31
	maxBulkExtras = 7

	// mostQueueing is how far the round trip may exceed its least for connections to be added. Past it the path or a
	// machine is full, and handshakes would only add to its load. A delayed acknowledgement takes 40 ms.
	mostQueueing = 60 * time.Millisecond

	// staleAfter is how long a message may wait for room. By then its core has sent it again, or has no use for it.
	staleAfter     = time.Second
	bulkStaleAfter = 10 * time.Second
	// dealEvery is how often waiting messages look for room, since acknowledgements wake nobody.
	dealEvery = 4 * time.Millisecond

	// The largest messages that are sent twice. Shards and sections are most of all bytes, and quorums hide their delays.
	urgentBytes     = 64 << 10
	urgentPushBytes = 4 << 10
)

func isUrgent(class Class, m wire.Message, bytes int) bool {
	switch m.(type) {
	case *wire.Store: // a gateway takes those that a later one has passed in the queue for lost
		return false
	case *wire.Push:
		return bytes <= urgentPushBytes
	}
	return class != Bulk && bytes <= urgentBytes
}

// striping is the sending side of a link that is far and loses packets. It writes to the link's own connection and to
// extra ones, which it dials as it runs out of room, and which carry pieces in one direction only.
type striping struct {
	*stripe.Sender
	link   *link
	extras []*conn
	limit  int
	conns  []stripe.Conn // memory for deal

	ctx      context.Context // ends with stop
	cancel   context.CancelFunc
	dialling int
	growAt   time.Time
}

func newStriping(l *link) *striping {
	limit, patience := maxExtras, staleAfter
	if l.class == Bulk {
		limit, patience = maxBulkExtras, bulkStaleAfter
	}
	s := &striping{Sender: stripe.NewSender(rand.Uint32(), patience), link: l, limit: limit}
	s.ctx, s.cancel = context.WithCancel(l.transport.ctx)
	l.transport.striped.Inc()
	return s
}

func (s *striping) send(frames []outgoing, now time.Time) {
	t := s.link.transport
	t.droppedBytes.Add(float64(s.DropStale(now)))
	for _, f := range frames {
		if t.fits(s.Queued(), f.frame) {
			s.Add(f.frame[lengthBytes:], f.urgent, now)
		}
	}
	s.conns = append(s.conns[:0], s.link.newest)
	for _, c := range s.extras {
		s.conns = append(s.conns, c)
	}
	twice := s.Deal(s.conns)
	switch {
	case s.ctx.Err() != nil: // the link's own connection has failed
	case s.Queued() > 0:
		t.awaitRoom(s.link, now)
		s.grow(max(len(s.conns), 3), now)
	case !twice:
		s.grow(2, now)
	}
}

// grow dials more connections, unless some are on their way.
func (s *striping) grow(more int, now time.Time) {
	if s.dialling > 0 || now.Before(s.growAt) {
		return
	}
	l, t := s.link, s.link.transport
	s.growAt = now.Add(checkEvery)
	if l.inspect(l.newest, now).queueing > mostQueueing {
		return
	}
	s.dialling = min(more, s.limit-len(s.extras))
	for range s.dialling {
		go func() {
			c, err := t.dial(s.ctx, l.linkID, true)
			t.loop.Post(func() {
				s.dialling--
				if err != nil {
					t.Log.Debug("cannot add a connection to a link", "peer", t.Network.Name(l.peer), "error", err)
				} else if s.ctx.Err() != nil {
					c.abandon()
				} else if t.reader.add(l, c) == nil {
					s.extras = append(s.extras, c)
				}
			})
		}()
	}
}

func (s *striping) stop() {
	t := s.link.transport
	s.cancel()
	t.striped.Dec()
	t.droppedBytes.Add(float64(s.Queued()))
	for len(s.extras) > 0 {
		s.link.drop(s.extras[0])
	}
	s.link.striping = nil
}

// Room implements stripe.Conn.
func (c *conn) Room() (room, window int) {
	if c.closed {
		return 0, 0
	}
	state := c.link.inspect(c, time.Now())
	if c.extra && (state.vanished || c.sent > keyBytes || !c.listed.stands(c.link.peer)) {
		c.link.drop(c)
		return 0, 0
	}
	if len(c.backlog) > 0 {
		return 0, 0
	}
	const recordOverhead = 22 // of TLS 1.3
	return state.room - (1+state.room/recordBytes)*recordOverhead, state.window
}

// Put implements stripe.Conn.
func (c *conn) Put(frames []byte) { c.link.write(c, []outgoing{{frame: frames}}) }

// awaitRoom has a link flushed again soon.
func (t *Transport) awaitRoom(l *link, now time.Time) {
	if len(t.full) == 0 {
		t.dealAt = now.Add(dealEvery)
	}
	if !slices.Contains(t.full, l) {
		t.full = append(t.full, l)
	}
}

// adoptExtra takes a connection that the peer has added to the link. Past the limit the oldest is closed.
func (l *link) adoptExtra(c *conn) {
	if len(l.inbound) == maxExtras {
		l.drop(l.inbound[0])
	}
	if t := l.transport; t.reader.add(l, c) == nil {
		l.inbound = append(l.inbound, c)
		t.read(c, false) // TLS may have read past the greeting
	}
}
