package packing

import (
	"errors"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// startVouching verifies the first offer that needs this node's word. A builder verifies its own draft like any other.
func (c *Core) startVouching() {
	if c.vouching || !c.signs() {
		return
	}
	for o := range c.offers() {
		if o.pack.Empty() {
			if c.cfg.LostSlots.Overlaps(o.pack.Slots()) && !c.isVouched(o) && !o.vouchers.Has(c.position) {
				c.vouch(o)
			}
			continue
		}
		from, found := c.source(o)
		if !found || c.isVouched(o) || o.vouchers.Has(c.position) || o.unsound || c.ticks < o.restUntil || !c.shouldVouch(o) {
			continue
		}
		if c.vouching = true; o.draft != nil {
			c.verify(o, o.draft)
			return
		}
		d := c.newDraft(0, int(o.pack.Coding.Shards))
		c.recode(&o.pack, d, c.rowsOfDraft(o, from, dataStripes(&o.pack)), func(err error) {
			if err != nil {
				c.endVouching(o, d, err)
			} else {
				c.verify(o, d)
			}
		})
		return
	}
}

// vouch is the only place where a voucher is signed.
func (c *Core) vouch(o *offer) {
	c.addVoucher(o, wire.Endorsement{Index: c.position, Signature: c.cfg.Key.Sign(o.pack.VoucherDigest(c.cfg.Network, o.turn))})
	c.turns.news = true
	c.metrics.vouched.Inc()
}

func (c *Core) verify(o *offer, d *draft) {
	c.getBlocks(o.pack.Last, oneBlock, func(blocks []wire.FinalBlock) {
		var err error
		c.cfg.LongWork(func() {
			err = d.read(func(source pack.Source) error {
				stripes, err := pack.NewStripes(o.pack, source)
				if err != nil {
					return err
				}
				return stripes.Verify(c.cfg.Network, blocks[0].Block.Header.Hash())
			})
		}, func() {
			if c.endVouching(o, d, err); err != nil {
				return
			}
			if o.draft == nil {
				c.serve(o, d)
			}
			c.vouch(o)
		})
	})
}

// endVouching takes the turn from the builder of an unsound pack.
func (c *Core) endVouching(o *offer, d *draft, err error) {
	if c.vouching, c.turns.due, c.turns.news = false, true, true; err == nil {
		return
	}
	c.discard(d)
	c.rest(o, "verify", err)
	o.unsound = errors.Is(err, pack.ErrUnsound)
	if r := c.rangeAt(o.pack.First); r != nil && o.unsound && r.turn == o.turn {
		r.begin(o.turn + 1)
	}
}
