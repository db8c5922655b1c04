package packing

import (
	"errors"
	"time"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// startVouching verifies the first offers that need this node's word.
func (c *Core) startVouching() {
	for o := range c.offers() {
		switch {
		case !c.signs():
			return
		case c.isVouched(o) || o.vouchers.Has(c.position):
		case o.pack.Empty():
			if c.cfg.LostSlots.Overlaps(o.pack.Slots()) {
				c.vouch(o)
			}
		case c.verifying[o] || (len(c.verifying) >= jobsAtOnce && !c.isFirst(o.pack.First)) || o.unsound || c.ticks < o.restUntil:
		case len(c.sources(o)) > 0 && c.isCalled(o) && !c.copiesToVouch(o):
			c.verify(o)
		}
	}
}

// copiesToVouch reports whether this node's word on an offer will come of a copy.
func (c *Core) copiesToVouch(o *offer) bool { return c.shouldCopy(o) || c.isCopying(o) }

// vouch is the only place where a voucher is signed.
func (c *Core) vouch(o *offer) {
	c.addVoucher(o, wire.Endorsement{Index: c.position, Signature: c.cfg.Key.Sign(o.pack.VoucherDigest(c.cfg.Network, o.turn))})
	c.turns.news = true
	c.metrics.vouched.Inc()
}

// verify reads a draft once, and keeps none of it.
func (c *Core) verify(o *offer) {
	p, began := &o.pack, c.cfg.Now()
	needed := func() bool { return c.isOpen(o) && !c.isVouched(o) }
	end := func(err error) { c.endVouching(o, began, err) }
	var v *pack.Verifier
	var step func(error)
	step = func(err error) {
		if err != nil {
			end(err)
		} else if !needed() {
			end(errNeedless)
		} else if extent, wanted := v.Wanted(); wanted {
			c.readDraft(o, extent, v.AddWanted, step)
		} else {
			c.transfer(&transfer{pack: p, from: c.rowsOfDraft(o, dataStripes(p)), share: 100, needed: needed, take: func(row int, chunks []pack.Checked) error {
				if err := v.AddRow(chunks); err != nil || row < pack.Rows(p)-1 {
					return err
				}
				return v.Finish()
			}}, end)
		}
	}
	c.verifying[o] = true
	c.getBlocks(p.Last, oneBlock, func(blocks []wire.FinalBlock) {
		var err error
		v, err = pack.NewVerifier(c.cfg.Network, *p, blocks[0].Block.Header.Hash())
		step(err)
	})
}

// endVouching takes the turn from the builder of an unsound pack.
func (c *Core) endVouching(o *offer, began time.Time, err error) {
	delete(c.verifying, o)
	if c.turns.due = true; err == nil {
		c.took("verify", began)
		c.vouch(o)
		return
	} else if errors.Is(err, errNeedless) {
		return
	}
	c.failedOn(o, "verify", err)
	if o.unsound = errors.Is(err, pack.ErrUnsound); !o.unsound {
		return
	} else if c.turns.news = true; o.draft != nil {
		c.discard(o.draft)
	}
	if r := c.lotAt(o.pack.First); r != nil && r.turn == o.turn {
		r.begin(o.turn + 1)
	}
}
