package transport

import (
	"context"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/transport/stripe"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxQueuedBytes bounds what waits for one link. Later messages are dropped. It is four seconds of a gateway's
	// shards at four times the peak load, and more than the largest frame.
	maxQueuedBytes = 48 << 20
	// maxWaitingInVain bounds it for a peer that could not be reached. That has room for the questions of a start, but not for data.
	maxWaitingInVain = 64 << 10
	// checkEvery is how often a connection that is being written to is checked for a peer that has vanished.
	checkEvery = 250 * time.Millisecond
	// keyBytes is how much a connection sends before it is replaced. AES-GCM is safe for about three times that under
	// one key (RFC 8446, 5.5), and crypto/tls never changes its keys.
	keyBytes = 128 << 30
)

// redial is the pause from the start of a failed attempt to connect to the start of the next.
var redial = timing.Backoff{Least: 100 * time.Millisecond, Most: 500 * time.Millisecond}

type linkID struct {
	peer  peerID
	class Class
}

// link is the way to one peer, for one class of messages.
//
// Both ends may dial at once, so it can have a connection from each. It reads both, and writes to the newer. A
// connection ends only its predecessor from the same end, since otherwise each end could close a different one.
type link struct {
	linkID
	node.Pairing
	transport         *Transport
	dialled, accepted *conn
	newest            *conn // one of those, or nil if there is neither
	roundTrip         time.Duration
	zone              string

	account *account // the peer's
	weight  int      // as of the last check
	share   share
	due     [][]byte // messages that have been read, and wait for the next share

	unwritten []outgoing // frames of this turn
	waiting   []byte     // frames that wait for a connection

	far          bool // by TCP's own measure
	queueing     time.Duration
	loss         loss
	stripedUntil time.Time
	striping     *striping // nil unless the link is far, and has a connection
	inbound      []*conn   // the extra connections of the peer's striping
	pieces       stripe.Receiver

	stopDialling context.CancelFunc // nil unless an attempt is under way or waits for its time
	tried        bool
	failures     int // since the last connection
	redialAt     time.Time
}

func (t *Transport) link(seat wire.NodeID, class Class) *link {
	peer := t.peerOf(seat)
	id := linkID{peer, class}
	l := t.links[id]
	if l == nil {
		if t.accounts[peer] == nil {
			t.accounts[peer] = new(account)
		}
		l = &link{linkID: id, Pairing: t.pairingWith(seat), weight: t.weight(peer), transport: t, account: t.accounts[peer]}
		l.pieces.MaxBytes, l.pieces.AnyOrder = l.maxMessageBytes(), l.AnyOrder
		t.links[id] = l
		t.untried++
	}
	return l
}

// flush reports whether it has dealt with the frames. They wait for a connection that is lent.
func (l *link) flush(now time.Time) bool {
	for l.newest != nil && !l.check(l.newest, now) {
		l.drop(l.newest)
	}
	if c := l.newest; c != nil && c.lent() {
		return false
	} else if c != nil {
		l.send(now)
		if c.sent > keyBytes {
			l.dial()
		}
	} else {
		for _, f := range l.unwritten {
			if l.transport.fits(len(l.waiting), f.frame) {
				l.waiting = append(l.waiting, f.frame...)
			}
		}
		l.dial()
	}
	clear(l.unwritten)
	l.unwritten = l.unwritten[:0]
	return true
}

// inVain reports whether a message would most likely be encoded and kept only to be dropped: the last attempt to connect has failed,
// enough waits for the next, and the peer has not shown up since. While a zone is out, that is two fifths of what a gateway sends.
func (l *link) inVain() bool {
	if l.failures == 0 || len(l.waiting) < maxWaitingInVain {
		return false
	}
	prompt := l.transport.links[linkID{l.peer, Prompt}]
	return prompt == nil || prompt.newest == nil
}

// send needs a connection.
func (l *link) send(now time.Time) {
	if l.striping != nil && l.striping.ended(now) {
		l.striping.stop()
	}
	l.prepare(now)
	if l.striping != nil {
		l.striping.send(l.unwritten, now)
	} else {
		l.write(l.newest, l.unwritten)
	}
}

// prepare gives a far link its striping.
func (l *link) prepare(now time.Time) {
	if l.striping == nil && l.far {
		l.striping = newStriping(l, now)
		t := l.transport
		for _, peer := range node.NeededWhenFar(t.Network, t.Self.Role, l.peer.role) {
			t.link(peer, Prompt).connect()
			t.link(peer, Bulk).connect() // for the answers
		}
	}
}

// fits reports whether a frame may join a queue of so many bytes, and counts it as dropped if not.
func (t *Transport) fits(queued int, frame []byte) bool {
	if queued+len(frame) > maxQueuedBytes {
		t.droppedBytes.Add(float64(len(frame)))
		return false
	}
	return true
}

// check reports whether a connection is still worth writing to.
func (l *link) check(c *conn, now time.Time) bool {
	if !c.listed.stands() {
		return false
	}
	if since := now.Sub(c.checked); since < farCheckEvery || (since < checkEvery && !l.far) {
		return true
	}
	c.checked, l.weight = now, l.transport.weight(l.peer)
	state := l.inspect(c, now)
	if state.roundTrip > 0 {
		l.roundTrip, l.queueing, l.far = state.roundTrip, state.queueing, state.roundTrip >= farRoundTrip
	}
	return !state.vanished
}

// socketState is what TCP knows of a connection. It is zero on systems that do not tell.
type socketState struct {
	roundTrip       time.Duration // the least of the last minutes, or zero
	queueing        time.Duration // how much longer it has lately taken
	packets, resent uint32        // with data, in all
	window, room    int           // bytes: the congestion window, and what it would let out now
	// vanished says that the peer's machine has left a second of retries unanswered. TCP would back off for as long as
	// such an outage has lasted, so a new connection gets through sooner. A peer that is only slow to read still answers.
	vanished bool
}

// inspect asks TCP about one of the link's connections, and notes loss on a far path.
func (l *link) inspect(c *conn, now time.Time) socketState {
	state := l.transport.inspect(c.fd)
	if state.resent != c.resent && state.roundTrip >= farRoundTrip {
		l.stripedUntil = now.Add(lossMemory)
		if s := l.striping; s != nil && s.lossy {
			s.sender.Lost(int(state.resent - c.resent))
		}
	}
	l.loss.add(state.packets-c.packets, state.resent-c.resent, now)
	c.packets, c.resent = state.packets, state.resent
	return state
}

func (l *link) write(c *conn, frames []outgoing) {
	if c.write(frames) != nil {
		l.drop(c)
	}
}

// connect dials the peer, unless there is a connection.
func (l *link) connect() {
	if l.newest == nil {
		l.dial()
	}
}

// dial starts an attempt to connect, unless one has been started. A failure drops what waited for it.
func (l *link) dial() {
	if l.stopDialling != nil {
		return
	}
	t := l.transport
	ctx, stop := context.WithCancel(t.ctx)
	l.stopDialling = stop
	pause := time.Until(l.redialAt)
	go func() {
		if !sleep(ctx, pause) {
			return
		}
		began := time.Now()
		c, err := t.dial(ctx, l.linkID, false)
		t.loop.Post(func() {
			if err == nil {
				l.adopt(c, &l.dialled)
			} else if ctx.Err() == nil {
				l.failed(began, err)
			}
		})
	}()
}

// sleep reports whether ctx has outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (l *link) failed(began time.Time, err error) {
	t := l.transport
	t.Log.Debug("cannot reach a peer", "peer", t.nameOf(l.peer), "error", err)
	t.warnOfMistake(l.peer, err)
	t.droppedBytes.Add(float64(len(l.waiting)))
	l.waiting, l.roundTrip = nil, 0
	l.redialAt = began.Add(redial.Pause(l.failures))
	l.failures++
	l.endAttempt(err)
}

func (l *link) endAttempt(err error) {
	if l.stopDialling != nil {
		l.stopDialling()
		l.stopDialling = nil
	}
	if !l.tried {
		l.tried = true
		l.transport.untried--
	}
	l.transport.noteDial(l.peer, err)
}

// adopt puts a new connection in the place of the dialled or the accepted one.
func (l *link) adopt(c *conn, place **conn) {
	t := l.transport
	l.drop(*place)
	if err := t.reader.add(l, c); err != nil {
		l.failed(time.Now(), err)
		return
	}
	*place, l.newest = c, c
	// The pause keeps a peer that accepts connections only to end them from costing handshakes without end.
	l.failures, l.redialAt = 0, time.Now().Add(redial.Least)
	l.roundTrip, l.zone = c.greeting, c.zone
	l.endAttempt(nil)
	l.check(c, time.Now())
	l.prepare(time.Now())
	t.openForFeeds(l)
	if waiting := l.waiting; len(waiting) > 0 {
		l.waiting = nil
		l.write(c, []outgoing{{frame: waiting}})
	}
	t.read(c) // TLS may have read past the greeting
}

// drop closes a connection, which may be nil.
func (l *link) drop(c *conn) {
	if c == nil || c.closed {
		return
	}
	l.transport.reader.remove(c)
	same := func(other *conn) bool { return other == c }
	switch c {
	case l.dialled:
		l.dialled, l.newest = nil, l.accepted
	case l.accepted:
		l.accepted, l.newest = nil, l.dialled
	default:
		if l.inbound = slices.DeleteFunc(l.inbound, same); l.striping != nil {
			l.striping.extras = slices.DeleteFunc(l.striping.extras, same)
		}
	}
	if l.newest == nil { // the packets that an outage took say nothing of the path
		if l.stripedUntil = (time.Time{}); l.striping != nil {
			l.striping.stop()
		}
	}
}
