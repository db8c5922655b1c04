package packing

import (
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
)

// A pack is broken while so many members say that they lack it that the others cannot rebuild it. That takes more faults than the
// margin. The node then owes its shards of those slots again, and not its stripe. So whatever can still be read is saved as shards,
// and a recovery or a search for lost batches finds the rest as it finds any lost batch.

// maxToldSpans bounds what a member tells of the packs that it lacks. The later ones follow as the earlier ones are broken or mended.
const maxToldSpans = 1024

// Broken has the slots of the packs that are broken now.
func (c *Core) Broken() spans.Set[wire.Slot] { return c.held.broken }

// lacks is what the node tells. It goes on naming a pack that it has taken for broken, so that a new member learns of that too.
func (c *Core) lacks() spans.Set[wire.Slot] {
	all := c.host.Unpacked()
	for _, s := range c.held.lost[:min(len(c.held.lost), maxToldSpans)] {
		all = all.With(s)
	}
	return all[:min(len(all), maxToldSpans)]
}

func (c *Core) noteLacks(member uint8, lacks spans.Set[wire.Slot]) {
	if p := &c.turns.peers[member]; isTellable(lacks) && !slices.Equal(lacks, p.lacks) {
		p.lacks, c.held.recount = lacks, true
	}
}

func isTellable(s spans.Set[wire.Slot]) bool { return len(s) <= maxToldSpans && s.Sound() }

// holds is what the node tells.
func (c *Core) holds() spans.Set[wire.Slot] {
	if c.held.doubts > 0 || c.watch.silent() {
		return nil
	}
	all := c.catalog.striped(c.position).Without(c.held.unheld...).Without(c.host.Unpacked()...)
	return all[:min(len(all), maxToldSpans)]
}

// Readable has the slots of the packs whose stripes enough members hold, by what they say now. After a disaster a few nodes may be
// alone with a pack's last shards, and nobody is there to say that it is broken.
func (c *Core) Readable() spans.Set[wire.Slot] {
	held := []spans.Set[wire.Slot]{c.holds()}
	for member := range uint8(c.members().Size()) {
		if member != c.position && !c.isSilent(member) {
			held = append(held, c.turns.peers[member].holds)
		}
	}
	return c.catalog.among(func(coding wire.Coding) spans.Set[wire.Slot] { return spans.InAtLeast(int(coding.Needed), held...) })
}

func (c *Core) reviewBroken() {
	h := &c.held
	if c.noteLacks(c.position, c.lacks()); !h.recount {
		return
	}
	h.recount, h.broken = false, c.catalog.among(func(coding wire.Coding) spans.Set[wire.Slot] {
		var lacked []spans.Set[wire.Slot]
		for member := range coding.Shards {
			lacked = append(lacked, c.turns.peers[member].lacks)
		}
		return spans.InAtLeast(int(coding.Shards-coding.Needed)+1, lacked...)
	})
}
