package packing

import (
	"slices"
	"sort"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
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
func (c *Core) Readable() (all spans.Set[wire.Slot]) {
	held := []spans.Set[wire.Slot]{c.holds()}
	for member := range uint8(c.members().Size()) {
		if member != c.position && !c.isSilent(member) {
			held = append(held, c.turns.peers[member].holds)
		}
	}
	for _, r := range c.catalog.runs {
		for _, s := range spans.InAtLeast(int(r.needed), held...) {
			all = all.With(spans.Of(max(s.After, r.slots.After), min(s.Until, r.slots.Until)))
		}
	}
	return all
}

// reviewBroken goes through the catalog only if more members lack something than its oldest packs bear.
func (c *Core) reviewBroken() {
	h, peers := &c.held, c.turns.peers[:c.members().Size()]
	if c.noteLacks(c.position, c.lacks()); !h.recount {
		return
	}
	count := func(peers []peer, lacks func(spans.Set[wire.Slot]) bool) (count int) {
		for i := range peers {
			if lacks(peers[i].lacks) {
				count++
			}
		}
		return count
	}
	margin := pack.MarginAt(c.cfg.Network.FirstSize(c.group), c.cfg.Network.FirstThresholds(c.group))
	if h.recount, h.broken = false, nil; count(peers, func(s spans.Set[wire.Slot]) bool { return len(s) > 0 }) <= margin {
		return
	}
	for i := range c.catalog.packs {
		p := &c.catalog.packs[i].Pack
		lacking := count(peers[:min(int(p.Coding.Shards), len(peers))], func(s spans.Set[wire.Slot]) bool {
			at := sort.Search(len(s), func(i int) bool { return s[i].Until >= p.Last })
			return at < len(s) && s[at].After < p.First
		})
		if lacking > int(p.Coding.Shards-p.Coding.Needed) {
			h.broken = h.broken.With(p.Slots())
		}
	}
}
