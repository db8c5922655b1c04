package transport

import (
	"encoding/binary"
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// Links join processes, and an executor's process may have a seat in many chains. So an executor is known here by its key, and
// each message to or from one ends with the chain that it is about. Its receiver finds the sender's seat in that chain's entry,
// so a key speaks only for the chains that list it.

const chainBytes = 4

// peerID is the other end of a link.
type peerID struct {
	role  wire.Role
	index uint8         // unless it is an executor
	key   sig.PublicKey // if it is one
}

func (t *Transport) peerOf(seat wire.NodeID) peerID {
	if seat.Role == wire.RoleExecutor {
		return peerID{role: seat.Role, key: t.Network.Member(seat).Key}
	}
	return peerID{role: seat.Role, index: seat.Index}
}

// routes remembers the link of each seat and class, for one registry. Finding it anew goes through the registry and a large key.
type routes struct {
	changes uint32
	links   map[uint64]*link
}

// route is link for a message.
func (t *Transport) route(seat wire.NodeID, class Class) *link {
	r := &t.routes
	if changes := t.Network.Changes(); r.links == nil || changes != r.changes {
		*r = routes{changes, map[uint64]*link{}}
	}
	key := uint64(seat.Chain)<<24 | uint64(seat.Role)<<16 | uint64(seat.Index)<<8 | uint64(class)
	l := r.links[key]
	if l == nil {
		l = t.link(seat, class)
		r.links[key] = l
	}
	return l
}

// seatIn returns one of a peer's seats.
func (p peerID) seatIn(n *wire.Network) (_ wire.NodeID, held bool) {
	if p.role == wire.RoleExecutor {
		return n.Seat(p.key)
	}
	return wire.NodeID{Role: p.role, Index: p.index}, true
}

// nameOf is for logs.
func (t *Transport) nameOf(p peerID) string {
	n := t.Network.Clone()
	if seat, held := p.seatIn(n); held {
		return n.Name(seat)
	}
	return "a retired executor"
}

// addressOf is empty for an executor that has retired.
func (t *Transport) addressOf(p peerID) string {
	n := t.Network.Clone()
	if seat, held := p.seatIn(n); held {
		return n.Member(seat).Address
	}
	return ""
}

// isSelf reports whether this process has a seat.
func (t *Transport) isSelf(seat wire.NodeID) bool {
	return seat == t.Self || (t.shared != nil && seat.Role == wire.RoleExecutor && t.Network.Member(seat).Key == t.public)
}

// pairingWith is node.PairingOf. A shared executor is the peer of each of its chains' executors.
func (t *Transport) pairingWith(seat wire.NodeID) node.Pairing {
	if own, seated := t.Network.SeatIn(seat.Chain, t.public); seated && t.shared != nil {
		return node.PairingOf(own, seat)
	}
	return node.PairingOf(t.Self, seat)
}

// weight is how many seats the messages on a link to a peer are for.
func (t *Transport) weight(p peerID) int {
	switch {
	case p.role == wire.RoleExecutor:
		return max(len(t.Network.Seats(p.key)), 1)
	case t.shared != nil:
		return max(len(t.Network.Seats(t.public)), 1)
	}
	return 1
}

// receive drops a message about a chain that does not list both ends. One of them may just not have heard of a change yet.
func (t *Transport) receive(c *conn, message []byte) error {
	l, decode := c.link, wire.WeighMessage
	if c.newer {
		decode = wire.DecodeNewer
	}
	from, listed := wire.NodeID{Role: l.peer.role, Index: l.peer.index}, true
	var chain wire.ChainID
	if from.Role == wire.RoleExecutor || t.Self.Role == wire.RoleExecutor {
		end := len(message) - chainBytes
		if end < 0 {
			return fmt.Errorf("%w: a message names no chain", codec.ErrMalformed)
		}
		message, chain = message[:end:end], wire.ChainID(binary.BigEndian.Uint32(message[end:]))
	}
	if from.Role == wire.RoleExecutor {
		from, listed = t.Network.SeatIn(chain, l.peer.key)
	}
	m, memory, err := decode(message)
	l.charge(messageCost+memory, t.reader.polled)
	if err != nil || m == nil || !listed {
		return err
	}
	if t.serving = l.account; t.shared != nil {
		t.shared.ReceiveFor(chain, from, m, len(message)+memory, l.class == Lazy)
	} else if t.Self.Role != wire.RoleExecutor || chain == t.Self.Chain {
		t.loop.Receive(from, m)
	}
	t.serving = nil
	return nil
}

// Send queues m for other nodes, until Flush.
func (t *Transport) Send(class Class, m wire.Message, to ...wire.NodeID) {
	t.send(class, t.Self.Chain, m, nil, to)
}

// SendEncoded is Send for a shared executor's seat in a chain.
func (t *Transport) SendEncoded(class Class, chain wire.ChainID, message []byte, to ...wire.NodeID) {
	t.send(class, chain, nil, message, to)
}

// send takes a message or its bytes. The receivers of one chain share a frame.
func (t *Transport) send(class Class, own wire.ChainID, m wire.Message, encoded []byte, to []wire.NodeID) {
	var out outgoing
	var framed wire.ChainID
	var sent, bytes int
	for _, seat := range to {
		if t.isSelf(seat) {
			continue
		}
		l := t.route(seat, class)
		if l.inVain() {
			continue
		}
		if chain := max(own, seat.Chain); out.frame == nil || chain != framed {
			frame := t.frames.add(m, encoded, chain)
			if len(frame) > lengthBytes+wire.MaxFrameBytes {
				t.Log.Error("dropped a message over the size limit", "bytes", len(frame))
				return
			}
			out, framed = outgoing{frame, isUrgent(class, m, len(frame))}, chain
		}
		if len(l.unwritten) == 0 {
			t.dirty = append(t.dirty, l)
		}
		l.unwritten = append(l.unwritten, out)
		if l.account == t.serving || l.OnlyAsks {
			l.charge(len(out.frame), t.reader.polled)
		}
		sent, bytes = sent+1, bytes+len(out.frame)
	}
	t.sentMessages.Add(float64(sent))
	t.sentBytes.Add(float64(bytes))
}
