package packing

import (
	"errors"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// One check serves a new disk, a successor that adopts a bucket, and the routine (watch.go): it reads a stripe's tree and one of its
// chunks. Any loss has every stripe checked.

const (
	// startSamples are checked after each start, beside the oldest and the newest stripe.
	startSamples = 8
	checksAtOnce = 8
	// maxPause is the ticks between two tries of an archive that has long been down.
	maxPause = 3 * 60 * ticksPerSecond
)

// holdings says of each ordered pack whether the node holds its stripe. The sets have the packs' slots.
type holdings struct {
	unheld spans.Set[wire.Slot]
	// Each pack of unheld is in one of these two, unless it is being checked.
	unchecked, lacking spans.Set[wire.Slot]
	// lost are those of lacking whose files are surely missing or wrong.
	lost spans.Set[wire.Slot]
	// broken is as in broken.go, and recount says that it may be out of date.
	broken  spans.Set[wire.Slot]
	recount bool
	// excused are packs whose certificates do not count on this seat.
	excused spans.Set[wire.Slot]

	suspects []suspect // held stripes that are to be checked first
	doubts   int       // the suspects that wait or are being checked
	checking int
	looking  bool // for the pack of the next check
	// unexplained says that a held stripe could not be read, perhaps only because the archive was down.
	unexplained bool
	pause       int // in ticks, after such a failure
	checkAfter  int
	mendAfter   int
	mended      wire.Slot // the last slot of the pack whose repair was tried last
}

type suspect struct {
	slot wire.Slot
	row  int // of its pack, or anyRow
}

const anyRow = -1

// HeldThrough is the slot up to which the node holds its stripe of each ordered pack that is not broken. It has no bound
// if the node holds them all.
func (c *Core) HeldThrough() wire.Slot {
	if unheld := c.held.unheld.Without(c.held.broken...); len(unheld) > 0 {
		return unheld[0].After
	}
	return math.MaxUint64
}

// HoldsSigned reports whether the node holds each stripe that a certificate counts on, and has no reason to doubt that.
func (c *Core) HoldsSigned() bool {
	h := &c.held
	return h.doubts == 0 && !c.watch.silent() && len(h.unheld.Without(h.excused...).Without(h.broken...)) == 0
}

// ArchiveFault reports whether the node's archive is silent, or has failed to give a stripe that a certificate counts on.
func (c *Core) ArchiveFault() bool {
	h := &c.held
	return c.watch.silent() || len(h.lacking.Without(h.excused...).Without(h.broken...)) > 0
}

// recallHeld trusts what was held before the start once a few samples have passed, so that a start takes no longer with age.
func (c *Core) recallHeld(through wire.Slot) {
	h, striped := &c.held, c.catalog.striped(c.position)
	h.unheld = striped.Without(spans.Of(0, through))
	h.unchecked, h.recount, c.turns.due = h.unheld, true, true
	if held := striped.Without(h.unheld...); len(held) > 0 {
		c.doubt(held[0].After+1, anyRow)
		c.doubt(held[len(held)-1].Until, anyRow)
		for range startSamples {
			c.doubt(c.anyOf(held), anyRow)
		}
	}
}

// anyOf picks from a set that is not empty.
func (c *Core) anyOf(slots spans.Set[wire.Slot]) wire.Slot {
	at := wire.Slot(c.cfg.Rand().Uint64N(uint64(slots.Count())))
	for ; at >= slots[0].Until-slots[0].After; slots = slots[1:] {
		at -= slots[0].Until - slots[0].After
	}
	return slots[0].After + at + 1
}

// hasStripe is false for an empty pack, and for one from before the node's seat was added.
func (c *Core) hasStripe(p *wire.Pack) bool { return c.position < p.Coding.Shards && !p.Empty() }

// owe takes a pack that has joined the catalog.
func (c *Core) owe(p *wire.Pack, signed bool) {
	h, shelved := &c.held, false
	for o := range c.offers() {
		shelved = shelved || (o.shelved && o.pack == *p)
	}
	if h.recount, c.turns.due = true, true; shelved || !c.hasStripe(p) {
		return
	}
	if h.unheld, h.unchecked = h.unheld.With(p.Slots()), h.unchecked.With(p.Slots()); !signed {
		h.excused = h.excused.With(p.Slots())
	}
}

// suspect follows a failed read of a stripe, which a peer may have made up.
func (c *Core) suspect(p *wire.Pack, row int) {
	c.chunks.forget(p)
	for o := range c.offers() {
		o.shelved = o.shelved && o.pack != *p
	}
	if c.hasStripe(p) && !c.held.unheld.Has(p.First) && c.held.doubts < 2+startSamples {
		c.find(p.First, func(ordered *wire.Pack) {
			if ordered != nil && *ordered == *p {
				c.doubt(p.First, row)
			}
		})
	}
}

func (c *Core) doubt(slot wire.Slot, row int) {
	if h := &c.held; !h.unheld.Has(slot) && h.doubts < 2+startSamples && !slices.Contains(h.suspects, suspect{slot, row}) {
		h.suspects, h.doubts, c.turns.due = append(h.suspects, suspect{slot, row}), h.doubts+1, true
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
	switch {
	case h.looking || h.checking >= checksAtOnce:
	case len(h.suspects) > 0:
		lookUp(h.suspects[0].slot, func(p *wire.Pack) {
			c.check(p, h.suspects[0].row, true, func() { h.doubts-- })
			h.suspects = h.suspects[1:]
		})
	case len(h.unchecked) > 0 && c.ticks >= h.checkAfter:
		lookUp(h.unchecked[0].After+1, func(p *wire.Pack) {
			h.unchecked = h.unchecked.Without(p.Slots())
			c.check(p, anyRow, false, func() {})
		})
	}
}

func (c *Core) check(p *wire.Pack, row int, wasHeld bool, done func()) {
	h := &c.held
	if h.checking++; row == anyRow {
		row = c.cfg.Rand().IntN(pack.Rows(p))
	}
	var err error
	c.cfg.Work(func() { err = c.shelf.check(p, row) }, func() {
		h.checking, c.turns.due = h.checking-1, true
		if done(); err == nil {
			if c.metrics.checked.Inc(); !wasHeld && !h.lacking.Has(p.First) && !h.unchecked.Has(p.First) {
				h.unheld, h.pause = h.unheld.Without(p.Slots()), 0
			}
			return
		}
		if wasHeld && !h.unheld.Has(p.First) {
			if c.failed("check", p.First, err); isDamage(err) {
				c.metrics.damaged.Inc()
				c.doubtAll()
			} else {
				h.unexplained = true
			}
		}
		h.unheld, h.lacking, h.unchecked = h.unheld.With(p.Slots()), h.lacking.With(p.Slots()), h.unchecked.Without(p.Slots())
		if isDamage(err) {
			h.lost = h.lost.With(p.Slots())
		} else { // or an archive that is down would have every stripe read back whole
			h.pause = min(max(2*h.pause, restTicks), maxPause)
			h.checkAfter = c.ticks + h.pause
		}
	})
}

// doubtAll follows the loss of a stripe, which may not be the only one.
func (c *Core) doubtAll() {
	h := &c.held
	h.unexplained = false
	all := c.catalog.striped(c.position)
	h.unheld, h.unchecked = all, all.Without(h.lacking...)
	for o := range c.offers() {
		o.shelved = false
	}
}

// startMending goes round the lacking stripes, so that one which cannot be rebuilt holds up no other. Those of broken packs
// wait for the rest, since they may be thousands.
func (c *Core) startMending() {
	h := &c.held
	if c.shelving || len(h.lacking) == 0 || c.ticks < h.mendAfter {
		return
	}
	wanted := h.lacking.Without(h.broken...)
	if len(wanted) == 0 {
		wanted = h.lacking
	}
	later := wanted.Without(spans.Of(0, h.mended))
	if len(later) == 0 {
		later = wanted
	}
	c.shelving = true
	c.find(later[0].After+1, func(p *wire.Pack) {
		if c.shelving = false; p != nil {
			c.mend(p)
		}
	})
}

func (c *Core) mend(p *wire.Pack) {
	h := &c.held
	h.mended = p.Last
	c.shelve(p, func(d *draft, done func(error)) { c.recode(p, d, c.rowsOfHolders(p), done) }, func(written bool, err error) {
		if err != nil {
			if h.mendAfter = c.ticks + restTicks; errors.Is(err, errNoChunk) { // its archive has answered, and not with the stripe
				h.lost = h.lost.With(p.Slots())
			}
			c.failed("repair", p.First, err)
			return
		}
		if written {
			if c.metrics.mended.Inc(); h.unexplained {
				c.doubtAll()
			}
		}
		h.unheld, h.lacking, h.unchecked = h.unheld.Without(p.Slots()), h.lacking.Without(p.Slots()), h.unchecked.Without(p.Slots())
		h.lost = h.lost.Without(p.Slots())
		h.pause, h.checkAfter, h.unexplained = 0, 0, h.unexplained && len(h.lacking) > 0
	})
}
