package packing

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// No slice shows a pack. So the sequencers name the slot that ordered the group's newest, and its block names the slot of the one before.

// Ordered is a pack, and the slot that ordered it.
type Ordered struct {
	Pack wire.Pack
	At   wire.Slot
}

// Code implements codec.Value.
func (o *Ordered) Code(c *codec.Coder) {
	o.Pack.Code(c)
	codec.Uint(c, &o.At)
}

type catalog struct {
	packs   []Ordered
	needed  uint8                        // the most stripes that any of them needs
	words   [wire.MaxMembers]wire.Packed // the latest, by sequencer
	through wire.Slot                    // no slot up to here has ordered a pack that the list lacks

	askedAt  wire.Slot // the newest, when the node last asked out of turn
	walking  bool
	walkedAt int // the tick of the last step back
}

func (g *catalog) add(o Ordered) {
	g.packs, g.needed = append(g.packs, o), max(g.needed, o.Pack.Coding.Needed)
}

func (g *catalog) newest() Ordered {
	if len(g.packs) == 0 {
		return Ordered{}
	}
	return g.packs[len(g.packs)-1]
}

func (g *catalog) packed() wire.Slot { return g.newest().Pack.Last }

// after returns the packs that end past a slot.
func (g *catalog) after(slot wire.Slot) []Ordered {
	at, _ := slices.BinarySearchFunc(g.packs, slot+1, func(o Ordered, slot wire.Slot) int { return cmp.Compare(o.Pack.Last, slot) })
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
func (c *Core) After(slot wire.Slot) []Ordered { return slices.Clip(c.catalog.after(slot)) }

// KnownThrough is a slot up to which the node knows of every pack that was ordered.
func (c *Core) KnownThrough() wire.Slot { return c.catalog.through }

// Needed is the most stripes that any ordered pack needs, or zero if there is none.
func (c *Core) Needed() uint8 { return c.catalog.needed }

// Learning reports whether the node is about to know of more packs. That is so after a start too.
func (c *Core) Learning() bool {
	g := &c.catalog
	return (g.walking || g.through == 0) && c.ticks-g.walkedAt < 2*blockPatience
}

// askPacked asks once a second, and at each tick while the node waits for the answer.
func (c *Core) askPacked() {
	if c.ticks%ticksPerSecond == 1 || c.turns.certifiedAt == c.ticks-1 || c.awaitsWord() {
		c.cfg.Send(new(wire.AskPacked), c.cfg.Network.Sequencers().Nodes...)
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
	if next != 0 && !g.walking {
		g.walking = true
		c.walkBack(next, nil)
	}
}

// walked is a pack that will join the catalog.
type walked struct {
	Ordered
	signed bool // its certificate has this seat's receipt
}

// walkBack reads the block of a slot that has ordered a pack, and goes on until it meets the catalog. later has the newest first.
func (c *Core) walkBack(slot wire.Slot, later []walked) {
	g := &c.catalog
	g.walkedAt = c.ticks
	c.getBlocks(slot, oneBlock, func(blocks []wire.FinalBlock) {
		packs := blocks[0].Block.Body.Packs
		at := slices.IndexFunc(packs, func(o wire.OrderedPack) bool { return o.Pack.Coding.Group == c.group })
		if at < 0 || packs[at].Prev < g.newest().At { // too many have lied, or it is a second log, at which the node stops
			g.walking = false
			return
		}
		o := &packs[at]
		signed := slices.ContainsFunc(o.Receipts, func(r wire.PackReceipt) bool { return r.Index == c.position })
		if later = append(later, walked{Ordered{o.Pack, slot}, signed}); o.Prev > g.newest().At {
			c.walkBack(o.Prev, later)
			return
		}
		if g.walking = false; o.Pack.First != g.packed()+1 {
			return
		}
		for _, w := range slices.Backward(later) {
			g.add(w.Ordered)
			c.owe(&w.Pack, w.signed)
		}
		c.dropLoose()
		c.reviewRanges()
		c.followLog()
	})
}
