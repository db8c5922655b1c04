// Package transport carries messages between nodes over TLS 1.3, each end proving its key from the registry.
//
// A node writes on the connections that it dialled, and reads those that its peers dialled. It dials every peer
// when it starts, and they dial back, so that neither the first traffic nor a failover waits for a crowd of
// handshakes. Sending never blocks: a message that cannot be delivered soon is dropped, and cores send again.
//
// On a connection each message is a frame: its length in four big-endian bytes, then its bytes. An empty frame
// is a ping, which the receiver answers with one byte. Sequencers bring the registry to nodes that do not know them
// (introduce.go).
package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const lengthBytes = 4

// Config describes one node's end of the links.
type Config struct {
	Network  *wire.Network
	Self     wire.NodeID
	Key      *sig.Key
	Listener net.Listener
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// Transport is one node's links.
type Transport struct {
	Config
	identity tls.Certificate
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc

	pending Pending
	frame   []byte

	dialling atomic.Int32 // links in their first attempt to connect
	outdated outdatedPeers

	mu            sync.Mutex
	links         map[wire.NodeID]*link
	inbound       map[wire.NodeID]net.Conn   // the open ones
	introductions [maxIntroductions]net.Conn // the latest, oldest first

	sentMessages, sentBytes, droppedBytes, refused prometheus.Counter
}

// New starts to dial. Nothing is received before Serve.
func New(cfg Config) (*Transport, error) {
	identity, err := newIdentity(cfg.Key)
	if err != nil {
		return nil, err
	}
	family := metric.Of(cfg.Metrics, "link")
	t := &Transport{
		Config: cfg, identity: identity, links: map[wire.NodeID]*link{}, inbound: map[wire.NodeID]net.Conn{},
		sentMessages: family.Counter("sent_messages", "Messages queued for other nodes."),
		sentBytes:    family.Counter("sent_bytes", "Bytes queued for other nodes."),
		refused:      family.Counter("refused", "Connections that proved no key with business here."),
		droppedBytes: family.Counter("dropped_bytes", "Bytes dropped because a link was full or down."),
		outdated: outdatedPeers{
			count: family.Gauge("outdated_peers", "Peers that run an older release."), seats: map[wire.NodeID]bool{},
		},
	}
	if listener, ok := cfg.Listener.(syscall.Conn); ok {
		if raw, err := listener.SyscallConn(); err == nil {
			widenWindow(raw)
		}
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	for _, id := range cfg.Network.Nodes() {
		if arePeers(cfg.Self, id) {
			t.connect(id)
		}
	}
	if cfg.Self.Role == wire.RoleSequencer {
		go t.keepIntroducing()
	}
	return t, nil
}

// Send queues m for other nodes. It goes out when the result of the next TakePending is flushed. Calls of Send and
// TakePending must not overlap.
func (t *Transport) Send(m wire.Message, to ...wire.NodeID) {
	t.frame = wire.AppendMessage(append(t.frame[:0], make([]byte, lengthBytes)...), m)
	size := len(t.frame) - lengthBytes
	if size > wire.MaxFrameBytes {
		t.Log.Error("dropped a message over the size limit", "bytes", size)
		return
	}
	binary.BigEndian.PutUint32(t.frame, uint32(size))
	for _, peer := range to {
		if peer == t.Self {
			continue
		}
		t.sentMessages.Inc()
		t.sentBytes.Add(float64(len(t.frame)))
		if l := t.link(peer); l.enqueue(t.frame) {
			t.pending = append(t.pending, l)
		}
	}
	t.frame = reusable(t.frame)
}

func (t *Transport) link(peer wire.NodeID) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[peer]
	if l == nil {
		l = &link{transport: t, peer: peer}
		l.tried = sync.OnceFunc(func() { t.dialling.Add(-1) })
		t.links[peer] = l
		t.dialling.Add(1)
	}
	return l
}

// connect dials a peer, unless the link is up or being dialled.
func (t *Transport) connect(peer wire.NodeID) {
	if l := t.link(peer); l.enqueue(nil) {
		l.flush()
	}
}

// RoundTrip is that of node.Env. Only a failure to connect shows that there is no link.
func (t *Transport) RoundTrip(peer wire.NodeID) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[peer]; l != nil {
		return time.Duration(l.roundTrip.Load())
	}
	return 0
}

// Connected reports whether each peer has been dialled once, with or without success.
func (t *Transport) Connected() bool { return t.dialling.Load() == 0 }

// arePeers reports whether two nodes have any business with each other.
func arePeers(a, b wire.NodeID) bool {
	if a.Role != b.Role {
		return true
	}
	return a != b && a.Chain == b.Chain && a.Role != wire.RoleGateway
}

// Pending is links with messages that nobody is writing yet.
type Pending []*link

// TakePending hands the caller the duty to flush what Send has queued.
func (t *Transport) TakePending() Pending {
	pending := t.pending
	t.pending = nil
	return pending
}

// Flush writes to the sockets without waiting for any. Writing on the caller's goroutine saves waking another.
func (p Pending) Flush() {
	for _, l := range p {
		l.flush()
	}
}

// Close ends every connection.
func (t *Transport) Close() error {
	t.cancel()
	return t.Listener.Close()
}

// reusable empties a buffer, or lets it go if it has grown too large to keep.
func reusable(buf []byte) []byte {
	const keepBytes = 2 << 20
	if cap(buf) > keepBytes {
		return nil
	}
	return buf[:0]
}
