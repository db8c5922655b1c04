package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// maxQueuedBytes bounds what waits for one peer. Later messages are dropped. It is four seconds of a gateway's
	// shards at four times the peak load, and more than the largest frame.
	maxQueuedBytes = 48 << 20

	// TCP tries a lost connection request again only after a second, and so late would a link return after an
	// outage. So another request is made beside it every connectEvery.
	connectEvery     = 250 * time.Millisecond
	connectTimeout   = time.Second
	handshakeTimeout = 5 * time.Second
	redialPause      = 100 * time.Millisecond
	// A link in use is pinged every pingEvery, and dialled anew after pongTimeout without an answer. Left to
	// itself, TCP would back off for as long as an outage has lasted.
	pingEvery = time.Second
	// It counts as in use after so many writes, since a pong for each rare message would double its cost.
	pingWrites  = 4
	pongTimeout = 2 * time.Second
	// Where the system can tell, a connection ends sooner: once the peer's machine has acknowledged nothing for
	// ackTimeout, by when TCP's own pauses have grown to about that.
	ackTimeout = time.Second
)

// link is the way to one peer. Whoever sets owned is the only one to write or dial, until it clears the flag.
type link struct {
	transport *Transport
	peer      wire.NodeID
	tried     func()       // called after each attempt to connect
	roundTrip atomic.Int64 // zero while there is no connection

	mu     sync.Mutex
	queue  []byte
	owned  bool
	wanted bool // since the last failure to connect

	// The owner's:
	conn  *outbound // nil while there is none
	spare []byte
}

// enqueue reports whether the caller has become the owner.
func (l *link) enqueue(frame []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue)+len(frame) > maxQueuedBytes {
		l.transport.droppedBytes.Add(float64(len(frame)))
		return false
	}
	l.queue = append(l.queue, frame...)
	wasOwned := l.owned
	l.owned, l.wanted = true, true
	return !wasOwned
}

// take returns what is queued. If that is nothing, the caller is no longer the owner.
func (l *link) take() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		l.owned = false
		return nil
	}
	frames := l.queue
	l.queue, l.spare = l.spare, nil
	return frames
}

// flush is called by the owner. Whatever would have to wait, it leaves to a new goroutine, with the ownership.
func (l *link) flush() {
	for {
		if l.conn != nil && !l.conn.listed.stands(l.peer) {
			l.conn.fail()
		}
		if l.conn == nil || l.conn.ctx.Err() != nil {
			go l.redial()
			return
		}
		frames := l.take()
		if frames == nil {
			return
		}
		done := l.conn.tryWrite(frames)
		if l.spare = reusable(frames); !done {
			go func() {
				l.conn.finishWrite()
				l.flush()
			}()
			return
		}
	}
}

// redial connects and flushes. Each failure drops the queue, and it gives up unless the link is wanted again.
func (l *link) redial() {
	for t := l.transport; t.ctx.Err() == nil; {
		conn, err := t.dial(l.peer, &l.roundTrip)
		t.noteDial(l.peer, err)
		l.tried()
		if l.conn = conn; err == nil {
			l.flush()
			return
		}
		t.Log.Debug("cannot reach a peer", "peer", t.Network.Name(l.peer), "error", err)
		l.mu.Lock()
		t.droppedBytes.Add(float64(len(l.queue)))
		l.queue, l.wanted = nil, false
		l.mu.Unlock()
		time.Sleep(redialPause)
		l.mu.Lock()
		wanted := l.wanted
		l.owned = wanted
		l.mu.Unlock()
		if !wanted {
			return
		}
	}
}

// connect returns the outcome of the first of its attempts that has one.
func connect(ctx context.Context, attempt func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type outcome struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for first := make(chan outcome); ; {
		go func() {
			socket, err := attempt(ctx)
			select {
			case first <- outcome{socket, err}:
			case <-ctx.Done():
				if err == nil {
					socket.Close()
				}
			}
		}()
		select {
		case o := <-first:
			return o.socket, o.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(connectEvery):
		}
	}
}

func (t *Transport) dialSocket(peer wire.NodeID) (net.Conn, error) {
	dialer := net.Dialer{Control: limitUnacknowledged}
	if own, ok := t.Listener.Addr().(*net.TCPAddr); ok && !own.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: own.IP}
	}
	return connect(t.ctx, func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", t.Network.Member(peer).Address)
	})
}

func (t *Transport) dial(peer wire.NodeID, roundTrip *atomic.Int64) (*outbound, error) {
	roundTrip.Store(0)
	began := time.Now()
	socket, err := t.dialSocket(peer)
	if err != nil {
		return nil, err
	}
	o := &outbound{Conn: socket, reader: newSocketReader(socket), roundTrip: roundTrip, least: time.Since(began)}
	o.ctx, o.fail = context.WithCancel(t.ctx)
	context.AfterFunc(o.ctx, func() { socket.Close() })
	config := t.tlsConfig(func(seat wire.NodeID, as listing) error {
		if o.listed = as; seat != peer {
			return errors.New("another node answers at its address")
		}
		return nil
	})
	config.NextProtos = append(config.NextProtos, t.olderProtocols()...)
	o.tls = tls.Client(o, config)
	ctx, cancel := context.WithTimeout(o.ctx, handshakeTimeout)
	defer cancel()
	if err := o.tls.HandshakeContext(ctx); err != nil {
		o.fail()
		return nil, err
	}
	o.gathering, o.pingDue = true, time.Now().Add(pingEvery)
	o.measure()
	avoidBBR(o.reader.raw)
	go o.readPongs()
	return o, nil
}

// outbound is a dialled connection. It is also the net.Conn under its own TLS, where after the handshake it
// gathers the records, so that one system call sends them all.
type outbound struct {
	net.Conn
	reader *socketReader
	tls    *tls.Conn
	ctx    context.Context // ends when the connection does
	fail   context.CancelFunc
	listed listing // the link owner's

	roundTrip *atomic.Int64 // the link's
	least     time.Duration // that connecting or a ping has taken
	pinged    time.Time     // under mu

	mu        sync.Mutex // TLS may write an alert while it reads
	gathering bool       // the handshake is over
	records   []byte
	written   int
	writes    int       // since the last ping
	pingDue   time.Time // zero while a ping is unanswered
}

func (o *outbound) Read(p []byte) (int, error) { return o.reader.Read(p) }

func (o *outbound) Write(p []byte) (int, error) {
	if !o.gathering {
		return o.Conn.Write(p)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.records = append(o.records, p...)
	return len(p), nil
}

// tryWrite sends frames as far as the socket takes them at once, and reports whether that was all.
func (o *outbound) tryWrite(frames []byte) bool {
	if o.startPing() {
		frames = append(frames, make([]byte, lengthBytes)...)
	}
	if _, err := o.tls.Write(frames); err != nil {
		o.fail()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	// An error comes up again in finishWrite.
	_ = o.reader.raw.Write(func(fd uintptr) bool {
		o.written, _ = writeNow(fd, o.records)
		return true
	})
	if o.written < len(o.records) {
		return false
	}
	o.records, o.written = reusable(o.records), 0
	return true
}

func (o *outbound) finishWrite() {
	o.mu.Lock()
	rest := o.records[o.written:]
	o.records, o.written = nil, 0
	o.mu.Unlock()
	// A peer that has stopped reading gets no further ping, so the write needs a deadline of its own.
	err := o.SetWriteDeadline(time.Now().Add(pingEvery + pongTimeout))
	if err == nil {
		_, err = o.Conn.Write(rest)
	}
	if errors.Join(err, o.SetWriteDeadline(time.Time{})) != nil {
		o.fail()
	}
}

func (o *outbound) startPing() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	if o.writes++; o.writes < pingWrites || o.pingDue.IsZero() || now.Before(o.pingDue) {
		return false
	}
	o.pingDue, o.pinged, o.writes = time.Time{}, now, 0
	return o.SetReadDeadline(now.Add(pongTimeout)) == nil
}

func (o *outbound) readPongs() {
	defer o.fail()
	for pong := make([]byte, 1); ; {
		if _, err := o.tls.Read(pong); err != nil || o.SetReadDeadline(time.Time{}) != nil {
			return
		}
		o.mu.Lock()
		o.pingDue, o.least = time.Now().Add(pingEvery), min(o.least, time.Since(o.pinged))
		o.mu.Unlock()
		o.measure()
	}
}

// measure prefers the system's figure, which has none of a busy process's own delays in it, and follows a new route.
func (o *outbound) measure() {
	o.roundTrip.Store(int64(max(cmp.Or(leastRoundTrip(o.reader.raw), o.least), time.Microsecond)))
}
