// Package transport carries messages between nodes over TLS 1.3, each end proving its key from the registry.
//
// Two nodes have a link for each Class of message that they exchange. A link uses one connection for both directions,
// which either end dials when it has something to send. The links of the main path are dialled at the start, so that
// neither the first traffic nor a failover waits for a crowd of handshakes. Sending never blocks: a message that
// cannot be delivered soon is dropped, and cores send again. A far link that loses packets adds connections (package
// stripe). A peer that costs too much is read later (account.go).
//
// A Transport belongs to its host's loop: its methods are called during turns, unless they say otherwise. Only
// dialling and accepting have goroutines, which hand each connection to the loop once its peer is proven.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Class picks one of the links to a peer. Messages keep their order only within a class. A turn writes the classes in this order.
type Class uint8

const (
	// Prompt is for messages that something waits for.
	Prompt Class = iota
	// Lazy is for messages that need not wake their receiver.
	Lazy
	// Bulk is for history and repair, so that nothing else queues behind them.
	Bulk
	classes
)

// Config describes one node's end of the links.
type Config struct {
	Network  *wire.Network
	Self     wire.NodeID // with node.SharedSelf, the Loop must be a SharedLoop
	Key      *sig.Key
	Zone     string // or empty
	Listener net.Listener
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// Loop is what a Transport needs of its host.
type Loop interface {
	// Receive takes a message, during Poll.
	Receive(from wire.NodeID, m wire.Message)

	// The rest are called from other goroutines.

	// Post runs an event in a turn.
	Post(event func())
	// Wake asks for a turn that calls Poll.
	Wake()
	// Teach takes a copy of the Network that an introduction may have taught.
	Teach(*wire.Network)
	// Respond takes a stranger's question, as a node.Respondent does.
	Respond(question wire.Message, answer func(wire.Message))
}

// SharedLoop is the Loop of a shared executor.
type SharedLoop interface {
	// ReceiveFor takes the place of Receive, as in node.SharedCore.
	ReceiveFor(chain wire.ChainID, from wire.NodeID, m wire.Message, bytes int, lazy bool)
}

// Transport is one node's links.
type Transport struct {
	Config
	loop     Loop
	shared   SharedLoop // nil unless the node is a shared executor
	public   sig.PublicKey
	identity tls.Certificate
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc

	links     map[linkID]*link
	routes    routes
	accounts  map[peerID]*account
	serving   *account // of the peer whose message is being handled
	inspect   func(fd int) socketState
	cpuTime   func() time.Duration
	untried   int // links that have yet to end their first attempt to connect
	connected bool
	opening   opening
	reader    reader

	cpuRead   time.Duration // of cpuTime
	cpuReadAt time.Time

	frames   frameStore // of this turn, each encoded once however many peers get it
	dirty    []*link    // with some of those to write
	scratch  scratch
	handover handover

	full   []*link   // striped, with messages that wait for room
	dealAt time.Time // when those look again, or zero

	introductions strangers
	questions     strangers
	outdated      outdatedPeers
	warned        time.Time // of a mistake

	sentMessages, sentBytes, droppedBytes, refused, heldBack prometheus.Counter
	striped                                                  prometheus.Gauge
}

// New returns a Transport that does nothing before Start.
func New(cfg Config, loop Loop) (*Transport, error) {
	identity, err := newIdentity(cfg.Key)
	if err != nil {
		return nil, err
	}
	family := metric.Of(cfg.Metrics, "link")
	t := &Transport{
		Config: cfg, loop: loop, identity: identity, links: map[linkID]*link{}, inspect: inspect, cpuTime: cputime.Used,
		accounts: map[peerID]*account{}, public: cfg.Key.Public(),
		introductions: strangers{decoding: make(chan struct{}, 1)}, questions: strangers{decoding: make(chan struct{}, 1)},
		sentMessages: family.Counter("sent_messages", "Messages queued for other nodes."),
		sentBytes:    family.Counter("sent_bytes", "Bytes queued for other nodes."),
		refused:      family.Counter("refused", "Connections that proved no key with business here."),
		droppedBytes: family.Counter("dropped_bytes", "Bytes dropped because a link was full or down."),
		heldBack:     family.Counter("held_back", "Times that a peer was read later because it had caused too much work."),
		striped:      family.Gauge("striped", "Far links that lose packets, and so use several connections."),
		outdated: outdatedPeers{
			count: family.Gauge("outdated_peers", "Peers that run an older release."), seats: map[peerID]bool{},
		},
	}
	if cfg.Self == node.SharedSelf {
		t.shared = loop.(SharedLoop)
	}
	if t.reader, err = newReader(cfg.Self.Role); err != nil {
		return nil, err
	}
	if listener, ok := cfg.Listener.(syscall.Conn); ok {
		if raw, err := listener.SyscallConn(); err == nil {
			tuneListener(raw)
		}
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t, nil
}

// Start accepts connections, and dials the links of the main path.
func (t *Transport) Start() {
	t.reader.poller.start(t.loop.Wake)
	go t.accept()
	if t.Self.Role == wire.RoleSequencer {
		go t.keepIntroducing()
	}
	t.opening.waiting = t.mainPath()
	t.opening.advance(time.Now())
}

// Flush writes what has been sent, with one system call for each link, and waits for none. If the loop has more to
// do, a long series of writes may go on after it returns.
func (t *Transport) Flush(now time.Time, moreToDo bool) {
	if timing.Due(t.dealAt, now) {
		t.dirty = append(t.dirty, t.full...)
		t.full, t.dealAt = t.full[:0], time.Time{}
	}
	slices.SortStableFunc(t.dirty, func(a, b *link) int { return cmp.Compare(a.class, b.class) }) // each write holds up those behind it
	lending := !t.handover.underWay()
	if lending {
		t.lend(now, moreToDo)
	}
	if lending && !moreToDo && t.handover.underWay() {
		t.handover.write()
		t.takeBack()
	}
	t.dirty = slices.DeleteFunc(t.dirty, func(l *link) bool { return l.flush(now) })
	if lending && t.handover.underWay() {
		t.handOver()
	} else if len(t.dirty) == 0 {
		t.frames.reset()
	}
	t.opening.advance(now)
}

// RoundTrip is that of node.Env. Only a failure to connect shows that there is no link.
func (t *Transport) RoundTrip(peer wire.NodeID) time.Duration {
	if l := t.links[linkID{t.peerOf(peer), Prompt}]; l != nil {
		return l.roundTrip
	}
	return 0
}

// ZoneOf is that of node.Env.
func (t *Transport) ZoneOf(peer wire.NodeID) string {
	if l := t.links[linkID{t.peerOf(peer), Prompt}]; l != nil {
		return l.zone
	}
	return ""
}

// Connected reports whether each link has been dialled once, with or without success. Links that are added later do not undo that.
func (t *Transport) Connected() bool {
	t.connected = t.connected || t.untried == 0
	return t.connected
}

// Close ends every connection. No other call may overlap or follow it.
func (t *Transport) Close() error {
	t.cancel()
	t.takeBack()
	for _, l := range t.links {
		l.drop(l.dialled)
		l.drop(l.accepted)
		for len(l.inbound) > 0 {
			l.drop(l.inbound[0])
		}
	}
	return errors.Join(t.Listener.Close(), t.reader.poller.close())
}

// reusable empties a buffer, or lets it go if it has grown too large to keep.
func reusable(buf []byte) []byte {
	const keepBytes = 8 << 20
	if cap(buf) > keepBytes {
		return nil
	}
	return buf[:0]
}
