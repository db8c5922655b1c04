package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"math/big"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// processSerial tells this process's certificates from those of another with the same key.
var processSerial, _ = rand.Int(rand.Reader, big.NewInt(math.MaxInt64)) // crypto/rand does not fail

// newIdentity wraps a node's key in a certificate, of which peers read nothing but the key.
func newIdentity(key *sig.Key) (tls.Certificate, error) {
	private := ed25519.PrivateKey(key[:])
	template := &x509.Certificate{SerialNumber: processSerial}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, err
}

// listing is a peer's entry in the registry as a handshake found it.
type listing struct {
	network *wire.Network
	role    wire.Role
	member  wire.Member
	changes uint32 // of the last registry that is known to have it
}

// stands reports whether the peer still has a seat, at that address. It looks again only when the registry has changed.
func (l *listing) stands() bool {
	if changes := l.network.Changes(); changes != l.changes {
		n := l.network.Clone()
		if seat, held := n.Seat(l.member.Key); !held || seat.Role != l.role || n.Member(seat) != l.member {
			return false
		}
		l.changes = changes
	}
	return true
}

// tlsConfig serves for both ends of a connection. accept is told a seat of the key that the peer shows; the
// handshake then proves that the peer holds it.
func (t *Transport) tlsConfig(accept func(wire.NodeID, listing) error) *tls.Config {
	return newTLSConfig(t.identity, t.protocol(), func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol == introduction(t.Network) || state.NegotiatedProtocol == questioning(t.Network) {
			return nil
		} else if slices.Contains(t.olderProtocols(), state.NegotiatedProtocol) {
			return errOutdated
		} else if state.NegotiatedProtocol != t.protocol() {
			return errors.New("the peer speaks another version, or for another network or era")
		}
		n := t.Network.Clone()
		if seat, ok := n.Seat(keyOf(state)); ok {
			return accept(seat, listing{t.Network, seat.Role, n.Member(seat), n.Registry().Changes})
		}
		return errUnknownKey
	})
}

func newTLSConfig(identity tls.Certificate, protocol string, verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{identity},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // the registry takes the place of certificate authorities
		NextProtos:                  []string{protocol},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection:            verify,
	}
}

// keyOf returns the key that a peer has shown. If that is of another kind it is zero, which has no seat.
func keyOf(state tls.ConnectionState) (key sig.PublicKey) {
	shown, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	copy(key[:], shown)
	return key
}
