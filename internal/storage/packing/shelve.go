package packing

import (
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// startShelving stores this node's stripe of the first offer that has its vouchers.
func (c *Core) startShelving() {
	if c.shelving || !c.signs() {
		return
	}
	for o := range c.offers() {
		if !c.isVouched(o) || o.shelved || c.ticks < o.restUntil || c.awaitsCopy(o) {
			continue
		} else if o.pack.Empty() {
			o.shelved = true
			continue
		}
		c.shelve(&o.pack, func(d *draft, done func(error)) {
			from, found := c.source(o)
			if o.draft != nil && o.tries == 0 {
				from = c.position
			}
			if found && o.tries%3 != 2 {
				c.copyStripe(&o.pack, d, c.rowsOfDraft(o, from, []uint8{c.position}), done)
			} else { // the drafts may be lost or withheld, but enough members may have their stripes
				c.recode(&o.pack, d, c.rowsOfHolders(&o.pack), done)
			}
		}, func(_ bool, err error) {
			if o.shelved = err == nil; err != nil {
				c.rest(o, "store", err)
			} else {
				c.noteLoose(o.pack)
			}
		})
		return
	}
}

// readBackTries without an answer end a store, so that one file holds up no other for long.
const readBackTries = 8

// shelve makes sure that the node's stripe of a pack can be read whole from where it is kept. If it cannot yet, fill gets it into a
// draft, and done hears that it was written.
func (c *Core) shelve(p *wire.Pack, fill func(*draft, func(error)), done func(written bool, err error)) {
	c.shelving = true
	end := func(written bool, err error) {
		c.shelving, c.turns.due = false, true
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
			if err != nil {
				end(false, err)
				return
			}
			d, pace := c.newDraft(c.position, 1), c.paceOf(p)
			fill(d, func(err error) {
				c.cfg.LongWork(func() {
					if err == nil {
						if err = c.shelf.put(d, allowed, pace); err != nil && allowed && mayHide {
							err = c.shelf.put(d, false, pace)
						}
					}
				}, func() {
					if c.discard(d); err != nil {
						end(false, err)
						return
					}
					back := wholeOf(p, pace)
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
