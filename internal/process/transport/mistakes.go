package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// What only an operator can put right is logged as a warning. A peer that is merely down is not.

var (
	errOtherNode  = errors.New("another node answers at its address")
	errUnknownKey = errors.New("the peer's key is not in the registry")
	errOwnKey     = errors.New("the peer has this node's key")
)

// warnOfMistake takes the error of a failed attempt to connect.
func (t *Transport) warnOfMistake(peer peerID, err error) {
	var cause string
	dns, unresolved := errors.AsType[*net.DNSError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case errors.Is(err, errOtherNode), errors.Is(err, errUnknownKey):
		cause = "another node answers at its address, or this node's registry is out of date"
	case unresolved && dns.IsNotFound:
		cause = "its host's name is not known"
	case notTLS:
		cause = "another program answers at its address"
	case strings.HasSuffix(err.Error(), "no application protocol"): // crypto/tls has no type for a peer's alert
		cause = "the node at its address has another genesis file, or runs a newer release"
	}
	if cause != "" && time.Since(t.warned) >= warnEvery {
		t.warned = time.Now()
		t.Log.Warn("no link to a peer: "+cause, "peer", t.nameOf(peer), "address", t.addressOf(peer))
	}
}

// ErrCopy says that another process has a node's key and its address.
var ErrCopy = errors.New("another process with this node's key answers at its address")

// DialSelf returns nil if this process proves a node's key at its address, and ErrCopy
// if another does.
func DialSelf(ctx context.Context, network *wire.Network, address string, key *sig.Key) error {
	identity, err := newIdentity(key)
	if err != nil {
		return err
	}
	t := &Transport{Config: Config{Network: network}, identity: identity}
	dialer := tls.Dialer{Config: t.tlsConfig(func(_ wire.NodeID, as listing) error {
		if as.member.Key != key.Public() {
			return errOtherNode
		}
		return nil
	})}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	if socket.(*tls.Conn).ConnectionState().PeerCertificates[0].SerialNumber.Cmp(processSerial) != 0 {
		return ErrCopy
	}
	return nil
}
