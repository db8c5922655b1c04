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
			from = c.position
		}
		c.verify(o, from)
		return
	}
}

// vouch is the only place where a voucher is signed.
func (c *Core) vouch(o *offer) {
	c.addVoucher(o, wire.Endorsement{Index: c.position, Signature: c.cfg.Key.Sign(o.pack.VoucherDigest(c.cfg.Network, o.turn))})
	c.turns.news = true
	c.metrics.vouched.Inc()
}

// verify reads a member's draft once, and keeps none of it.
func (c *Core) verify(o *offer, from uint8) {
	p, data := &o.pack, c.rowsOfDraft(o, from, dataStripes(&o.pack))
	until := c.ticks + c.readPatience(o)
	var v *pack.Verifier
	var step func(error)
	step = func(err error) {
		if err != nil {
			c.endVouching(o, err)
		} else if extent, wanted := v.Wanted(); wanted && c.ticks > until {
			c.endVouching(o, errNoChunk)
		} else if wanted {
			c.readDraft(o, from, extent, v.AddWanted, step)
		} else {
			c.transfer(p, data, new(draft), func(row int, chunks []pack.Checked) error {
				if err := v.AddRow(chunks); err != nil || row < pack.Rows(p)-1 {
					return err
				}
				return v.Finish()
			}, func(err error) { c.endVouching(o, err) })
		}
	}
	c.getBlocks(p.Last, oneBlock, func(blocks []wire.FinalBlock) {
		var err error
		v, err = pack.NewVerifier(c.cfg.Network, *p, blocks[0].Block.Header.Hash())
		step(err)
	})
}

// endVouching takes the turn from the builder of an unsound pack.
func (c *Core) endVouching(o *offer, err error) {
	if c.vouching, c.turns.due, c.turns.news = false, true, true; err == nil {
		c.vouch(o)
		return
	}
	c.rest(o, "verify", err)
	if o.unsound = errors.Is(err, pack.ErrUnsound); !o.unsound {
		return
	} else if o.draft != nil {
		c.discard(o.draft)
	}
	if r := c.rangeAt(o.pack.First); r != nil && r.turn == o.turn {
		r.begin(o.turn + 1)
	}
}
