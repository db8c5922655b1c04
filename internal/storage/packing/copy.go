package packing

import (
	"slices"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// A zone with enough members has all of each batch. So one of them builds a vouched pack again, from its zone's shards and the pack's own
// blocks, and the others take their stripes from that copy. The same program gives the same root. Where it does not, as when the builder
// chose other shards to prove a section invalid, the stripes cross between zones after all. Nothing but traffic depends on a copy.

// copier returns the member of this node's zone that is to copy an offer. There is none once the zone has a draft, or has waited long.
func (c *Core) copier(o *offer) (member uint8, found bool) {
	if !c.isVouched(o) || o.pack.Empty() || o.age > c.patience/4 || c.cfg.Zone == "" {
		return 0, false
	}
	size, builder := c.members().Size(), c.builderOf(o.pack.First, o.turn)
	var near []uint8
	for i := range size {
		if member := uint8((int(builder) + i) % size); c.shareZone(member, c.position) && !c.isAbsent(member) {
			near = append(near, member)
		}
	}
	if len(near) < c.members().Shards() || slices.ContainsFunc(near, o.drafters.Has) {
		return 0, false
	}
	return near[0], true
}

func (c *Core) awaitsCopy(o *offer) bool {
	member, found := c.copier(o)
	return found && (member != c.position || !o.copied || (c.building != nil && c.building.copies == o))
}

// toCopy returns an offer of a range that this node should begin to copy, or nil.
func (c *Core) toCopy(r *open) *offer {
	for _, o := range r.offers {
		if member, found := c.copier(o); found && member == c.position && !o.copied && !o.shelved {
			return o
		}
	}
	return nil
}

// copyBlocks reads the next blocks from a draft of the pack, since each sequencer has other votes for them. A failure ends the build.
func (c *Core) copyBlocks(b *build, done func([]wire.FinalBlock)) {
	o, p := b.copies, &b.copies.pack
	from, found := c.source(o)
	read := func(extent pack.Extent, decode func(stored []byte) error, then func()) {
		c.readDraft(o, from, extent, decode, func(err error) {
			if c.building == b && err == nil {
				then()
			} else if c.building == b { // which startBuild ends
				b.failed, c.turns.due = true, true
			}
		})
	}
	if b.failed = !found; b.failed {
		c.turns.due = true
	} else if b.index == nil {
		var index *pack.Index
		read(pack.IndexExtent(p), func(stored []byte) (err error) {
			index, err = pack.DecodeIndex(p, stored)
			return err
		}, func() {
			b.index = index
			c.copyBlocks(b, done)
		})
	} else {
		var blocks []wire.FinalBlock
		frame := b.index.From(pack.Blocks, wire.Place{Slot: b.next})[0] // which a vouched pack has, and which begins with that slot
		read(frame.Extent(), func(stored []byte) error {
			return frame.Blocks(stored, func(block *wire.FinalBlock) { blocks = append(blocks, *block) })
		}, func() { done(blocks) })
	}
}
