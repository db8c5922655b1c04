package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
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
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-time.After(introduceEvery):
		}
		if t.Network.LineupRevision() == 0 { // the genesis tells all
			continue
		}
		var round sync.WaitGroup
		for _, peer := range t.Network.Nodes() {
			if peer != t.Self && !t.hasInbound(peer) {
				round.Go(func() { _ = t.introduce(peer) }) // it is most likely down
			}
		}
		round.Wait()
	}
}

func (t *Transport) introduce(peer wire.NodeID) error {
	socket, err := t.dialSocket(peer)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(t.ctx, func() { socket.Close() })()
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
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

// hearIntroduction gives adopt what it has learnt, and then opens the link whose lack brought the introduction about.
func (t *Transport) hearIntroduction(socket net.Conn, conn *tls.Conn, adopt func(*wire.Network)) error {
	t.admitIntroduction(socket)
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	learnt := t.Network.Clone()
	if err := binary.Write(conn, binary.BigEndian, learnt.Registry().Changes); err != nil {
		return err
	}
	if err := learnFrom(conn, learnt); err != nil {
		return err
	}
	adopt(learnt)
	if seat, ok := t.Network.Seat(keyOf(conn.ConnectionState())); ok && seat.Role == wire.RoleSequencer {
		t.connect(seat)
	}
	return nil
}

func learnFrom(r io.Reader, n *wire.Network) error {
	frame, err := readFrame(r)
	if err != nil || len(frame) == 0 {
		return err
	}
	var registry wire.ProvenRegistry
	if err := codec.Decode(frame, &registry); err != nil {
		return err
	}
	return n.Learn(&registry)
}

func (t *Transport) admitIntroduction(socket net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if oldest := t.introductions[0]; oldest != nil {
		oldest.Close()
	}
	copy(t.introductions[:], t.introductions[1:])
	t.introductions[maxIntroductions-1] = socket
}
