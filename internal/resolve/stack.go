package resolve

import (
	"slices"

	"harborline.example/harborline/internal/wire"
)

// stacking is what the stacked items have done with one key.
type stacking struct {
	users int
	top   []byte // the value after all of them, if there are any
}

// tentative is a key's final value with the stacked effects on top.
func (c *Chain) tentative(k *cell) []byte {
	if k.users > 0 {
		return k.top
	}
	return c.keys.read(k)
}

// push stacks an effect, which becomes final when the report of the deciding leg at or under it lands.
func (c *Chain) push(it *item, e effect) {
	e.touches = slices.DeleteFunc(e.touches, func(t touch) bool { return !t.changes() })
	c.pushes++
	it.setEffect(e)
	it.stackedAt = c.pushes
	c.leaveLine(it)
	c.keep(it, stacked)
	c.stack = append(c.stack, it)
	c.cover(it)
	c.announce(it)
}

// cover puts a stacked item's effect on top of its keys.
func (c *Chain) cover(it *item) {
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		if k := t.cell; t.written {
			k.top = t.value
		} else {
			k.top = t.apply(c.tentative(k))
		}
		t.cell.users++
	}
}

func (c *Chain) uncover(it *item) {
	for i := range it.effect.touches {
		k := it.effect.touches[i].cell
		if k.users--; k.users == 0 {
			k.top = nil
			c.keys.loosen(k)
		}
	}
}

// promote makes a deciding leg final, and with it the transactions up to the next one.
func (c *Chain) promote(leg *item, reason wire.Reason) {
	if c.stack[0] != leg || reason.Cause != wire.Committed {
		panic("resolve: deciding legs that said yes must commit, in the order that they ran")
	}
	end := 1
	for end < len(c.stack) && !c.stack[end].isLeg() {
		end++
	}
	for _, it := range c.stack[:end] {
		c.uncover(it)
		c.record(it, it.effect.reason, c.cfg.Chain)
	}
	clear(c.stack[:end])
	c.stack = c.stack[end:]
}

// slideUnder accounts for a holder that commits while others are stacked. Those that ran before it have been
// confirmed with it, and those that ran later only counted on its keys, so the order makes no difference.
func slideUnder(e *effect) {
	for i := range e.touches {
		if t := &e.touches[i]; t.cell.users > 0 {
			t.cell.top = t.apply(t.cell.top)
		}
	}
}

// restack completes Restore, which does not see final state.
func (c *Chain) restack(final State) {
	if c.uncovered {
		c.uncovered, c.keys.base = false, final
		for _, it := range c.stack {
			c.cover(it)
		}
		c.keys.flush()
	}
}
