package sig

import (
	"crypto/rand"
	"crypto/subtle"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"harborline.example/harborline/internal/codec"
)

// MAC vouches for a digest to one receiver, as a signature does to all, at a hundredth of the cost.
type MAC [16]byte

// PairKey is the secret that two keys share.
type PairKey Hash

// Pair derives the secret that k shares with a peer, by X25519. For a peer that is no proper key it returns a
// random one, under which nobody can make a MAC.
func (k *Key) Pair(peer PublicKey) (pair PairKey) {
	if point, ok := x25519.EdPublicKeyToX25519(peer[:]); ok {
		if secret, err := x25519.X25519(x25519.EdPrivateKeyToX25519(k[:]), point); err == nil {
			return PairKey(DigestBytes("harborline/pair/1", secret))
		}
	}
	rand.Read(pair[:])
	return pair
}

// MAC is a keyed hash. Its input has a fixed length and its output is cut, so it cannot be extended.
func (p *PairKey) MAC(digest *Hash) MAC {
	sum := Digest("harborline/mac/1", (*Hash)(p), digest)
	return MAC(sum[:len(MAC{})])
}

// Verify checks a MAC.
func (p *PairKey) Verify(digest *Hash, mac MAC) bool {
	want := p.MAC(digest)
	return subtle.ConstantTimeCompare(want[:], mac[:]) == 1
}

// Code implements codec.Value.
func (m *MAC) Code(c *codec.Coder) { c.Fixed(m[:]) }
