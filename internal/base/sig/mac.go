package sig

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"harborline.example/harborline/internal/base/codec"
)

// MAC vouches for a digest to one receiver, as a signature does to all, at a hundredth of the cost.
type MAC [macBytes]byte

const macBytes = 16

// maxReceivers is as many as one byte can number.
const maxReceivers = 256

// MACs is one digest's MAC for each receiver of a list that both sides know.
type MACs []byte

// For returns the MAC of a receiver, or zeros, which do not hold, if the list is too short.
func (m MACs) For(receiver int) (mac MAC) {
	if len(m) >= (receiver+1)*macBytes {
		mac = MAC(m[receiver*macBytes:])
	}
	return mac
}

// Trim returns the MACs of the first so many receivers, in memory that holds no others.
func (m MACs) Trim(receivers int) MACs {
	if len(m) <= receivers*macBytes {
		return m
	}
	return append(MACs(nil), m[:receivers*macBytes]...)
}

// Pairs makes and checks the MACs between one key and the registry's other keys. It is not safe for concurrent use.
type Pairs struct {
	key     *Key
	secrets map[PublicKey]*Hash
}

// NewPairs derives each shared secret on first use.
func NewPairs(key *Key) *Pairs { return &Pairs{key, map[PublicKey]*Hash{}} }

// Meet derives the secret for a peer ahead of its first use, which takes as long as some hundred MACs. A node
// without a key has none.
func (p *Pairs) Meet(peer PublicKey) {
	if p.key != nil {
		p.secret(peer)
	}
}

// secret is by X25519. For a peer that is no proper key, as in a vacant seat, it follows from the private key alone. So nobody
// else can make a MAC under it, and a simulation still replays.
func (p *Pairs) secret(peer PublicKey) *Hash {
	secret := p.secrets[peer]
	if secret != nil {
		return secret
	}
	secret = new(Hash)
	*secret = DigestBytes("harborline/no-pair/1", slices.Concat(p.key[:], peer[:]))
	if point, ok := x25519.EdPublicKeyToX25519(peer[:]); ok {
		if shared, err := x25519.X25519(x25519.EdPrivateKeyToX25519(p.key[:]), point); err == nil {
			*secret = DigestBytes("harborline/pair/1", shared)
		}
	}
	p.secrets[peer] = secret
	return secret
}

// mac is a keyed hash. Its input has a fixed length and its output is cut, so it cannot be extended.
func (p *Pairs) mac(peer PublicKey, digest *Hash) MAC {
	const tag = "harborline/mac/1\x00"
	input := make([]byte, 0, len(tag)+2*len(digest)) // on the stack, unlike the arguments of Digest
	sum := sha256.Sum256(append(append(append(input, tag...), p.secret(peer)[:]...), digest[:]...))
	return MAC(sum[:macBytes])
}

// Append adds the MAC for the next receiver.
func (p *Pairs) Append(list MACs, receiver PublicKey, digest *Hash) MACs {
	mac := p.mac(receiver, digest)
	return append(list, mac[:]...)
}

// Verify checks a MAC from a peer.
func (p *Pairs) Verify(peer PublicKey, digest *Hash, mac MAC) bool {
	want := p.mac(peer, digest)
	return subtle.ConstantTimeCompare(want[:], mac[:]) == 1
}

// Code implements codec.Value.
func (m *MAC) Code(c *codec.Coder) { c.Fixed(m[:]) }

// Code implements codec.Value.
func (m *MACs) Code(c *codec.Coder) { c.Bytes((*[]byte)(m), maxReceivers*macBytes) }
