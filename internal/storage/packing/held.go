package packing

import (
	"errors"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// One check serves a new disk, a successor that adopts a bucket, and the routine (watch.go): it reads a stripe's tree and one of its
// chunks. It goes on until it has a verdict (reading.go). Any loss has every stripe checked.

const (
	// startSamples are checked after each start, beside the oldest and the newest stripe.
	startSamples = 8
	maxDoubts    = 2 + startSamples
	checksAtOnce = 8
	// maxSamples leave some of those to the doubts.
	maxSamples = checksAtOnce / 2
)

// holdings says of each ordered pack whether the node holds its stripe. The sets have the packs' slots.
type holdings struct {
	states
	// adds says that the rules have the node keep added stripes (past.go).
	adds bool
	// excused are packs whose certificates do not count on this seat.
	excused spans.Set[wire.Slot]
	// broken, restored and readWhole are as in broken.go.
	broken, restored, readWhole spans.Set[wire.Slot]
	// losses counts the times that all stripes were put in doubt. No reading that began before makes one held.
	losses int

	suspects []suspect            // to be checked first
	doubts   []suspect            // that wait or are being checked; the node does not vouch meanwhile
	samples  []wire.Slot          // of the held stripes that are being checked without any doubt
	taken    spans.Set[wire.Slot] // the unchecked ones that are being checked
	checking int
	looking  bool // for the pack of the next check

	mending   bool
	mendAfter int
	mended    wire.Slot // the last slot of the pack whose repair was tried last
}

type suspect struct {
	slot wire.Slot
	row  int // of its pack, or anyRow
}

const anyRow = -1

// HeldThrough is the slot up to which the node holds its stripe of each ordered pack that is not broken, leaving the added ones aside. It has no bound
// if the node holds them all.
func (c *Core) HeldThrough() wire.Slot {
	if unheld := c.held.unheld().Without(c.held.broken...).Without(c.added()...); len(unheld) > 0 {
		return unheld[0].After
	}
	return math.MaxUint64
}

// Unstriped has the slots that the node relies on packs for, and may have no stripe of. Past maxToldSpans it has those between them too.
func (c *Core) Unstriped() spans.Set[wire.Slot] {
	all := c.held.unheld().Without(c.host.Unpacked()...)
	if len(all) > maxToldSpans {
		all = all.With(spans.Of(all[maxToldSpans-1].After, all[len(all)-1].Until))
	}
	return all
}

// HoldsSigned reports whether the node holds each stripe that a certificate counts on, and has no reason to doubt that.
func (c *Core) HoldsSigned() bool {
	h := &c.held
	return len(h.doubts) == 0 && !c.watch.silent() && !slices.ContainsFunc(h.states[:], h.countsOn)
}

// ArchiveFault reports whether the node's archive is silent, has failed to give a stripe that a certificate counts on, or refuses reads while
// the node waits for its checks.
func (c *Core) ArchiveFault() bool {
	return c.watch.silent() || c.held.countsOn(c.held.lacking()) || (len(c.watch.refused) > 0 && !c.HoldsSigned())
}

// countsOn reports whether a certificate counts on the node's stripe of any of some slots.
func (h *holdings) countsOn(slots spans.Set[wire.Slot]) bool {
	return len(slots.Without(h.excused...).Without(h.broken...)) > 0
}

// recallHeld trusts what was held before the start once a few samples have passed, so that a start takes no longer with age.
func (c *Core) recallHeld(through wire.Slot) {
	c.held.set(unchecked, c.catalog.striped(c.position).Without(spans.Of(0, through))...)
	c.turns.due = true
	if held := c.heldSlots(); len(held) > 0 {
		c.doubt(held[0].After+1, anyRow)
		c.doubt(held[len(held)-1].Until, anyRow)
		for range startSamples {
			c.doubt(c.anyOf(held), anyRow)
		}
	}
}

func (c *Core) heldSlots() spans.Set[wire.Slot] {
	return c.kept().Without(c.held.unheld()...)
}

// anyOf picks from a set that is not empty.
func (c *Core) anyOf(slots spans.Set[wire.Slot]) wire.Slot {
	at := wire.Slot(c.cfg.Rand().Uint64N(uint64(slots.Count())))
	for ; at >= slots[0].Until-slots[0].After; slots = slots[1:] {
		at -= slots[0].Until - slots[0].After
	}
	return slots[0].After + at + 1
}

// hasStripe is false for an empty pack, and under earlier rules for one from before the node's seat was added.
func (c *Core) hasStripe(p *wire.Pack) bool {
	return (c.held.adds || !pack.IsAdded(p, c.position)) && !p.Empty()
}

// owe takes a pack that has joined the catalog.
func (c *Core) owe(p *wire.Pack, signed bool) {
	h, shelved := &c.held, false
	for o := range c.offers() {
		shelved = shelved || (o.shelved && o.pack == *p)
	}
	if c.turns.due = true; shelved || !c.hasStripe(p) {
		return
	}
	if h.set(unchecked, p.Slots()); !signed || pack.IsAdded(p, c.position) {
		h.excused = h.excused.With(p.Slots())
	}
}

// suspect follows a failed read of a stripe, which a peer may have made up.
func (c *Core) suspect(p *wire.Pack, row int, answer disklog.Answer) {
	h, check := &c.held, func() { c.sample(p, row) }
	if answer.IsLoss() {
		c.chunks.forget(p)
		for o := range c.offers() {
			o.shelved = o.shelved && o.pack != *p
		}
		check = func() { c.doubt(p.First, row) }
	}
	if c.hasStripe(p) && len(h.doubts) < maxDoubts && (answer.IsLoss() || len(h.samples) < maxSamples) {
		c.find(p.First, func(ordered *wire.Pack) {
			if ordered != nil && *ordered == *p {
				check()
			}
		})
	}
}

// doubt keeps the node from vouching until a stripe has been checked.
func (c *Core) doubt(slot wire.Slot, row int) {
	h, s := &c.held, suspect{slot, row}
	known := h.lacking().Has(slot) || (row == anyRow && h.states[unchecked].Has(slot))
	if !known && len(h.doubts) < maxDoubts && !slices.Contains(h.doubts, s) {
		h.suspects, h.doubts, c.turns.due = append(h.suspects, s), append(h.doubts, s), true
	}
}

// sample checks a held stripe that the node goes on counting on, unless it is busy with others.
func (c *Core) sample(p *wire.Pack, row int) {
	h := &c.held
	if h.of(p) == held && len(h.samples) < maxSamples && !slices.Contains(h.samples, p.First) {
		h.samples = append(h.samples, p.First)
		c.check(p, row, func() { h.samples = slices.DeleteFunc(h.samples, func(slot wire.Slot) bool { return slot == p.First }) })
	}
}

func (c *Core) startChecks() {
	h := &c.held
	lookUp := func(slot wire.Slot, check func(*wire.Pack)) {
		h.looking = true
		c.find(slot, func(p *wire.Pack) {
			if h.looking = false; p != nil { // or else the next tick tries again
				check(p)
				c.startChecks()
			}
		})
	}
	switch waiting := c.certifiedFirst(h.states[unchecked].Without(h.taken...)); {
	case h.looking || h.checking >= checksAtOnce:
	case len(h.suspects) > 0:
		lookUp(h.suspects[0].slot, func(p *wire.Pack) {
			s := h.suspects[0]
			h.suspects = h.suspects[1:]
			c.check(p, s.row, func() { h.doubts = slices.DeleteFunc(h.doubts, func(other suspect) bool { return other == s }) })
		})
	case len(waiting) > 0:
		lookUp(waiting[0].After+1, func(p *wire.Pack) {
			h.taken = h.taken.With(p.Slots())
			c.check(p, anyRow, func() { h.taken = h.taken.Without(p.Slots()) })
		})
	}
}

func (c *Core) check(p *wire.Pack, row int, done func()) {
	if c.held.checking++; row == anyRow {
		row = c.cfg.Rand().IntN(pack.Rows(p))
	}
	c.judge(sampleOf(p, row), func(sound bool) {
		if c.held.checking--; sound {
			c.metrics.checked.Inc()
		}
		done()
	})
}

// judge gives the stripe of an ordered pack the state that a reading shows.
func (c *Core) judge(r *reading, done func(sound bool)) {
	h, p := &c.held, r.pack
	losses := h.losses
	r.sync = h.of(p) == unchecked
	c.read(r, func(err error) {
		was := h.of(p)
		if err != nil && was == held {
			c.failed("check", p.First, err)
			c.metrics.damaged.Inc()
			c.doubtAll()
		}
		switch answer := disklog.AnswerOf(err); {
		case errors.Is(err, errOfAnother), answer == disklog.Unavailable && was != lost:
			h.set(unreadable, p.Slots())
		case answer.IsLoss():
			h.set(lost, p.Slots())
		case answer == disklog.Sound && was == unchecked && r.sync && losses == h.losses:
			h.set(held, p.Slots())
		}
		if err != nil {
			h.readWhole = h.readWhole.Without(p.Slots())
		}
		c.turns.due = true
		done(err == nil)
	})
}

// doubtAll follows the loss of a stripe, which may not be the only one.
func (c *Core) doubtAll() {
	h := &c.held
	h.losses++
	h.set(unchecked, c.heldSlots()...)
	for o := range c.offers() {
		o.shelved = false
	}
}

// startMending goes round the lacking stripes, so that one which cannot be rebuilt holds up no other. Those of broken packs
// wait for the rest, since they may be thousands.
func (c *Core) startMending() {
	h := &c.held
	lacking := h.lacking()
	if h.mending || len(lacking) == 0 || c.ticks < h.mendAfter {
		return
	}
	wanted := c.certifiedFirst(lacking.Without(h.broken...))
	if len(wanted) == 0 {
		wanted = lacking
	}
	later := wanted.Without(spans.Of(0, h.mended))
	if len(later) == 0 {
		later = wanted
	}
	h.mending = true
	c.find(later[0].After+1, func(p *wire.Pack) {
		if h.mending = p != nil && !c.shelving[*p]; h.mending {
			c.mend(p)
		}
	})
}

func (c *Core) mend(p *wire.Pack) {
	h := &c.held
	h.mended = p.Last
	flatOut := func() pace { return 0 }
	fill := func(d *draft, done func(error)) { c.recode(p, d, nil, done) }
	if pack.IsAdded(p, c.position) {
		fill = func(d *draft, done func(error)) { c.addStripe(p, d, done) }
	}
	c.shelve(p, flatOut, fill, func(written bool, err error) {
		if h.mending = false; err != nil {
			h.mendAfter = c.ticks + restTicks
			c.failed("repair", p.First, err)
			return
		}
		if written {
			c.metrics.mended.Inc()
		}
		h.set(held, p.Slots())
	})
}
