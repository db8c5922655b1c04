package resolve

import (
	"crypto/sha256"
	"math/bits"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

const (
	trieBits   = 3
	trieFanOut = 1 << trieBits
)

// hashTrie commits to a map from integers to non-zero hashes, each of which must cover its own key. Its root depends
// on the content alone, and costs only the paths that changed, which neighbouring keys share. A node with one child
// has that child's sum, so the levels above the keys' common prefix are left out.
type hashTrie struct {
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

// set maps a key to a hash, or with the zero hash removes it.
func (t *hashTrie) set(key uint64, sum sig.Hash) {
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

func (t *hashTrie) root() sig.Hash {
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

func (t *hashTrie) newNode() *trieNode {
	last := len(t.spare) - 1
	if last < 0 {
		return new(trieNode)
	}
	n := t.spare[last]
	t.spare = t.spare[:last]
	return n
}

func (t *hashTrie) release(n *trieNode) {
	if n != nil && len(t.spare) < maxSpare/trieFanOut {
		*n = trieNode{}
		t.spare = append(t.spare, n)
	}
}

func (t *hashTrie) sumOf(n *trieNode) sig.Hash {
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

func (c *Chain) markDirty(it *item) {
	if !it.dirty {
		it.dirty = true
		c.dirty = append(c.dirty, it)
	}
}

// hash covers all that a snapshot holds of an item. Long arguments and messages are hashed only once.
func (c *Chain) hash(it *item) sig.Hash {
	sum := c.hashPlain(it)
	if it.amounts != nil {
		sum = c.hashWith("harborline/item-amounts/1", sum, it.amounts)
	}
	if it.marks != (marks{}) {
		sum = c.hashWith("harborline/item-marks/1", sum, (*itemMarks)(it))
	}
	return sum
}

func (c *Chain) hashWith(tag string, sum sig.Hash, more codec.Value) sig.Hash {
	c.extended = extended{sum, more}
	return c.hasher.Digest(tag, &c.extended)
}

// extended is a hash, and a part that only some items have.
type extended struct {
	sum  sig.Hash
	more codec.Value
}

func (e *extended) Code(c *codec.Coder) {
	e.sum.Code(c)
	e.more.Code(c)
}

func (c *Chain) hashPlain(it *item) sig.Hash {
	const long = 512
	if len(it.room.bytes) < long {
		return c.hasher.Digest("harborline/short-item/1", (*shortItem)(it))
	}
	if it.logHash == (sig.Hash{}) {
		it.logHash = c.hasher.Digest("harborline/item-entry/1", (*itemEntry)(it))
	}
	return c.hasher.Digest("harborline/item/1", (*hashedItem)(it))
}

type shortItem item

func (it *shortItem) Code(c *codec.Coder) {
	(*item)(it).Code(c)
	it.ran.hashRules(c)
	it.hashStanding(c)
}

type hashedItem item

func (it *hashedItem) Code(c *codec.Coder) {
	it.logHash.Code(c)
	(*item)(it).codeProgress(c)
	it.ran.hashRules(c)
	it.hashStanding(c)
}

// slotOutcomes is a link in the chain of all outcomes and writes. Only a migration writes without outcomes.
type slotOutcomes Chain

func (c *slotOutcomes) Code(coder *codec.Coder) {
	root, count := c.out.Tree.Root(), uint64(len(c.out.Outcomes))
	c.outcomes.Code(coder)
	root.Code(coder)
	codec.Uint(coder, &c.slot)
	codec.Uint(coder, &count)
	for i := range c.out.Writes {
		w := &c.out.Writes[i]
		coder.String(&w.Key, maxStored)
		coder.Bytes(&w.Value, maxStored)
	}
}

// summary is what the digest is taken of.
type summary Chain

func (c *summary) Code(coder *codec.Coder) {
	items, ids := c.itemHashes.root(), c.ids.hashes.root()
	c.progress.Code(coder)
	items.Code(coder)
	ids.Code(coder)
	codec.Each(coder, &c.unconfirmed, maxStored, func(coder *codec.Coder, r *ownReport) { r.hash.Code(coder) })
	if c.growth.inForce() {
		c.growth.Code(coder)
	}
	if c.migration.active() {
		c.migration.Code(coder)
	}
}

func (c *Chain) updateDigest() {
	for _, it := range c.dirty {
		if it.dirty = false; it.stage == done {
			c.itemHashes.set(it.position, sig.Hash{})
			c.recycle(it)
		} else {
			c.itemHashes.set(it.position, c.hash(it))
			c.recountLarge(it)
		}
	}
	clear(c.dirty)
	c.dirty = c.dirty[:0]
	c.digest = c.hasher.Digest("harborline/resolution/1", (*summary)(c))
}
