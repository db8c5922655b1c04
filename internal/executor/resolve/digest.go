package resolve

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/base/sig"
)

func (c *Chain) markDirty(it *item) {
	if !it.dirty {
		it.dirty = true
		c.dirty = append(c.dirty, it)
	}
}

// hash covers all that a snapshot holds of an item. Long arguments and messages are hashed only once.
func (it *item) hash() sig.Hash {
	const long = 512
	if len(it.room.bytes) < long {
		return sig.Digest("harborline/short-item/2", it)
	}
	if it.logHash == (sig.Hash{}) {
		it.logHash = sig.Digest("harborline/item-entry/2", (*itemEntry)(it))
	}
	return sig.Digest("harborline/item/2", (*hashedItem)(it))
}

type hashedItem item

func (it *hashedItem) Code(c *codec.Coder) {
	it.logHash.Code(c)
	(*item)(it).codeProgress(c)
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
	items, ids := c.itemHashes.Root(), c.ids.Root()
	c.progress.Code(coder)
	items.Code(coder)
	ids.Code(coder)
	codec.Each(coder, &c.unconfirmed, maxStored, func(coder *codec.Coder, r *ownReport) { r.hash.Code(coder) })
	c.growth.Code(coder)
	c.migration.Code(coder)
	codec.Uints(coder, &c.closed, maxStored)
	c.gas.Code(coder)
	codec.Uint(coder, &c.alarm)
	c.gas.codeSlow(coder)
}

// hashPiece is how many items or outcomes take long enough to hash for a thread of their own.
// Where there are items for two such threads, they go in pieces of itemPiece, so that none is waited for long.
const hashPiece, itemPiece = 256, 64

// settled is what the chain must know of an item that has changed.
type settled struct {
	position uint64
	hash     sig.Hash // zero if it is done
	grown    int      // its part of Chain.largeBytes
	spare    bool
}

// settle ends a slot for the item, and uses nothing else.
func (it *item) settle() settled {
	s := settled{position: it.position}
	if it.dirty = false; it.stage == done {
		s.spare = it.empty()
	} else {
		s.hash, s.grown = it.hash(), it.recountLarge()
	}
	return s
}

// hashItems takes in the items that have changed. While a contended chain's reports are late, nearly every call is stacked, and
// hashing it takes about as long as running it.
func (c *Chain) hashItems() {
	if len(c.dirty) == 0 {
		return
	}
	c.settled = slices.Grow(c.settled, len(c.dirty))[:len(c.dirty)]
	piece := hashPiece
	if len(c.dirty) >= 2*hashPiece {
		piece = itemPiece
	}
	parallel.Ranges(len(c.dirty), piece, func(from, to int) {
		for i := from; i < to; i++ {
			if (i-from)%prefetchEntries == 0 && len(c.dirty) >= hashPiece {
				prefetchContents(c.dirty[i:min(i+prefetchEntries, to)])
			}
			c.settled[i] = c.dirty[i].settle()
		}
	})
	for i, s := range c.settled {
		c.itemHashes.Set(s.position, s.hash)
		if c.largeBytes += s.grown; s.spare {
			c.addSpare(c.dirty[i])
		}
	}
	clear(c.dirty)
	c.dirty, c.settled = c.dirty[:0], c.settled[:0]
}

// hashOutcomes gives the output its tree, and adds it to the chain of all outcomes.
func (c *Chain) hashOutcomes() {
	out := c.out
	leaves := c.slabs.hashes.Make(len(out.Outcomes))
	parallel.Ranges(len(leaves), hashPiece, func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i] = out.Outcomes[i].Digest()
		}
	})
	out.Tree = merkle.NewIn(leaves, &c.slabs.levels, &c.slabs.hashes)
	if len(out.Outcomes) > 0 || len(out.Writes) > 0 {
		c.outcomes = c.hasher.Digest("harborline/outcomes/1", (*slotOutcomes)(c))
	}
}

func (c *Chain) updateDigest() {
	c.hashItems()
	c.digest = c.hasher.Digest("harborline/resolution/2", (*summary)(c))
}
