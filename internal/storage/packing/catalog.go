package packing

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
)

// No slice shows a pack. So the sequencers name the slot that ordered the group's newest, and its block names the slot of the one before.
// That walk takes a block for each pack, and lost slots end it. So a node that is far behind takes what more of its peers say than may lie.

type catalog struct {
	packs   []wire.CatalogEntry
	runs    []run
	words   [wire.MaxMembers]wire.Packed // the latest, by sequencer
	through wire.Slot                    // no slot up to here has ordered a pack that the list lacks

	askedAt  wire.Slot // the newest, when the node last asked out of turn
	walk     *blockAsk // nil unless the node is walking back
	walkedAt int       // the tick in which it last came nearer

	told map[uint8][]wire.CatalogEntry // by member: what follows the packs
}

// run is consecutive packs with the same number of stripes, of which none is empty.
type run struct {
	slots          spans.Span[wire.Slot]
	shards, needed uint8 // the most that any needs
}

func (g *catalog) add(o wire.CatalogEntry) {
	p, last := &o.Pack, len(g.runs)-1
	switch g.packs = append(g.packs, o); {
	case p.Empty():
	case last >= 0 && g.runs[last].shards == p.Coding.Shards && g.runs[last].slots.Until == p.First-1:
		g.runs[last].slots.Until, g.runs[last].needed = p.Last, max(g.runs[last].needed, p.Coding.Needed)
	default:
		g.runs = append(g.runs, run{p.Slots(), p.Coding.Shards, p.Coding.Needed})
	}
}

// striped has the slots of the packs in which a member has a stripe.
func (g *catalog) striped(member uint8) (all spans.Set[wire.Slot]) {
	for _, r := range g.runs {
		if member < r.shards {
			all = all.With(r.slots)
		}
	}
	return all
}

func (g *catalog) newest() wire.CatalogEntry {
	if len(g.packs) == 0 {
		return wire.CatalogEntry{}
	}
	return g.packs[len(g.packs)-1]
}

func (g *catalog) packed() wire.Slot { return g.newest().Pack.Last }

// after returns the packs that end past a slot.
func (g *catalog) after(slot wire.Slot) []wire.CatalogEntry {
	at, _ := slices.BinarySearchFunc(g.packs, slot+1, func(o wire.CatalogEntry, slot wire.Slot) int { return cmp.Compare(o.Pack.Last, slot) })
	return g.packs[at:]
}

// find returns the pack that has a slot, or nil.
func (g *catalog) find(slot wire.Slot) *wire.Pack {
	if slot == 0 || slot > g.packed() {
		return nil
	}
	return &g.after(slot - 1)[0].Pack
}

// After returns the ordered packs that end past a slot. The caller must not change them, and may read them in a Work.
func (c *Core) After(slot wire.Slot) []wire.CatalogEntry { return slices.Clip(c.catalog.after(slot)) }

// KnownThrough is a slot up to which the node knows of every pack that was ordered.
func (c *Core) KnownThrough() wire.Slot { return c.catalog.through }

// Needed is the most stripes that any ordered pack needs, or zero if there is none.
func (c *Core) Needed() (needed uint8) {
	for _, r := range c.catalog.runs {
		needed = max(needed, r.needed)
	}
	return needed
}

// Learning reports whether the node is about to know of more packs. That is so after a start too.
func (c *Core) Learning() bool {
	g := &c.catalog
	return (g.walk != nil || g.through == 0) && c.ticks-g.walkedAt < 2*blockPatience
}

// askPacked asks once a second, and at each tick while the node waits for the answer.
func (c *Core) askPacked() {
	if c.ticks%ticksPerSecond == 1 || c.turns.certifiedAt == c.ticks-1 || c.awaitsWord() {
		c.cfg.Send(new(wire.AskPacked), c.cfg.Network.Sequencers().Nodes...)
	}
	if c.ticks%ticksPerSecond == 1 && c.catalog.walk != nil {
		c.askCatalog()
	}
}

// askAwaited keeps a node that has started from waiting for a tick before it is ready.
func (c *Core) askAwaited() {
	if _, newest := c.host.Slots(); newest != c.catalog.askedAt && c.awaitsWord() {
		c.catalog.askedAt = newest
		c.cfg.Send(new(wire.AskPacked), c.cfg.Network.Sequencers().Nodes...)
	}
}

func (c *Core) awaitsWord() bool {
	_, newest := c.host.Slots()
	awaited := c.host.Awaited()
	return c.catalog.through < awaited && (newest >= awaited || c.catalog.through == 0)
}

func (c *Core) hearPacked(sequencer uint8, m *wire.Packed) {
	c.catalog.words[sequencer] = *m
	c.followLog()
}

// followLog goes only by what more sequencers say than may lie.
func (c *Core) followLog() {
	g, sequencers := &c.catalog, c.cfg.Network.Sequencers()
	var agreeing []wire.Slot
	named, next := map[wire.Slot]int{}, wire.Slot(0)
	for _, word := range g.words[:sequencers.Size()] {
		if word.At <= g.newest().At {
			agreeing = append(agreeing, word.Slot)
		} else if named[word.At]++; named[word.At] > sequencers.Liars {
			next = max(next, word.At)
		}
	}
	if slices.Sort(agreeing); len(agreeing) > sequencers.Liars {
		g.through = max(g.through, agreeing[len(agreeing)-1-sequencers.Liars])
	}
	if next != 0 && g.walk == nil {
		c.walkBack(next, nil)
	}
}

// walked is a pack that will join the catalog.
type walked struct {
	wire.CatalogEntry
	signed bool // its certificate may have this seat's receipt
}

// walkBack reads the block of a slot that has ordered a pack, and goes on until it meets the catalog. later has the newest first.
func (c *Core) walkBack(slot wire.Slot, later []walked) {
	g := &c.catalog
	if g.walkedAt = c.ticks; len(later) == 1 {
		c.askCatalog()
	}
	g.walk = c.getBlocks(slot, oneBlock, func(blocks []wire.FinalBlock) {
		packs := blocks[0].Block.Body.Packs
		at := slices.IndexFunc(packs, func(o wire.OrderedPack) bool { return o.Pack.Coding.Group == c.group })
		if at < 0 || packs[at].Prev < g.newest().At { // too many have lied, or it is a second log, at which the node stops
			g.walk = nil
			return
		}
		o := &packs[at]
		signed := slices.ContainsFunc(o.Receipts, func(r wire.PackReceipt) bool { return r.Index == c.position })
		if later = append(later, walked{wire.CatalogEntry{Pack: o.Pack, At: slot}, signed}); o.Prev > g.newest().At {
			c.walkBack(o.Prev, later)
			return
		}
		if g.walk = nil; o.Pack.First == g.packed()+1 {
			slices.Reverse(later)
			c.learn(later)
		}
	})
}

// learn takes the next packs.
func (c *Core) learn(next []walked) {
	clear(c.catalog.told)
	for _, w := range next {
		c.catalog.add(w.CatalogEntry)
		c.owe(&w.Pack, w.signed)
	}
	c.dropLoose()
	c.reviewRanges()
	c.followLog()
}

func (c *Core) askCatalog() {
	c.cfg.Send(&wire.AskCatalog{After: c.catalog.packed()}, c.members().Nodes...)
}

func (c *Core) serveCatalog(to wire.NodeID, m *wire.AskCatalog) {
	if later := c.catalog.after(m.After); len(later) > 0 {
		c.cfg.Send(&wire.Catalog{Entries: later[:min(len(later), wire.MaxCatalogEntries)]}, to)
	}
}

// hearCatalog takes as many of a member's packs as enough others have named too. An honest one has them from a final block.
func (c *Core) hearCatalog(from uint8, entries []wire.CatalogEntry) {
	g := &c.catalog
	if g.walk == nil || len(entries) == 0 || entries[0].Pack.First != g.packed()+1 {
		return
	}
	g.told[from] = entries
	var shared []int
	for _, other := range g.told {
		count := 0
		for count < min(len(other), len(entries)) && other[count] == entries[count] {
			count++
		}
		shared = append(shared, count)
	}
	liars := c.members().Liars
	if slices.Sort(shared); len(shared) <= liars || shared[len(shared)-1-liars] == 0 {
		return
	}
	next := make([]walked, shared[len(shared)-1-liars])
	for i := range next {
		next[i] = walked{entries[i], true}
	}
	g.walk.done, g.walk = nil, nil
	if c.learn(next); g.walk != nil {
		c.askCatalog()
	}
}
