package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// A node that was away while the sequencers changed may know none of their keys or addresses, and so may everyone whom
// it could ask. But the sequencers know its own. So they go to each node that has no link to them, and introduce
// themselves with the registry. That proves itself, so a node takes it from anyone, and takes nothing else that way.
//
// An introduction is a connection with a protocol name of its own. The node writes how many amendments it has, in four
// bytes, and is sent one frame with the rest, which is empty if there are none.

const (
	introduceEvery = 2 * time.Second
	// maxIntroductions bounds the frames from unknown keys that are being read. Past it the oldest is closed.
	maxIntroductions = 4
)

func (t *Transport) introduction() string { return t.protocol() + "/registry" }

// keepIntroducing runs on a sequencer, until Close.
func (t *Transport) keepIntroducing() {
	var under sync.Map // the peers that are being introduced to
	for sleep(t.ctx, introduceEvery) {
		if t.Network.LineupRevision() == 0 { // the genesis tells all
			continue
		}
		t.loop.Post(func() {
			for _, peer := range t.Network.Nodes() {
				if l := t.links[linkID{peer, Prompt}]; peer == t.Self || (l != nil && l.newest != nil) {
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

func (t *Transport) introduce(peer wire.NodeID) error {
	socket, err := t.dialSocket(t.ctx, peer)
	if err != nil {
		return err
	}
	defer socket.abandon()
	config := t.tlsConfig(func(wire.NodeID, listing) error { return nil })
	config.NextProtos = []string{t.introduction()}
	conn := tls.Client(socket, config)
	var known uint32
	if err := binary.Read(conn, binary.BigEndian, &known); err != nil {
		return err
	}
	frame := make([]byte, lengthBytes)
	if registry := t.Network.Prove(known); registry != nil {
		frame = codec.Append(frame, registry)
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	_, err = conn.Write(frame)
	return err
}

// hearIntroduction teaches the loop what it has learnt, and then opens the link whose lack brought it about.
func (t *Transport) hearIntroduction(c *conn) error {
	place := t.introductions.admit(t.ctx)
	defer context.AfterFunc(place, func() { c.Close() })()
	conn := c.tls
	learnt := t.Network.Clone()
	if err := binary.Write(conn, binary.BigEndian, learnt.Registry().Changes); err != nil {
		return err
	}
	if err := t.introductions.learn(place, conn, learnt); err != nil {
		return err
	}
	t.loop.Teach(learnt)
	if seat, ok := t.Network.Seat(keyOf(conn.ConnectionState())); ok && seat.Role == wire.RoleSequencer {
		t.loop.Post(func() { t.link(seat, Prompt).connect() })
	}
	return nil
}

// introductions bounds what strangers can cost: the frames of maxIntroductions, and the decoding of one.
type introductions struct {
	decoding chan struct{} // holds a token while one is decoded

	mu     sync.Mutex
	places [maxIntroductions]context.CancelFunc // of the latest, oldest first
}

// admit returns a context that ends when later introductions have taken the place.
func (in *introductions) admit(ctx context.Context) context.Context {
	in.mu.Lock()
	defer in.mu.Unlock()
	if oldest := in.places[0]; oldest != nil {
		oldest()
	}
	copy(in.places[:], in.places[1:])
	ctx, in.places[maxIntroductions-1] = context.WithCancel(ctx)
	return ctx
}

func (in *introductions) learn(place context.Context, r io.Reader, n *wire.Network) error {
	frame, err := new(frameReader).next(r)
	if err != nil || len(frame) == 0 {
		return err
	}
	select {
	case in.decoding <- struct{}{}:
		defer func() { <-in.decoding }()
	case <-place.Done():
		return place.Err()
	}
	var registry wire.ProvenRegistry
	if err := wire.DecodeUntrusted(frame, &registry); err != nil {
		return err
	}
	return n.Learn(&registry)
}
