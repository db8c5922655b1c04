package sig

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// KnownKey is a public key that signs often, such as a node's. It keeps tables that make checks cheaper.
type KnownKey struct {
	public   PublicKey
	expanded func() *ed25519.ExpandedPublicKey // nil, which fails every check, if the key is no curve point
}

// Know wraps a key. The tables are built on first use.
func Know(key PublicKey) KnownKey {
	return KnownKey{key, sync.OnceValue(func() *ed25519.ExpandedPublicKey {
		expanded, _ := ed25519.NewExpandedPublicKey(key[:])
		return expanded
	})}
}

// Verify checks one signature.
func (k KnownKey) Verify(digest Hash, signature Signature) bool {
	key := k.expanded()
	return key != nil && ed25519.VerifyExpandedWithOptions(key, digest[:], signature[:], zip215)
}

// Batch checks many signatures at about half the cost of checking each. The zero value is empty.
type Batch struct{ claims []claim }

type signed struct {
	key       PublicKey
	digest    Hash
	signature Signature
}

type claim struct {
	signed
	known KnownKey // if set, stands for key
}

// Add queues a user's signature.
func (b *Batch) Add(key PublicKey, digest Hash, signature Signature) {
	b.claims = append(b.claims, claim{signed: signed{key, digest, signature}})
}

// AddKnown queues a node's signature.
func (b *Batch) AddKnown(key KnownKey, digest Hash, signature Signature) {
	b.claims = append(b.claims, claim{signed{key.public, digest, signature}, key})
}

// Join queues all the signatures of another batch.
func (b *Batch) Join(other *Batch) { b.claims = append(b.claims, other.claims...) }

// Grow makes room for so many more signatures.
func (b *Batch) Grow(n int) { b.claims = slices.Grow(b.claims, n) }

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() { b.claims = b.claims[:0] }

// Len is the number of signatures queued.
func (b *Batch) Len() int { return len(b.claims) }

// minBatch is where a batch starts to gain. One of two takes longer than two checks, and allocates 8 KB.
const minBatch = 3

var verifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

// Verify says which signatures hold, in the order that they were added.
func (b *Batch) Verify() []bool {
	if len(b.claims) < minBatch {
		valid := make([]bool, len(b.claims))
		for i := range b.claims {
			valid[i] = b.claims[i].verify()
		}
		return valid
	}
	v := verifiers.Get().(*ed25519.BatchVerifier)
	defer verifiers.Put(v)
	v.Reset()
	for i := range b.claims {
		if c := &b.claims[i]; c.known.expanded != nil {
			v.AddExpandedWithOptions(c.known.expanded(), c.digest[:], c.signature[:], zip215)
		} else if key := frequent.see(&c.key); key != nil {
			v.ForceNoPublicKeyExpansion().AddExpandedWithOptions(key, c.digest[:], c.signature[:], zip215)
		} else {
			v.ForceNoPublicKeyExpansion().AddWithOptions(c.key[:], c.digest[:], c.signature[:], zip215)
		}
	}
	_, valid := v.Verify(nil)
	return valid
}

// AllValid reports whether every signature holds.
func (b *Batch) AllValid() bool { return !slices.Contains(b.Verify(), false) }

func (c *claim) verify() bool {
	if c.known.expanded != nil {
		return c.known.Verify(c.digest, c.signature)
	}
	return c.key.Verify(c.digest, c.signature)
}
