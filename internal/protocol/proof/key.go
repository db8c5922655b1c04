package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// KeyQuery is the query, which executors answer for every chain, that takes a KeyQuestion and returns a KeyAnswer.
const KeyQuery = "_proof"

// The shape of a chain's state tree.
const (
	PathBytes    = 20
	LeafBytes    = PathBytes + sha256.Size
	BucketLeaves = 8 // the most that are hashed as one list
	FanOut       = 4
)

// Hex is bytes that JSON has in hex.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// KeyQuestion names a key as it is stored.
type KeyQuestion struct {
	Key Hex `json:"key"`
}

// KeyAnswer is a key's value, which is empty if it has none, and an encoded KeyPath.
type KeyAnswer struct {
	Value Hex `json:"value"`
	Path  Hex `json:"path"`
}

// ContentOf commits to a chain's final state, and to all else that the rules keep.
func ContentOf(tree, rest sig.Hash) sig.Hash {
	return sig.DigestHashes("harborline/chain-content/1", tree, rest)
}

// RootOf is a chain's root. At genesis the link is zero.
func RootOf(content, link sig.Hash) sig.Hash {
	return sig.DigestHashes("harborline/chain-root/2", content, link)
}

// KeyPath leads from a chain's root to where a key is, or would be.
type KeyPath struct {
	Rest, Link sig.Hash // as for ContentOf and RootOf
	Siblings   []byte   // for each fork from the top, the hashes of its three other children
	Bucket     []byte   // the leaves at the end
}

const siblingBytes = (FanOut - 1) * sha256.Size

// Code implements codec.Value.
func (p *KeyPath) Code(c *codec.Coder) {
	c.Version(1)
	p.Rest.Code(c)
	p.Link.Code(c)
	c.Bytes(&p.Siblings, 4*PathBytes*siblingBytes)
	c.Bytes(&p.Bucket, BucketLeaves*LeafBytes)
	if len(p.Siblings)%siblingBytes != 0 || len(p.Bucket)%LeafBytes != 0 {
		c.Fail("a path has a part of a fork or of a leaf")
	}
}

// Verify checks that a key has this value, or none, in the state with a root.
func (a *KeyAnswer) Verify(root sig.Hash, key []byte) error {
	var p KeyPath
	if err := codec.Decode(a.Path, &p); err != nil {
		return err
	}
	path, hash, shown := sha256.Sum256(key), sig.Hash{}, sha256.Sum256(nil)
	for leaf := range slices.Chunk(p.Bucket, LeafBytes) {
		if bytes.HasPrefix(leaf, path[:PathBytes]) {
			shown = [sha256.Size]byte(leaf[PathBytes:])
		}
	}
	if shown != sha256.Sum256(a.Value) {
		return errors.New("the proof shows another value for this key")
	}
	if len(p.Bucket) > 0 {
		hash = sha256.Sum256(p.Bucket)
	}
	for depth := len(p.Siblings)/siblingBytes - 1; depth >= 0; depth-- {
		others, at := p.Siblings[depth*siblingBytes:][:siblingBytes], int(path[depth/4]>>(6-depth%4*2))%FanOut*sha256.Size
		hash = sha256.Sum256(slices.Concat(others[:at], hash[:], others[at:]))
	}
	if RootOf(ContentOf(hash, p.Rest), p.Link) != root {
		return errors.New("the proof does not lead from this key to this root")
	}
	return nil
}
