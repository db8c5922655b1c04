package merkle

import (
	"math/bits"
	"sort"

	"harborline.example/harborline/internal/base/sig"
)

// Shared is a Tree with a value at each leaf. It never changes, and shares its nodes with the trees that are made from it.
// The zero value has no leaves.
type Shared[V any] struct {
	top   *sharedNode[V]
	count int
}

type sharedNode[V any] struct {
	hash        sig.Hash
	left, right *sharedNode[V]
	value       V // of a leaf
}

// Leaf is one of a Shared.
type Leaf[V any] struct {
	Index int
	Hash  sig.Hash
	Value V
}

// leftCount is how many of a node's leaves are under its left child.
func leftCount(count int) int { return 1 << (bits.Len(uint(count-1)) - 1) }

// NewShared takes every leaf, in order. There must be one at least.
func NewShared[V any](leaves []Leaf[V]) Shared[V] { return Shared[V]{count: len(leaves)}.With(leaves) }

// With returns the tree in which some leaves, given in order, are replaced.
func (t Shared[V]) With(leaves []Leaf[V]) Shared[V] {
	return Shared[V]{t.top.with(0, t.count, leaves), t.count}
}

func (n *sharedNode[V]) with(first, count int, leaves []Leaf[V]) *sharedNode[V] {
	if len(leaves) == 0 {
		return n
	}
	if count == 1 {
		return &sharedNode[V]{hash: leaves[0].Hash, value: leaves[0].Value}
	}
	var next sharedNode[V]
	if n != nil {
		next = *n
	}
	left := leftCount(count)
	split := sort.Search(len(leaves), func(i int) bool { return leaves[i].Index >= first+left })
	next.left, next.right = next.left.with(first, left, leaves[:split]), next.right.with(first+left, count-left, leaves[split:])
	next.hash = Join(&next.left.hash, &next.right.hash)
	return &next
}

// Len is the number of leaves.
func (t Shared[V]) Len() int { return t.count }

// Root is that of a Tree over the same leaves.
func (t Shared[V]) Root() sig.Hash { return t.top.hash }

// At returns a leaf's value.
func (t Shared[V]) At(index int) V {
	n := t.top
	for count := t.count; count > 1; {
		if left := leftCount(count); index < left {
			n, count = n.left, left
		} else {
			n, index, count = n.right, index-left, count-left
		}
	}
	return n.value
}

// Prove returns a leaf's value, and the siblings on the way up from it.
func (t Shared[V]) Prove(index int) (V, []sig.Hash) {
	n, at := t.top, bits.Len(uint(t.count-1))
	proof := make([]sig.Hash, at)
	for count := t.count; count > 1; {
		at--
		if left := leftCount(count); index < left {
			n, proof[at], count = n.left, n.right.hash, left
		} else {
			n, proof[at], index, count = n.right, n.left.hash, index-left, count-left
		}
	}
	return n.value, proof[at:]
}
