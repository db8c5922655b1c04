package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// Two copies of a node may reach their peers, and not each other. So a node has a peer take a nonce to its own address. The
// process there signs that with its serial. Only a holder of the node's key can, so no liar can make a node stop.

// lookTimeout is how long a peer tries to reach that address.
const lookTimeout = 3 * time.Second

// A look's first byte says whether its receiver is to pass it on. The rest is the nonce.
type look [1 + 32]byte

// A sighting is a process's serial, and its signature.
type sighting [serialBytes + len(sig.Signature{})]byte

const serialBytes = 8

func looking(n *wire.Network) string { return protocolName(wire.LinkVersion, n.ID) + "/look" }

func (s *sighting) digest(l *look) sig.Hash {
	return sig.DigestBytes("harborline/sighting/1", slices.Concat(l[1:], s[:serialBytes]))
}

// LookThrough is DialSelf from where a peer is.
func LookThrough(ctx context.Context, n *wire.Network, peer wire.Member, key *sig.Key) error {
	l := look{1}
	_, _ = rand.Read(l[1:]) // which never fails
	var seen sighting
	switch err := visitAs(ctx, key, peer, looking(n), seen.fetch(&l)); {
	case err != nil:
		return err
	case !key.Public().Verify(seen.digest(&l), sig.Signature(seen[serialBytes:])):
		return errOtherNode
	case binary.BigEndian.Uint64(seen[:]) != processSerial.Uint64():
		return ErrCopy
	}
	return nil
}

func (s *sighting) fetch(l *look) func(*tls.Conn) error {
	return func(conn *tls.Conn) error {
		if _, err := conn.Write(l[:]); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, s[:])
		return err
	}
}

// hearLook passes one on only to the registered address of the key that asks.
func (t *Transport) hearLook(c *conn) error {
	place, cancel := context.WithTimeout(t.looks.admit(t.ctx), lookTimeout)
	defer cancel()
	defer context.AfterFunc(place, func() { c.Close() })()
	var l look
	if _, err := io.ReadFull(c.tls, l[:]); err != nil {
		return err
	}
	var seen sighting
	if n := t.Network.Clone(); l[0] == 0 {
		binary.BigEndian.PutUint64(seen[:], processSerial.Uint64())
		signature := t.Key.Sign(seen.digest(&l))
		copy(seen[serialBytes:], signature[:])
	} else if seat, seated := n.Seat(keyOf(c.tls.ConnectionState())); seated {
		l[0] = 0
		if err := visit(place, n.Member(seat), looking(n), seen.fetch(&l)); err != nil {
			return err
		}
	} else {
		return errUnknownKey
	}
	_, err := c.tls.Write(seen[:])
	return err
}
