package transport

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/harborline/internal/process/transport/stripe"
	"harborline.example/harborline/internal/protocol/wire"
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
	// A striped link has at least leastExtras, and has more than maxIdleExtras only if it has lacked room. Until a packet
	// is lost they are dialled one at a time.
	leastExtras, maxIdleExtras = 2, 15
	// packetsPerConn is what a connection is counted on to carry in a round trip. A new one's window is 10, and at 1% loss
	// it averages 12.
	packetsPerConn = 8
	// usualConns take turns even with the lightest traffic, and twice as many more as it needs.
	usualConns  = 4
	reviewEvery = 200 * time.Millisecond
	// farCheckEvery stands in for checkEvery, so that a loss is noticed soon after the window has shrunk.
	farCheckEvery = 20 * time.Millisecond

	// mostQueueing is how far the round trip may exceed its least for connections to be added. Past it the path or a
	// machine is full, and handshakes would only add to its load. A delayed acknowledgement takes 40 ms.
	mostQueueing = 80 * time.Millisecond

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
	case *wire.Proposal: // however large, or else a backlog would fail every view in which it is proposed
		return true
	case *wire.Push:
		return bytes <= urgentPushBytes
	}
	return class != Bulk && bytes <= urgentBytes
}

// striping is the sending side of a far link. It keeps extra connections in proportion to the link's traffic, which
// carry pieces in one direction only. Until a packet is lost they take only what the link's own connection has no room
// for, as when load starts. Dialling them only then would take a second in which the link cannot carry its load.
type striping struct {
	link   *link
	sender *stripe.Sender
	lossy  bool // all messages are dealt
	extras []*conn
	conns  []stripe.Conn // memory for all

	// Since the last review: about how many packets striping needs, and whether any lacked room.
	reviewed time.Time
	packets  int
	cramped  bool
	needed   int // connections, as of that review

	ctx      context.Context // of the dialling; ends with stop
	cancel   context.CancelFunc
	dialling int
}

func newStriping(l *link, now time.Time) *striping {
	s := &striping{link: l, sender: stripe.NewSender(rand.Uint32()), reviewed: now}
	s.ctx, s.cancel = context.WithCancel(l.transport.ctx)
	if l.class == Prompt && l.StripedAtStart {
		s.dial(maxIdleExtras)
	}
	return s
}

func (s *striping) send(frames []outgoing, now time.Time) {
	l := s.link
	if !s.lossy && now.Before(l.stripedUntil) {
		s.lossy = true
		l.transport.striped.Inc()
		s.dial(leastExtras)
	}
	s.count(frames)
	if now.Sub(s.reviewed) >= reviewEvery {
		s.review(now)
	}
	if !s.lossy {
		s.spill(frames)
	} else {
		s.deal(frames, now)
	}
}

// ended reports whether the link need be striped no longer: its losses are long past, or it has turned out to be near. A near
// link seems far if all its round trips so far have met a busy machine, but a far one never seems near.
func (s *striping) ended(now time.Time) bool {
	return s.sender.Queued() == 0 && (!s.link.far || (s.lossy && !now.Before(s.link.stripedUntil)))
}

func (s *striping) count(frames []outgoing) {
	var urgent, rest int
	for _, f := range frames {
		if f.urgent {
			urgent += len(f.frame)
		} else {
			rest += len(f.frame)
		}
	}
	packets := func(bytes int) int { return (bytes + stripe.MaxPieceBytes - 1) / stripe.MaxPieceBytes }
	s.packets += 2*packets(urgent) + packets(rest)
}

// review dials the connections that the latest traffic calls for.
func (s *striping) review(now time.Time) {
	l := s.link
	wanted := int(float64(s.packets) * l.roundTrip.Seconds() / now.Sub(s.reviewed).Seconds() / packetsPerConn)
	s.needed = wanted
	switch {
	case !s.lossy:
		wanted = min(wanted, len(s.extras)+1, maxIdleExtras)
	case s.sender.Congested():
		wanted = leastExtras
	case s.cramped:
		wanted = max(wanted, len(s.extras)+2)
	default:
		wanted = max(min(wanted, maxIdleExtras), leastExtras)
	}
	s.reviewed, s.packets, s.cramped = now, 0, false
	s.dial(wanted)
}

// all returns the link's own connection, and then the extra ones.
func (s *striping) all() []stripe.Conn {
	s.conns = append(s.conns[:0], s.link.newest)
	for _, c := range s.extras {
		s.conns = append(s.conns, c)
	}
	return s.conns
}

// spill writes to the link's own connection, and spreads the large messages that its window has no room for. From idle,
// TCP needs five round trips to reach a gateway's rate at peak, and every batch of that time would wait.
func (s *striping) spill(frames []outgoing) {
	l, own := s.link, s.link.newest
	if l.class == Bulk || len(s.extras) == 0 {
		l.write(own, frames)
		return
	}
	for i := 0; i < len(frames) && !own.closed; i++ {
		if f := frames[i]; !f.urgent && len(f.frame) > stripe.MaxPieceBytes {
			own.put(frames[:i])
			frames, i = frames[i:], 0
			if room, _ := own.Room(); len(f.frame) > room && !own.closed {
				s.sender.Spread(f.frame[lengthBytes:], s.all())
				frames, i = frames[1:], -1
			}
		}
	}
	own.put(frames)
}

func (s *striping) deal(frames []outgoing, now time.Time) {
	t := s.link.transport
	t.droppedBytes.Add(float64(s.sender.DropStale(now)))
	for _, f := range frames {
		if t.fits(s.sender.Queued(), f.frame) {
			s.sender.Add(f.frame[lengthBytes:], f.urgent, now)
		}
	}
	twice := s.sender.Deal(s.all(), usualConns+2*s.needed)
	if s.sender.Queued() > 0 {
		t.awaitRoom(s.link, now)
	}
	s.cramped = s.cramped || !twice || s.sender.Queued() > 0
}

// dial brings the extra connections up to so many.
func (s *striping) dial(wanted int) {
	l, t := s.link, s.link.transport
	if wanted = min(wanted, maxExtras); l.class == Bulk {
		wanted = min(wanted, maxBulkExtras)
	}
	if l.queueing > mostQueueing {
		return
	}
	for ; len(s.extras)+s.dialling < wanted; s.dialling++ {
		go func() {
			c, err := t.dial(s.ctx, l.linkID, true)
			t.loop.Post(func() {
				s.dialling--
				if err != nil {
					t.Log.Debug("cannot add a connection to a link", "peer", t.nameOf(l.peer), "error", err)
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
	if s.lossy {
		t.striped.Dec()
		t.droppedBytes.Add(float64(s.sender.Queued()))
	}
	s.link.striping = nil
	for _, c := range s.extras {
		s.link.drop(c)
	}
}

// Room implements stripe.Conn.
func (c *conn) Room() (room, window int) {
	if c.closed {
		return 0, 0
	}
	state := c.link.inspect(c, time.Now())
	if c.extra && (state.vanished || c.sent > keyBytes || !c.listed.stands()) {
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
func (c *conn) Put(frames []byte) { c.put([]outgoing{{frame: frames}}) }

func (c *conn) put(frames []outgoing) {
	if len(frames) > 0 && !c.closed {
		c.link.write(c, frames)
	}
}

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
		t.read(c) // TLS may have read past the greeting
	}
}
