package packing

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// No slice shows a pack. So the sequencers name the slot that ordered the group's newest, and its block names the slot of the one before.
// That walk takes a block for each pack, and a lost slot's block comes from a later pack, or else from stranded.go.
// A node that is far behind takes what more of its peers say than may lie.

// recentPacks stay in memory though the host's index has them, and so do as many that were looked up there.
const recentPacks = 8

type catalog struct {
	packs   []wire.CatalogEntry // the newest
	found   []wire.CatalogEntry // lately, in the index
	codings []coded
	serving wire.MemberSet               // the members for whom the index is being read
	words   [wire.MaxMembers]wire.Packed // the latest, by sequencer
	through wire.Slot                    // no slot up to here has ordered a pack that the list lacks

	askedAt  wire.Slot // the newest, when the node last asked out of turn
	walk     *blockAsk // nil unless the node is walking back
	unread   func()    // reads the walk's block from a pack again, after that has failed
	walkedAt int       // the tick in which it last came nearer

	told map[uint8][]wire.CatalogEntry // by member: what follows the packs
}

// coded has the slots of the packs with one coding, but for the empty ones.
type coded struct {
	wire.Coding
	slots spans.Set[wire.Slot]
}

func (g *catalog) add(o wire.CatalogEntry) {
	if g.packs = append(g.packs, o); o.Pack.Empty() {
		return
	}
	at := slices.IndexFunc(g.codings, func(k coded) bool { return k.Coding == o.Pack.Coding })
	if at < 0 {
		at, g.codings = len(g.codings), append(g.codings, coded{Coding: o.Pack.Coding})
	}
	g.codings[at].slots = g.codings[at].slots.With(o.Pack.Slots())
}

// trim leaves the older packs up to a slot to the index.
func (g *catalog) trim(entered wire.Slot) {
	for len(g.packs) > recentPacks && g.packs[0].Pack.Last <= entered {
		g.packs = g.packs[1:]
	}
}

// among returns the slots that pick gives for the coding of their own pack.
func (g *catalog) among(pick func(wire.Coding) spans.Set[wire.Slot]) spans.Set[wire.Slot] {
	var all []spans.Set[wire.Slot]
	for _, k := range g.codings {
		all = append(all, spans.InAtLeast(2, k.slots, pick(k.Coding)))
	}
	return spans.InAtLeast(1, all...)
}

// striped has the slots of the packs in which a member has a stripe.
func (g *catalog) striped(member uint8) spans.Set[wire.Slot] {
	return g.among(func(coding wire.Coding) spans.Set[wire.Slot] {
		if member >= coding.Shards {
			return nil
		}
		return spans.Set[wire.Slot]{{Until: g.packed()}}
	})
}

// has reports whether a slot is in a pack that is not empty.
func (g *catalog) has(slot wire.Slot) bool {
	return slices.ContainsFunc(g.codings, func(k coded) bool { return k.slots.Has(slot) })
}

func (g *catalog) newest() wire.CatalogEntry {
	if len(g.packs) == 0 {
		return wire.CatalogEntry{}
	}
	return g.packs[len(g.packs)-1]
}

func (g *catalog) packed() wire.Slot { return g.newest().Pack.Last }

// after returns the packs in memory that end past a slot.
func (g *catalog) after(slot wire.Slot) []wire.CatalogEntry {
	at, _ := slices.BinarySearchFunc(g.packs, slot+1, func(o wire.CatalogEntry, slot wire.Slot) int { return cmp.Compare(o.Pack.Last, slot) })
	return g.packs[at:]
}

// entries gives done the first packs that end past a slot, at once if they are in memory. It gets none if the index cannot be read.
func (c *Core) entries(after wire.Slot, most int, done func([]wire.CatalogEntry)) {
	if g := &c.catalog; len(g.packs) == 0 || after+1 >= g.packs[0].Pack.First {
		later := g.after(after)
		done(later[:min(len(later), most)])
	} else {
		c.host.Entered(after, most, done)
	}
}

// find is entries for the one pack that has a slot. done may get nil.
func (c *Core) find(slot wire.Slot, done func(*wire.Pack)) {
	g := &c.catalog
	has := func(o wire.CatalogEntry) bool { return o.Pack.Slots().Has(slot) }
	if at := slices.IndexFunc(g.found, has); at >= 0 {
		done(new(g.found[at].Pack))
		return
	}
	c.entries(slot-1, 1, func(found []wire.CatalogEntry) {
		if len(found) == 0 || !has(found[0]) {
			done(nil)
			return
		}
		g.found = append(g.found[max(len(g.found)+1-recentPacks, 0):], found[0])
		done(new(found[0].Pack))
	})
}

// After returns the ordered packs past the last that the index has. The caller must not change them, and may read them in a Work.
func (c *Core) After(entered wire.Slot) []wire.CatalogEntry {
	return slices.Clip(c.catalog.after(entered))
}

// Forget follows the loss of the index. The node learns of every pack again, as with a new disk.
func (c *Core) Forget() {
	g := &c.catalog
	if g.walk != nil {
		g.walk.done = nil
	}
	*g = catalog{told: map[uint8][]wire.CatalogEntry{}, serving: g.serving, walkedAt: c.ticks}
	c.reviewLots()
}

// KnownThrough is a slot up to which the node knows of every pack that was ordered.
func (c *Core) KnownThrough() wire.Slot { return c.catalog.through }

// Needed is the most stripes that any ordered pack needs, or zero if there is none.
func (c *Core) Needed() (needed uint8) {
	for _, k := range c.catalog.codings {
		needed = max(needed, k.Needed)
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
	if g := &c.catalog; c.ticks%ticksPerSecond == 1 && g.walk != nil {
		c.askCatalog()
		if again := g.unread; again != nil {
			g.unread = nil
			again()
		}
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
		unknown := g.through == 0
		g.through = max(g.through, agreeing[len(agreeing)-1-sequencers.Liars])
		if unknown {
			c.reviewLots()
		}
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
	step := func(packs []wire.OrderedPack) {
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
	}
	g.walk = c.getBlocks(slot, oneBlock, func(blocks []wire.FinalBlock) { step(blocks[0].Block.Body.Packs) })
	if c.cfg.LostSlots.Has(slot) {
		if at := slices.IndexFunc(later, func(w walked) bool { return w.Pack.Slots().Has(slot) && !w.Pack.Empty() }); at >= 0 {
			c.walkInPack(g.walk, new(later[at].Pack), slot, step)
		} else if packs := c.strandedAt(slot, later); packs != nil {
			g.walk.done = nil
			step(packs)
		}
	}
}

// walkInPack ends a walk's wait for the sequencers. The log has ordered the pack, so its blocks are the log's.
func (c *Core) walkInPack(walk *blockAsk, p *wire.Pack, slot wire.Slot, step func([]wire.OrderedPack)) {
	c.loadAt(p, pack.Blocks, wire.Place{Slot: slot}, failedParts{}, func(blocks *part, _ *shortfall) {
		switch {
		case walk.ended():
		case blocks == nil:
			c.catalog.unread = func() { c.walkInPack(walk, p, slot, step) }
		default:
			walk.done = nil
			step(blocks.packs[slot])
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
	c.reviewLots()
	c.followLog()
}

func (c *Core) askCatalog() {
	c.cfg.Send(&wire.AskCatalog{After: c.catalog.packed()}, c.members().Nodes...)
}

func (c *Core) serveCatalog(to uint8, m *wire.AskCatalog) {
	if m.After >= c.catalog.packed() || !c.catalog.serving.Add(to) {
		return
	}
	c.entries(m.After, wire.MaxCatalogEntries, func(later []wire.CatalogEntry) {
		c.catalog.serving.Remove(to)
		c.cfg.Send(&wire.Catalog{Entries: later}, c.members().Nodes[to])
	})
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
