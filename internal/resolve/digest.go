package resolve

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

func (c *Chain) markDirty(it *item) {
	if !it.dirty {
		it.dirty = true
		c.dirty = append(c.dirty, it)
	}
}

// hash covers all that a snapshot holds of an item. Long arguments and messages are hashed only once.
func (c *Chain) hash(it *item) sig.Hash {
	const long = 512
	if len(it.room.bytes) < long {
		return c.hasher.Digest("harborline/short-item/2", it)
	}
	if it.logHash == (sig.Hash{}) {
		it.logHash = c.hasher.Digest("harborline/item-entry/2", (*itemEntry)(it))
	}
	return c.hasher.Digest("harborline/item/2", (*hashedItem)(it))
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
}

func (c *Chain) updateDigest() {
	for _, it := range c.dirty {
		it.dirty = false
		if it.stage == done {
			c.itemHashes.Set(it.position, sig.Hash{})
			c.recycle(it)
		} else {
			c.itemHashes.Set(it.position, c.hash(it))
			c.recountLarge(it)
		}
	}
	clear(c.dirty)
	c.dirty = c.dirty[:0]
	c.digest = c.hasher.Digest("harborline/resolution/2", (*summary)(c))
}
