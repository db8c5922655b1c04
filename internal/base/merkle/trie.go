package merkle

import (
	"crypto/sha256"
	"math/bits"

	"harborline.example/harborline/internal/base/sig"
)

const (
	trieBits      = 3
	trieFanOut    = 1 << trieBits
	maxSpareNodes = 1024
)

// Trie commits to a map from integers to non-zero hashes, each of which must cover its own key. Its root depends
// on the content alone, and costs only the paths that changed, which neighbouring keys share. A node with one child
// has that child's sum, so the levels above the keys' common prefix are left out.
type Trie struct {
	top    *trieNode // nil if the trie is empty
	shift  uint      // of the digit that top goes by
	prefix uint64    // the digits above that one
	sum    sig.Hash
	spare  []*trieNode // empty ones, for reuse
}

type trieNode struct {
	filled   uint8 // a bit for each of sums that is not zero
	stale    uint8 // and for each that changed since the node's sum was taken
	children [trieFanOut]*trieNode
	sums     [trieFanOut]sig.Hash
}

// Set maps a key to a hash, or with the zero hash removes it.
func (t *Trie) Set(key uint64, sum sig.Hash) {
	if t.top == nil {
		t.top = t.newNode()
		t.shift, t.prefix = 0, key>>trieBits
	}
	for key>>t.shift>>trieBits != t.prefix {
		parent, digit := t.newNode(), t.prefix%trieFanOut
		parent.children[digit], parent.stale = t.top, 1<<digit
		t.top, t.shift, t.prefix = parent, t.shift+trieBits, t.prefix>>trieBits
	}
	n := t.top
	for shift := t.shift; shift > 0; shift -= trieBits {
		digit := key >> shift % trieFanOut
		if n.stale |= 1 << digit; n.children[digit] == nil {
			n.children[digit] = t.newNode()
		}
		n = n.children[digit]
	}
	n.sums[key%trieFanOut], n.stale = sum, n.stale|1<<(key%trieFanOut)
}

// Root commits to all keys and hashes. It is zero if there are none.
func (t *Trie) Root() sig.Hash {
	if t.top == nil || t.top.stale == 0 {
		return t.sum
	}
	t.sum = t.sumOf(t.top)
	for t.shift > 0 && bits.OnesCount8(t.top.filled) == 1 {
		old, digit := t.top, bits.TrailingZeros8(t.top.filled)
		t.top = old.children[digit]
		t.shift, t.prefix = t.shift-trieBits, t.prefix<<trieBits|uint64(digit)
		t.release(old)
	}
	if t.top.filled == 0 {
		t.release(t.top)
		t.top = nil
	}
	return t.sum
}

func (t *Trie) newNode() *trieNode {
	last := len(t.spare) - 1
	if last < 0 {
		return new(trieNode)
	}
	n := t.spare[last]
	t.spare = t.spare[:last]
	return n
}

func (t *Trie) release(n *trieNode) {
	if n != nil && len(t.spare) < maxSpareNodes {
		*n = trieNode{}
		t.spare = append(t.spare, n)
	}
}

func (t *Trie) sumOf(n *trieNode) sig.Hash {
	for ; n.stale != 0; n.stale &= n.stale - 1 {
		i := bits.TrailingZeros8(n.stale)
		if n.children[i] != nil {
			n.sums[i] = t.sumOf(n.children[i])
		}
		if n.filled |= 1 << i; n.sums[i] == (sig.Hash{}) {
			t.release(n.children[i])
			n.filled, n.children[i] = n.filled&^(1<<i), nil
		}
	}
	switch bits.OnesCount8(n.filled) {
	case 0:
		return sig.Hash{}
	case 1:
		return n.sums[bits.TrailingZeros8(n.filled)]
	}
	buf := append(make([]byte, 0, 1+trieFanOut*sha256.Size), 2) // no tag or Merkle node starts so
	for rest := n.filled; rest != 0; rest &= rest - 1 {
		buf = append(buf, n.sums[bits.TrailingZeros8(rest)][:]...)
	}
	return sha256.Sum256(buf)
}

// Clone returns a trie that can be changed apart from this one.
func (t *Trie) Clone() Trie {
	return Trie{top: t.top.clone(), shift: t.shift, prefix: t.prefix, sum: t.sum}
}

func (n *trieNode) clone() *trieNode {
	if n == nil {
		return nil
	}
	copied := *n
	for i, child := range n.children {
		copied.children[i] = child.clone()
	}
	return &copied
}
