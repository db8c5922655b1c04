package resolve

import (
	"crypto/sha256"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

const (
	trieBits   = 4
	trieFanOut = 1 << trieBits
)

// hashTrie commits to a map from integers to non-zero hashes. Its root depends on the content alone, and costs
// only the paths that changed, which neighbouring keys share.
type hashTrie struct {
	sums     [trieFanOut]sig.Hash // zero where there is nothing
	children [trieFanOut]*hashTrie
	stale    uint16 // a bit for each child that changed since its sum was taken
	changed  bool
	sum      sig.Hash
}

// set maps a key to a hash, or with the zero hash removes it.
func (t *hashTrie) set(key uint64, sum sig.Hash) {
	for shift := 64 - trieBits; shift > 0; shift -= trieBits {
		digit := key >> shift % trieFanOut
		if t.children[digit] == nil {
			t.children[digit] = new(hashTrie)
		}
		t.stale, t.changed = t.stale|1<<digit, true
		t = t.children[digit]
	}
	t.sums[key%trieFanOut], t.changed = sum, true
}

func (t *hashTrie) root() sig.Hash {
	if !t.changed {
		return t.sum
	}
	buf := append(make([]byte, 0, 1+trieFanOut*(1+sha256.Size)), 2) // no tag or Merkle node starts so
	for i := range t.sums {
		if t.stale&(1<<i) != 0 {
			if t.sums[i] = t.children[i].root(); t.sums[i] == (sig.Hash{}) {
				t.children[i] = nil
			}
		}
		if t.sums[i] != (sig.Hash{}) {
			buf = append(append(buf, byte(i)), t.sums[i][:]...)
		}
	}
	if t.stale, t.changed, t.sum = 0, false, (sig.Hash{}); len(buf) > 1 {
		t.sum = sha256.Sum256(buf)
	}
	return t.sum
}

func (c *Chain) markDirty(it *item) {
	if !it.dirty {
		it.dirty = true
		c.dirty = append(c.dirty, it)
	}
}

// hash covers all that a snapshot holds of an item. Arguments may be long, so they are hashed only once.
func (it *item) hash() sig.Hash {
	if it.logHash == (sig.Hash{}) {
		it.logHash = sig.Digest("harborline/item-entry/1", (*itemEntry)(it))
	}
	return sig.Digest("harborline/item/1", (*hashedItem)(it))
}

type hashedItem item

func (it *hashedItem) Code(c *codec.Coder) {
	it.logHash.Code(c)
	(*item)(it).codeProgress(c)
}

func (c *Chain) chainOutcomes(root sig.Hash, count int) {
	c.outcomes = sig.Digest("harborline/outcomes/1", &c.outcomes, &root, codec.Func(func(coder *codec.Coder) {
		codec.Uint(coder, &c.slot)
		codec.Uint(coder, new(uint64(count)))
	}))
}

func (c *Chain) updateDigest() {
	for _, it := range c.dirty {
		if it.dirty = false; it.stage == done {
			c.itemHashes.set(it.position, sig.Hash{})
		} else {
			c.itemHashes.set(it.position, it.hash())
		}
	}
	clear(c.dirty)
	c.dirty = c.dirty[:0]
	items, ids := c.itemHashes.root(), c.ids.hashes.root()
	c.digest = sig.Digest("harborline/resolution/1", &c.progress, &items, &ids, codec.Func(func(coder *codec.Coder) {
		codec.Each(coder, &c.unconfirmed, maxStored, func(coder *codec.Coder, r *ownReport) { r.hash.Code(coder) })
	}))
}
