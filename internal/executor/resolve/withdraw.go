package resolve

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain withdraws from a bundle that keeps other calls waiting while another chain's verdict is overdue. That changes nothing
// here: the leg keeps its holds, and may still commit. The log answers with a no in the other chain's name, which counts like any
// verdict, or with nothing.

// maxWithdrawalBytes keeps a report with all its verdicts within a block.
const maxWithdrawalBytes = 1 << 20

// keepHeader gives a new leg what a withdrawal needs, if its bundle has another leg that does not decide.
func (c *Chain) keepHeader(it *item, h *wire.Header) {
	if c.othersAwaited(it) && !it.refused() && !c.quirks().NoWithdrawals {
		const fixedBytes, legBytes, messageBytes = 64, 34, 6 // enough for most, so that it takes one allocation
		size := fixedBytes + legBytes*len(h.Legs)
		for i := range h.Messages {
			size += messageBytes + len(h.Messages[i].Data)
		}
		it.header = codec.Append(make([]byte, 0, size), h)
	}
}

// othersAwaited reports whether a leg's bundle lacks the yes of another leg that does not decide.
func (c *Chain) othersAwaited(it *item) bool {
	for legs := it.awaited(); legs != 0; legs &= legs - 1 {
		if chain := it.chains[legs.first()]; chain != c.cfg.Chain && chain != it.decider {
			return true
		}
	}
	return false
}

// keepsOthersWaiting reports whether a call waits behind a leg, for its holds, or after it in a key's queue.
func (c *Chain) keepsOthersWaiting(it *item) bool {
	switch {
	case len(it.followers) > 0:
		return true
	case it.stage == voted:
		return slices.ContainsFunc(it.effect.touches, func(t touch) bool { return len(t.cell.waiters) > 0 })
	case it.stage == blocked || it.stage == yielding:
		return c.keys.get(it.key).waiters.hasYounger(it)
	}
	return false
}

// turnToWithdraw is the slot from which the chain withdraws from a leg's bundle if nothing changes, or 0.
func (c *Chain) turnToWithdraw(it *item) wire.Slot {
	if it.header == nil || !c.othersAwaited(it) || !c.keepsOthersWaiting(it) {
		return 0
	}
	turns := c.cfg.Params.TurnsToWithdraw(it.place, len(it.chains), it.decider)
	if it.withdrawn == 0 {
		return turns.Silent
	} else if it.withdrawn < turns.Stalled {
		return turns.Stalled
	}
	return 0
}

// noteInTheWay must follow whatever may give a leg a turn to withdraw. A slot then looks only at those legs.
func (c *Chain) noteInTheWay(it *item) {
	if it.header == nil {
		return
	}
	if _, noted := c.inTheWay.find(it); !noted {
		c.inTheWay.add(it)
	}
}

// noteQueue follows an item's joining a key's waiters. The holders have been noted if it is not the only one.
func (c *Chain) noteQueue(k *cell, it *item) {
	if len(k.waiters) == 1 {
		for _, e := range k.holders {
			c.noteInTheWay(e.item)
		}
	} else if k.waiters.hasYounger(it) {
		c.noteInTheWay(it)
	} else {
		c.noteInTheWay(k.waiters[len(k.waiters)-2].item)
	}
}

// legsDueBy returns the noted legs whose first turn to withdraw is no later than a slot.
func (c *Chain) legsDueBy(slot wire.Slot) line {
	count := 0
	for count < len(c.inTheWay) && c.cfg.Params.TurnsToWithdraw(c.inTheWay[count].item.place, 0, 0).Silent <= slot {
		count++
	}
	return c.inTheWay[:count]
}

// nextWithdrawal returns the next slot with a withdrawal, if that is before the chain's next timer, and otherwise that timer.
func (c *Chain) nextWithdrawal(timer wire.Slot) wire.Slot {
	for _, e := range c.legsDueBy(timer) {
		if turn := c.turnToWithdraw(e.item); turn != 0 {
			timer = min(timer, max(turn, c.slot+1))
		}
	}
	return timer
}

// withdraw ends a slot. What its report has no room for is left for the next.
func (c *Chain) withdraw() {
	bytes := 0
	for _, e := range slices.Clone(c.legsDueBy(c.slot)) {
		it, turn := e.item, c.turnToWithdraw(e.item)
		if turn == 0 {
			c.inTheWay.remove(it)
		}
		if turn == 0 || turn > c.slot {
			continue
		}
		if bytes += len(it.header); bytes > maxWithdrawalBytes || len(c.withdrawals) == wire.MaxWithdrawals {
			return
		}
		c.withdrawals, it.withdrawn = append(c.withdrawals, wire.Withdrawal{Place: it.place, Header: it.header}), c.slot
		c.markDirty(it)
		c.counts.Withdrawals++
	}
}

// forgetWithdrawals has the chain repeat those that the log has not admitted, and now never will.
func (c *Chain) forgetWithdrawals() {
	for _, it := range c.legs.all() {
		if it.withdrawn > c.confirmed {
			it.withdrawn = 0
			c.noteInTheWay(it)
			c.markDirty(it)
		}
	}
}

// headerMark comes before the header that a leg keeps. No stage has this value.
const headerMark = 127

func (it *item) codeWithdrawal(c *codec.Coder) {
	kept := it.header != nil
	if c.Mark(headerMark, &kept); kept {
		if c.Bytes(&it.header, wire.MaxSubmissionBytes); it.header == nil {
			c.Fail("an item has a needless mark")
		}
		codec.Uint(c, &it.withdrawn)
	}
}
