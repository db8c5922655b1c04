package resolve

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// stacking is what the stacked items have done with one key.
type stacking struct {
	users, changers   int32
	readers, counters int32
	top               []byte                      // the value after all of them, if any changed it
	room              struct{ dips, peaks int64 } // of the counters
}

// maxCommuting keeps the sums in stacking.room from overflowing. A stacked item that moves a counter further counts
// as having set it.
const maxCommuting = 1 << 40

func (s *stacking) note(t *touch, sign int32) {
	switch s.users += sign; {
	case t.mode == Read:
		s.readers += sign
	case t.mode == Count && t.peak <= maxCommuting && -t.dip <= maxCommuting:
		s.counters += sign
		s.room.dips += int64(sign) * t.dip
		s.room.peaks += int64(sign) * t.peak
	}
	if t.changes() {
		s.changers += sign
	}
}

// tentative is a key's final value with the stacked effects on top.
func (c *Chain) tentative(k *cell) []byte {
	if k.changers > 0 {
		return k.top
	}
	return c.keys.read(k)
}

// slack is how far a counter's final value may fall and rise without harm to its holders or to any stacked item.
func (c *Chain) slack(k *cell) (below, above int64) {
	stored, ok := app.DecodeCounter(c.keys.read(k))
	below, above = int64(stored)+k.dips, app.MaxCounter-int64(stored)-k.peaks
	if !ok || below < 0 || above < 0 || (k.changers > 0 && k.counters < k.users) {
		return -1, -1
	}
	return below + k.room.dips, above - k.room.peaks
}

// independent reports whether a transaction, which ran on top of the stack, could as well have run under it. Then
// neither it nor any stacked item would have done otherwise, so it is final whatever becomes of the stack.
func (c *Chain) independent(it *item, e *effect) bool {
	if len(c.stack) == 0 {
		return true
	}
	for i := range e.touches {
		switch t, k := &e.touches[i], e.touches[i].cell; {
		case k.users == 0, t.mode == Read && k.readers == k.users:
		case t.mode != Count || k.counters < k.users, len(c.noesOnStack) > 0 && len(c.noesOnStack[k.key]) > 0:
			return false
		default:
			if below, above := c.slack(k); below < -t.dip || above < t.peak {
				return false
			}
		}
	}
	return it.sender.stacked == 0 // or a missed report would put the sender's calls out of order
}

// restOnStack follows a leg's no for want of room in a counter, which may be nil. If stacked effects have used that room, no
// transaction may change the counter under them until the no has landed. Otherwise no final state might ever have lacked it.
func (c *Chain) restOnStack(it *item, k *cell) {
	if k != nil && k.changers > 0 && it.stage == voted && !c.quirks().UnexplainedNoes {
		it.key = k.key
		c.noesOnStack.add(it.key, it)
	}
}

// push stacks an effect, which becomes final when the report of the deciding leg at or under it lands.
func (c *Chain) push(it *item, e effect) {
	c.pushes++
	it.setEffect(e)
	it.stackedAt = c.pushes
	c.leaveLine(it)
	c.keep(it, stacked)
	c.stack = append(c.stack, it)
	c.cover(it)
	c.passEarlierCalls(it, &it.effect)
	c.borrowRoom(it, &it.effect)
	c.announce(it)
}

// cover puts a stacked item's effect on top of its keys.
func (c *Chain) cover(it *item) {
	it.sender.stacked++
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		if k := t.cell; t.written {
			k.top = t.value
		} else if t.changes() {
			k.top = t.apply(c.tentative(k), &c.slabs.counters)
		}
		t.cell.note(t, 1)
	}
}

func (c *Chain) uncover(it *item) {
	it.sender.stacked--
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		t.cell.note(t, -1)
		if t.cell.users == 0 {
			t.cell.top = nil
			c.keys.loosen(t.cell)
		}
	}
}

// promote makes a deciding leg final, and with it the transactions up to the next one.
func (c *Chain) promote(leg *item, reason wire.Reason) {
	if c.stack[0] != leg || reason.Cause != wire.Committed {
		panic("resolve: deciding legs that said yes must commit, in the order that they ran")
	}
	for it := leg; it == leg || !it.isLeg(); it = c.stack[0] {
		if it.stackedAt > c.prefetchedTo {
			c.prefetchStack()
		}
		c.uncover(it)
		c.record(it, it.effect.reason, c.cfg.Chain)
		if c.stack[0], c.stack = nil, c.stack[1:]; len(c.stack) == 0 {
			return
		}
	}
}

// slideUnder applies an effect to the stack's top values too, when it becomes final while other effects are stacked. It is that of an
// independent transaction or of a holder, so it shares only counters with the stacked effects, and their order does not matter.
func (c *Chain) slideUnder(e *effect) {
	for i := range e.touches {
		if t := &e.touches[i]; t.cell.changers > 0 {
			t.cell.top = t.apply(t.cell.top, &c.slabs.counters)
		}
	}
}

// restack completes Restore, which does not see final state.
func (c *Chain) restack() {
	if c.uncovered {
		c.uncovered, c.keys.base = false, &c.guard
		for _, it := range c.stack {
			c.cover(it)
		}
		c.keys.flush()
	}
}
