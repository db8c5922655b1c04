// Package merkle commits to a list of digests: a section's shards, a slot's slices, a slot's outcomes.
//
// Neighbours are hashed in pairs, and an odd last node moves up unchanged. Leaves must be digests under a tag of
// their own, and whoever verifies a proof must know the list's length from an authenticated source.
package merkle

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/slab"
)

// MaxProof is the length of the longest proof that decoders accept.
const MaxProof = 32

// Tree holds every level of the tree, leaves first.
type Tree [][]sig.Hash

// Join hashes two children. The first byte sets it apart from every tagged digest.
func Join(left, right *sig.Hash) sig.Hash {
	var buf [1 + 2*sha256.Size]byte
	buf[0] = 1
	copy(buf[1:], left[:])
	copy(buf[1+sha256.Size:], right[:])
	return sha256.Sum256(buf[:])
}

// parent joins the node at an index with its sibling.
func parent(index int, own, sibling *sig.Hash) sig.Hash {
	if index%2 == 0 {
		return Join(own, sibling)
	}
	return Join(sibling, own)
}

// New builds the tree over leaves, which it keeps.
func New(leaves []sig.Hash) Tree { return new(Builder).Build(leaves) }

// NewIn is New with its memory from slabs.
func NewIn(leaves []sig.Hash, levels *slab.Of[[]sig.Hash], inner *slab.Of[sig.Hash]) Tree {
	height := bits.Len(uint(len(leaves)))
	b := Builder{levels.Make(height + 1), inner.Make(len(leaves) + height)}
	return b.Build(leaves)
}

// Builder builds one tree after another in the same memory.
type Builder struct {
	levels Tree
	inner  []sig.Hash
}

// Build is New for a tree that is valid until the next call.
func (b *Builder) Build(leaves []sig.Hash) Tree {
	height := bits.Len(uint(len(leaves)))
	tree := append(slices.Grow(b.levels[:0], height+1), leaves)
	inner := slices.Grow(b.inner[:0], len(leaves)+height)
	for level := leaves; len(level) > 1; {
		start := len(inner)
		for i := 0; i+1 < len(level); i += 2 {
			inner = append(inner, Join(&level[i], &level[i+1]))
		}
		if len(level)%2 == 1 {
			inner = append(inner, level[len(level)-1])
		}
		level = inner[start:]
		tree = append(tree, level)
	}
	b.levels, b.inner = tree, inner
	return tree
}

// Root is the commitment. That of an empty list is zero.
func (t Tree) Root() sig.Hash {
	if top := t[len(t)-1]; len(top) > 0 {
		return top[0]
	}
	return sig.Hash{}
}

// Proof lists the siblings on the way up from a leaf.
func (t Tree) Proof(index int) []sig.Hash { return t.AppendProof(make([]sig.Hash, 0, len(t)-1), index) }

// AppendProof adds a leaf's Proof to a list.
func (t Tree) AppendProof(proof []sig.Hash, index int) []sig.Hash {
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			proof = append(proof, level[sibling])
		}
		index /= 2
	}
	return proof
}

// Climb returns the root that proof gives for leaf at index among count leaves, or false if its shape is wrong.
func Climb(leaf sig.Hash, index, count int, proof []sig.Hash) (sig.Hash, bool) {
	if index < 0 || index >= count {
		return sig.Hash{}, false
	}
	for ; count > 1; index, count = index/2, (count+1)/2 {
		switch {
		case index^1 >= count:
			continue
		case len(proof) == 0:
			return sig.Hash{}, false
		}
		leaf, proof = parent(index, &leaf, &proof[0]), proof[1:]
	}
	return leaf, len(proof) == 0
}

// Verify reports whether leaf stands at index among the count leaves under root.
func Verify(root, leaf sig.Hash, index, count int, proof []sig.Hash) bool {
	found, ok := Climb(leaf, index, count, proof)
	return ok && found == root
}
