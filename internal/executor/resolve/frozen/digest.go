package frozen

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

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
	items, ids := c.itemHashes.Root(), c.ids.Root()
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
			c.itemHashes.Set(it.position, sig.Hash{})
			c.recycle(it)
		} else {
			c.itemHashes.Set(it.position, c.hash(it))
			c.recountLarge(it)
		}
	}
	clear(c.dirty)
	c.dirty = c.dirty[:0]
	c.digest = c.hasher.Digest("harborline/resolution/1", (*summary)(c))
}
