package resolve

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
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
	if it.logHash == nil {
		it.logHash = new(sig.Digest("harborline/item-entry/2", (*itemEntry)(it)))
	}
	return sig.Digest("harborline/item/2", (*hashedItem)(it))
}

type hashedItem item

func (it *hashedItem) Code(c *codec.Coder) {
	it.logHash.Code(c)
	(*item)(it).codeProgress(c)
}

// slotOutcomes is a link in the chain of all outcomes and writes. Only a migration writes without outcomes.
type slotOutcomes sealer

func (s *slotOutcomes) Code(c *codec.Coder) {
	root, count := s.out.Tree.Root(), uint64(len(s.out.Outcomes))
	s.outcomes.Code(c)
	root.Code(c)
	codec.Uint(c, &s.out.Slot)
	codec.Uint(c, &count)
	for i := range s.out.Writes {
		w := &s.out.Writes[i]
		c.String(&w.Key, maxStored)
		c.Bytes(&w.Value, maxStored)
	}
}

// summary is what the digest is taken of.
type summary struct {
	progress
	items, ids sig.Hash
	reports    []sig.Hash // the unconfirmed ones
	growth     growth
	migration  migration
	closed     []cohort
	gas        gasBudget
	alarm      wire.Slot
}

func (s *summary) Code(c *codec.Coder) {
	s.progress.Code(c)
	s.items.Code(c)
	s.ids.Code(c)
	codec.List(c, &s.reports, maxStored)
	s.growth.Code(c)
	s.migration.Code(c)
	codec.Uints(c, &s.closed, maxStored)
	s.gas.Code(c)
	codec.Uint(c, &s.alarm)
	s.gas.codeSlow(c)
}
