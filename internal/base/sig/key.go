package sig

import (
	"crypto/rand"
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harborline.example/harborline/internal/base/codec"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// PublicKey names a user or a node.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature of a digest.
type Signature [ed25519.SignatureSize]byte

// Seed is the secret from which a key is derived.
type Seed [ed25519.SeedSize]byte

// Key is a private key: its seed, then its public key.
type Key [ed25519.PrivateKeySize]byte

// NewKey derives a key from its seed.
func NewKey(seed Seed) *Key { return (*Key)(ed25519.NewKeyFromSeed(seed[:])) }

// GenerateKey returns a random key.
func GenerateKey() *Key {
	var seed Seed
	rand.Read(seed[:])
	return NewKey(seed)
}

// Seed returns the key's secret.
func (k *Key) Seed() Seed { return Seed(k[:ed25519.SeedSize]) }

// Public returns the key's public half.
func (k *Key) Public() PublicKey { return PublicKey(k[ed25519.SeedSize:]) }

// Sign signs a digest. The same digest always gives the same signature.
func (k *Key) Sign(digest Hash) Signature { return Signature(ed25519.Sign(k[:], digest[:])) }

// Verify checks one signature. A Batch is cheaper for several.
func (p PublicKey) Verify(digest Hash, signature Signature) bool {
	return ed25519.VerifyWithOptions(p[:], digest[:], signature[:], zip215)
}

// Derivable reports whether some seed could give a key. That holds for about one in 16 of all strings of 32 bytes.
func Derivable(p PublicKey) bool {
	point := curve.NewEdwardsPoint()
	_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&p))
	return err == nil && point.IsTorsionFree() && !point.IsSmallOrder()
}

// Code implements codec.Value.
func (p *PublicKey) Code(c *codec.Coder) { c.Fixed(p[:]) }

// Code implements codec.Value.
func (s *Signature) Code(c *codec.Coder) { c.Fixed(s[:]) }

func (p PublicKey) String() string { return hex.EncodeToString(p[:]) }

// MarshalText writes hex.
func (p PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText reads hex.
func (p *PublicKey) UnmarshalText(text []byte) error { return decodeHex(p[:], text) }

// MarshalText writes hex.
func (s Seed) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads hex.
func (s *Seed) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }
