package packing

import (
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// A pack is broken while so many members say that they lack it that the others cannot rebuild it. That takes more faults than the
// margin. The node then owes its shards of those slots again, and not its stripe. So whatever can still be read is saved as shards,
// and a recovery or a search for lost batches finds the rest as it finds any lost batch.
//
// Such a pack is restored once as many members hold it as its certificate needed, and its shards may then go again. Those may be the last
// copy of a row that has rotted, which a sample would miss. So a node that has taken a pack for broken says that it holds it only once it
// has read its whole stripe.

// maxToldSpans bounds what a member tells of the packs that it lacks. The later ones follow as the earlier ones are broken or mended.
const maxToldSpans = 1024

// Broken has the slots of the packs that are broken now.
func (c *Core) Broken() spans.Set[wire.Slot] { return c.held.broken }

// Restored has the slots that the node keeps shards of, though their packs have all their margin.
func (c *Core) Restored() spans.Set[wire.Slot] { return c.held.restored }

// lacks is what the node tells. It names a pack that it has taken for broken until that is restored, so that a new member learns of that too.
func (c *Core) lacks() spans.Set[wire.Slot] {
	all := spans.InAtLeast(1, c.host.Unpacked(), c.held.states[lost])
	return all[:min(len(all), maxToldSpans)]
}

func (c *Core) noteLacks(member uint8, lacks spans.Set[wire.Slot]) {
	if isTellable(lacks) {
		c.turns.peers[member].lacks = lacks
	}
}

func isTellable(s spans.Set[wire.Slot]) bool { return len(s) <= maxToldSpans && s.Sound() }

// holds is what the node tells.
func (c *Core) holds() spans.Set[wire.Slot] {
	if len(c.held.doubts) > 0 || c.watch.silent() {
		return nil
	}
	all := c.heldSlots().Without(c.unproven()...)
	return all[:min(len(all), maxToldSpans)]
}

// unproven has the slots whose stripes the node must read whole before it says that it holds them.
func (c *Core) unproven() spans.Set[wire.Slot] { return c.host.Unpacked().Without(c.held.readWhole...) }

// Readable has the slots of the packs whose stripes enough members hold, by what they say now. After a disaster a few nodes may be
// alone with a pack's last shards, and nobody is there to say that it is broken.
func (c *Core) Readable() spans.Set[wire.Slot] {
	return c.heldBy(func(coding wire.Coding) int { return int(coding.Needed) })
}

func (c *Core) heldBy(enough func(wire.Coding) int) spans.Set[wire.Slot] {
	held := []spans.Set[wire.Slot]{c.holds()}
	for member := range uint8(c.members().Size()) {
		if member != c.position && !c.isSilent(member) {
			held = append(held, c.turns.peers[member].holds)
		}
	}
	return c.catalog.among(func(coding wire.Coding) spans.Set[wire.Slot] { return spans.InAtLeast(enough(coding), held...) })
}

func (c *Core) reviewBroken() {
	h := &c.held
	c.noteLacks(c.position, c.lacks())
	h.broken = c.catalog.among(func(coding wire.Coding) spans.Set[wire.Slot] {
		var lacked []spans.Set[wire.Slot]
		for member := range coding.Shards {
			lacked = append(lacked, c.turns.peers[member].lacks)
		}
		return spans.InAtLeast(int(coding.Shards-coding.Needed)+1, lacked...)
	}).Without(c.Readable()...)
	unpacked := c.host.Unpacked()
	h.readWhole = spans.InAtLeast(2, h.readWhole, unpacked)
	h.restored = spans.InAtLeast(2, unpacked, c.heldBy(func(coding wire.Coding) int {
		return min(pack.Signers(c.members(), coding.Needed), c.holders(coding))
	}))
}
