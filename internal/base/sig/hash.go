// Package sig holds the network's cryptography: SHA-256 with domain tags, and Ed25519 under ZIP-215 rules, under
// which batch and single checks always agree. Users may also sign with an Ethereum wallet or a passkey. Only digests are
// ever signed.
package sig

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"sync"

	"harborline.example/harborline/internal/base/codec"
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Hasher makes one Digest after another in the same memory. The zero value is ready.
type Hasher struct {
	sha    hash.Hash
	stream codec.Stream
	sum    Hash
}

// Digest is the package's Digest.
func (h *Hasher) Digest(tag string, values ...codec.Value) Hash {
	if h.sha == nil {
		h.sha = sha256.New()
	}
	h.sha.Reset()
	h.stream.Write(h.sha, tag, values...)
	h.sha.Sum(h.sum[:0])
	return h.sum
}

var hashers = sync.Pool{New: func() any { return new(Hasher) }}

// Digest hashes tag, a zero byte and the values' encodings. A tag names one format and its version.
func Digest(tag string, values ...codec.Value) Hash {
	h := hashers.Get().(*Hasher)
	defer hashers.Put(h)
	return h.Digest(tag, values...)
}

// DigestBytes is Digest for data that is already encoded. It does not copy the data.
func DigestBytes(tag string, data []byte) (sum Hash) {
	var prefix [64]byte
	h := sha256.New()
	h.Write(append(append(prefix[:0], tag...), 0))
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}

// NewDigest is DigestBytes for data that comes in pieces.
func NewDigest(tag string) hash.Hash {
	h := sha256.New()
	h.Write(append([]byte(tag), 0))
	return h
}

// DigestHashes is Digest for two hashes, which it keeps off the heap.
func DigestHashes(tag string, first, second Hash) Hash {
	data := append(append(make([]byte, 0, 4*sha256.Size), tag...), 0)
	return sha256.Sum256(append(append(data, first[:]...), second[:]...))
}

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Coder) { c.Fixed(h[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hex.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

func decodeHex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hex digits, got %d characters", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
