package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// A node that was away while the sequencers changed may know none of their keys or addresses, and so may everyone whom
// it could ask. But the sequencers know its own. So they go to each node that has no link to them, and introduce
// themselves with the registry. That proves itself, so a node takes it from anyone, and takes nothing else that way.
//
// An introduction is a connection with a protocol name of its own, which is the same in all eras. So it also brings a new
// era to the nodes of an old one. The node writes what it knows, and is sent one frame with the rest, which may be empty.

const introduceEvery = 2 * time.Second

func introduction(n *wire.Network) string { return protocolName(wire.LinkVersion, n.ID) + "/registry" }

// knowledge is how far a node has learnt the registry.
type knowledge struct {
	Era     sig.Hash
	Changes uint32
}

// keepIntroducing runs on a sequencer, until Close.
func (t *Transport) keepIntroducing() {
	var under sync.Map // the peers that are being introduced to
	for sleep(t.ctx, introduceEvery) {
		if t.Network.LineupRevision() == 0 { // the genesis tells all
			continue
		}
		t.loop.Post(func() {
			for _, seat := range t.Network.Processes() {
				peer := t.peerOf(seat)
				if l := t.links[linkID{peer, Prompt}]; seat == t.Self || (l != nil && l.newest != nil) {
					continue
				}
				if _, begun := under.LoadOrStore(peer, true); !begun {
					go func() {
						defer under.Delete(peer)
						_ = t.introduce(peer) // it is most likely down
					}()
				}
			}
		})
	}
}

func (t *Transport) introduce(peer peerID) error {
	socket, err := t.dialSocket(t.ctx, peer)
	if err != nil {
		return err
	}
	defer socket.abandon()
	config := t.tlsConfig(func(wire.NodeID, listing) error { return nil })
	config.NextProtos = []string{introduction(t.Network)}
	return tellRegistry(tls.Client(socket, config), t.Network)
}

// Introduce gives a node the registry that n has learnt, and returns once the node has judged it.
func Introduce(ctx context.Context, n *wire.Network, to wire.Member) error {
	return visit(ctx, to, introduction(n), func(conn *tls.Conn) error {
		err := tellRegistry(conn, n)
		if err == nil {
			_, _ = conn.Read(make([]byte, 1)) // the node ends the connection
		}
		return cmp.Or(err, ctx.Err())
	})
}

func tellRegistry(conn *tls.Conn, n *wire.Network) error {
	var known knowledge
	if err := binary.Read(conn, binary.BigEndian, &known); err != nil {
		return err
	}
	frame := make([]byte, lengthBytes)
	if registry := n.ProveTo(known.Era, known.Changes); registry != nil {
		frame = codec.Append(frame, registry)
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	_, err := conn.Write(frame)
	return err
}

// hearIntroduction teaches the loop what it has learnt, and then opens the link whose lack brought it about.
func (t *Transport) hearIntroduction(c *conn) error {
	place := t.introductions.admit(t.ctx)
	defer context.AfterFunc(place, func() { c.Close() })()
	conn := c.tls
	learnt := t.Network.Clone()
	if err := binary.Write(conn, binary.BigEndian, knowledge{learnt.Era(), learnt.Registry().Changes}); err != nil {
		return err
	}
	if err := t.introductions.read(place, conn, func(frame []byte) error { return learn(learnt, frame) }); err != nil {
		return err
	}
	t.loop.Teach(learnt)
	if seat, ok := t.Network.Seat(keyOf(conn.ConnectionState())); ok && seat.Role == wire.RoleSequencer {
		t.loop.Post(func() { t.link(seat, Prompt).connect() })
	}
	return nil
}

func learn(n *wire.Network, frame []byte) error {
	if len(frame) == 0 {
		return nil
	}
	var registry wire.ProvenRegistry
	if err := wire.DecodeUntrusted(frame, &registry); err != nil {
		return err
	}
	return n.Learn(&registry)
}
