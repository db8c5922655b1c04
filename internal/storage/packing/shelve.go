package packing

import (
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// startShelving stores this node's stripes of the first offers that have their vouchers.
func (c *Core) startShelving() {
	for o := range c.offers() {
		switch {
		case !c.signs() || (len(c.shelving) >= jobsAtOnce && !c.isFirst(o.pack.First)):
			return
		case !c.isVouched(o) || o.shelved || c.shelving[o.pack] || c.ticks < o.restUntil || c.awaitsCopy(o):
		case o.pack.Empty():
			o.shelved = true
		default:
			c.store(o)
		}
	}
}

func (c *Core) store(o *offer) {
	began := c.cfg.Now()
	needed := func() bool { return c.isOpen(o) || c.ticks-o.heldAt <= lingerTicks } // the log may have ordered it without this node
	c.shelve(&o.pack, c.pace, func(d *draft, done func(error)) {
		if len(c.sources(o)) > 0 && o.tries%3 != 2 {
			c.copyStripe(o, d, needed, done)
		} else { // the drafts may be lost or withheld, but enough members may have their stripes
			c.recode(&o.pack, d, needed, done)
		}
	}, func(written bool, err error) {
		if o.shelved = err == nil; err != nil {
			c.failedOn(o, "store", err)
		} else if c.noteLoose(o.pack); written {
			c.took("store", began)
		}
	})
}

// readBackTries without an answer end a store, so that one file holds up no other for long.
const readBackTries = 8

// shelve makes sure that the node's stripe of a pack can be read whole from where it is kept. If it cannot yet, fill gets it into a
// draft, and done hears that it was written.
func (c *Core) shelve(p *wire.Pack, pace func() pace, fill func(*draft, func(error)), done func(written bool, err error)) {
	c.shelving[*p] = true
	end := func(written bool, err error) {
		delete(c.shelving, *p)
		c.turns.due = true
		c.chunks.forget(p)
		done(written, err)
	}
	var err error
	c.cfg.LongWork(func() { err = c.shelf.readBack(p) }, func() {
		if err == nil {
			end(false, nil)
			return
		}
		// An archive may refuse to replace a file, as under a lock without versions. One on the disk hides it.
		inTheWay := disklog.AnswerOf(err) == disklog.Wrong || (disklog.AnswerOf(err) == disklog.Unavailable && c.held.of(p) == unreadable)
		mayHide := inTheWay && !c.host.Tight()
		c.host.ClaimArchive(func(allowed bool, err error) {
			switch {
			case err != nil || (allowed && c.shelf.archive != nil):
			case pack.IsAdded(p, c.position) && (c.host.Tight() || pack.StripeBytes(p) > c.host.Spare()): // new history needs the rest
				err = errTight
			case pack.StripeBytes(p) > c.host.Spare():
				err = errNoRoom
			}
			if err != nil {
				end(false, err)
				return
			}
			d := c.newDraft(c.position, 1)
			fill(d, func(err error) {
				brake := c.brake(pace().ofStripe(p.Coding.Needed, writeShare))
				c.cfg.LongWork(func() {
					if err == nil {
						if err = c.shelf.put(d, allowed, brake); err != nil && allowed && mayHide {
							err = c.shelf.put(d, false, brake)
						}
					}
				}, func() {
					if c.discard(d); err != nil {
						end(false, err)
						return
					}
					back := wholeOf(p, c.brake(pace().ofStripe(p.Coding.Needed, readBackShare)))
					back.mostTries = readBackTries
					c.read(back, func(err error) {
						if err == nil {
							c.metrics.shelved.Add(float64(pack.StripeBytes(p)))
						}
						end(true, err)
					})
				})
			})
		})
	})
}
