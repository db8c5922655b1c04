package packing

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file cuts the log into lots, each of which becomes a pack. A lot ends with its range, which has a fixed number of slots. From
// version 7 of the rules on it ends sooner, with the slot that brings its sections to packBytes, or that adds a seat to the group. Its end thus
// follows from its first slot and the log, so all members find the same lots without a word.

const (
	// usualPackBytes take under 3 s at the peak. Larger packs would need more memory, and smaller ones a longer catalog.
	usualPackBytes = 128 << 20
	// Each section counts for sectionBytes more, which is about what its record and its place in a block take.
	sectionBytes = 64
	// The node works on up to openLots, within openRanges.
	openLots, openRanges = 32, 8
	// keptWeights cover a quarter of an hour at the peak. Earlier slots are read back from the sequencers.
	keptWeights = 1 << 16
)

// lot has slots that no ordered pack has yet.
type lot struct {
	first, last wire.Slot // the last is zero until it is known
	endedAt     int       // the tick in which the node read that

	next  wire.Slot       // to be weighed
	bytes uint64          // of the slots before it
	pager *follower.Pager // or nil

	turn      uint32
	waited    int      // ticks of this turn
	movedAt   int      // the tick of the last new offer, voucher or signer
	built     bool     // this node has begun its build of this turn
	restUntil int      // the tick before which it begins no other, after a failure
	offers    []*offer // by ascending turn
}

// scale has the weights of the slots that the node has read since its start, and that are not packed. It leaves out most of the empty ones.
type scale struct {
	covers  spans.Span[wire.Slot]
	weights []weight
}

type weight struct {
	slot  wire.Slot
	bytes uint64
	tick  int // in which it was read
}

// from returns the weights from a slot on.
func (s *scale) from(slot wire.Slot) []weight {
	at, _ := slices.BinarySearchFunc(s.weights, slot, func(w weight, slot wire.Slot) int { return cmp.Compare(w.slot, slot) })
	return s.weights[at:]
}

// weigh counts the group's own batches, whose sections every form of the overview lists.
func (c *Core) weigh(p *wire.ProvenSlice) weight {
	w := weight{slot: p.Header.Slot, tick: c.ticks}
	for i := range p.Slice.Batches {
		if h := &p.Slice.Batches[i].Header; h.Coding.Group == c.group {
			w.bytes += h.Length() + uint64(len(h.Sections))*sectionBytes
		}
	}
	return w
}

// Read takes each slice of the overview that the node follows.
func (c *Core) Read(p *wire.ProvenSlice) {
	s, w := &c.scale, c.weigh(p)
	if p.Slice.Prev > s.covers.Until || w.slot <= s.covers.Until { // the node has leapt, or reads the log again
		s.covers.After, s.weights = p.Slice.Prev, nil
	}
	s.covers.Until, s.weights = w.slot, append(s.weights, w)
	for len(s.weights) > keptWeights || (len(s.weights) > 0 && s.weights[0].slot <= c.catalog.packed()) {
		s.covers.After, s.weights = s.weights[0].slot, s.weights[1:]
	}
	if r := c.turns.filling; r != nil && c.measure(r) {
		c.reviewLots()
	}
}

// rangeEnd is the last slot of the range that has a slot.
func (c *Core) rangeEnd(slot wire.Slot) wire.Slot {
	return (slot + c.rangeSlots - 1) / c.rangeSlots * c.rangeSlots
}

// measure looks for a lot's end among the slots that the node has come to, and reports whether it is known.
func (c *Core) measure(r *lot) bool {
	head, _ := c.host.Slots()
	end, s := c.rangeEnd(r.first), &c.scale
	if r.last != 0 || r.first > head {
		return r.last != 0
	}
	switch {
	case c.isWhole(r):
		if end <= head {
			r.last = end
		}
	case s.covers.Has(r.next):
		c.add(r, s.from(r.next), s.covers.Until)
	case r.next <= head && r.pager == nil && c.host.Signs(): // or the answers might pass for the sequencers' newest slots
		r.pager = follower.NewPager(c.cfg, wire.Overview, r.next-1, min(end, head))
		c.readBack(r)
	}
	if later := s.from(r.last); r.last != 0 && len(later) > 0 {
		r.endedAt = later[0].tick
	}
	return r.last != 0
}

// isWhole reports whether a lot needs no weighing so far: its slots are of earlier rules, or some are lost.
func (c *Core) isWhole(r *lot) bool {
	head, _ := c.host.Slots()
	end := c.rangeEnd(r.first)
	return !c.cfg.Network.RulesAt(min(end, head)).Since7() || c.cfg.LostSlots.Overlaps(spans.Of(r.first-1, end))
}

// add takes the weights of a lot's next slots, up to one.
func (c *Core) add(r *lot, weights []weight, upTo wire.Slot) {
	end := min(c.rangeEnd(r.first), c.grownAfter(r.first))
	for _, w := range weights {
		if r.last != 0 || w.slot > end {
			break
		} else if w.slot < r.next || w.bytes == 0 { // members are shown different slots without batches
			continue
		} else if r.bytes += w.bytes; r.bytes >= c.packBytes && c.cfg.Network.RulesAt(w.slot).Since7() {
			r.last = w.slot
		}
	}
	if r.next = max(r.next, upTo+1); r.last == 0 && upTo >= end {
		r.last = end
	}
}

// readBack weighs slots that the node has not followed, until it comes to those that it has.
func (c *Core) readBack(r *lot) {
	r.pager.Next(func(page []*wire.ProvenSlice) {
		if r.pager == nil {
			return
		}
		weights := make([]weight, len(page))
		for i, p := range page {
			weights[i] = c.weigh(p)
		}
		if c.add(r, weights, r.pager.Head()); r.last == 0 && r.pager.Head() < r.pager.Until() && !c.scale.covers.Has(r.next) {
			c.readBack(r)
		} else {
			r.pager = nil
			c.reviewLots()
		}
	})
}

func (r *lot) stopReading() {
	if r.pager != nil {
		r.pager.Cancel()
		r.pager = nil
	}
}

// Awaits reports whether a slice is one that the core has asked for, and checks itself.
func (c *Core) Awaits(from wire.NodeID, p *wire.ProvenSlice) bool {
	return slices.ContainsFunc(c.turns.all(), func(r *lot) bool { return r.pager != nil && r.pager.Awaits(from, p) })
}

func (c *Core) hearSlice(from wire.NodeID, p *wire.ProvenSlice) {
	for _, r := range c.turns.all() {
		if r.pager != nil {
			r.pager.Receive(from, p)
		}
	}
}

// reviewLots opens those after the ordered packs that the node has read to their ends. One whose slots it cannot weigh opens with the
// end of its range, so that the node can sign for what others have vouched for.
func (c *Core) reviewLots() {
	c.reviewEpoch()
	t, before := &c.turns, c.turns.all()
	head, _ := c.host.Slots()
	t.lots, t.filling, t.due = nil, nil, true
	mayLag := c.catalog.through == 0 || (c.catalog.walk != nil && len(before) == 0) // its packs may be far behind the log's
	for first := c.catalog.packed() + 1; !mayLag && len(t.lots) < openLots && c.rangeEnd(first) <= c.catalog.packed()+openRanges*c.rangeSlots; {
		r := &lot{first: first, next: first}
		if at := slices.IndexFunc(before, func(r *lot) bool { return r.first == first }); at >= 0 {
			r = before[at]
		}
		if c.measure(r) || c.rangeEnd(first) <= head {
			t.lots = append(t.lots, r)
		} else {
			t.filling = r
		}
		if first = r.last + 1; r.last == 0 {
			break
		}
	}
	for _, r := range before {
		if r != t.filling && !slices.Contains(t.lots, r) {
			r.stopReading()
		}
	}
}

func (c *Core) lotAt(first wire.Slot) *lot {
	if at := slices.IndexFunc(c.turns.lots, func(r *lot) bool { return r.first == first }); at >= 0 {
		return c.turns.lots[at]
	}
	return nil
}

// isFirst reports whether a slot begins the lot that the log waits for. No limit on jobs holds for that, so later ones never block it.
func (c *Core) isFirst(slot wire.Slot) bool { return slot == c.catalog.packed()+1 }

// signedFrom is the slot that a node must know of before it gives a receipt for a lot, whose end is at or after another slot. After a start a
// node cannot tell whether it had known a few slots more, nor what those weigh. The lead spares it a wait for receipts that it never gave.
func (c *Core) signedFrom(first, end wire.Slot) wire.Slot {
	return min(c.rangeEnd(first), end+c.host.Lead())
}

// SignedFrom is a slot that a node has known of, if it has ever signed for a pack past the known ones.
func (c *Core) SignedFrom() wire.Slot {
	first := c.catalog.packed() + 1
	r := cmp.Or(c.lotAt(first), c.turns.filling)
	if r == nil || r.first != first || c.cfg.LostSlots.Overlaps(spans.Of(first-1, c.rangeEnd(first))) { // which it may have weighed then
		return c.signedFrom(first, first)
	} else if head, _ := c.host.Slots(); c.isWhole(r) {
		return c.signedFrom(first, max(first, head+1))
	}
	return c.signedFrom(first, cmp.Or(r.last, r.next))
}

// NextEnd is the last slot of the first range that is not all in known packs.
func (c *Core) NextEnd() wire.Slot { return c.rangeEnd(c.catalog.packed() + 1) }

// Behind reports whether more ranges wait than are worked on at once.
func (c *Core) Behind() bool {
	head, _ := c.host.Slots()
	return head > c.catalog.packed()+openRanges*c.rangeSlots && !c.Learning()
}

// lag is how long the first lot has been complete, as far as the node has seen since its start.
func (c *Core) lag() time.Duration {
	if len(c.turns.lots) == 0 || !c.cfg.Network.EverUsed(c.group) {
		return 0
	}
	return time.Duration(c.ticks-c.turns.lots[0].endedAt) * TickEvery
}
