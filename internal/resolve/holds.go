package resolve

import "harborline.example/harborline/internal/wire"

// hold is a key's holders and waiters.
type hold struct {
	mode    Mode // of all its holders
	holders line
	reserve
	waiters line // blocked or yielding; the first is blocked
	rivals  int
}

// reserve sums up what a counter's holders may do to it. Its value plus any of these is in a counter's range.
type reserve struct{ gains, losses, dips, peaks int64 }

func (r *reserve) add(t *touch, sign int64) {
	r.gains += sign * max(t.delta, 0)
	r.losses += sign * min(t.delta, 0)
	r.dips += sign * t.dip
	r.peaks += sign * t.peak
}

// tidy follows each change of a key's holders or waiters.
func (c *Chain) tidy(k *cell) {
	switch held := len(k.holders)+len(k.waiters) > 0; {
	case held == k.held:
	case held:
		k.held, c.heldKeys = true, c.heldKeys+1
	default:
		k.held, c.heldKeys = false, c.heldKeys-1
		c.keys.loosen(k)
	}
}

func (c *Chain) takeHolds(it *item) {
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		k := t.cell
		k.mode = t.mode
		k.holders.add(it)
		k.add(t, 1)
		c.tidy(k)
	}
}

// releaseHolds also wakes all that wait for the keys. The oldest leg among them has the first claim.
func (c *Chain) releaseHolds(it *item) {
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		k := t.cell
		k.holders.remove(it)
		k.add(t, -1)
		for len(k.waiters) > 0 {
			c.wake(k.waiters[0].item)
		}
		c.tidy(k)
	}
}

// Hold is a key that a leg holds.
type Hold struct {
	Key  string
	Mode Mode
}

// Holds lists the keys that an open leg holds, in the order that it touched them.
func (c *Chain) Holds(id wire.ID) (holds []Hold) {
	if it := c.items[id]; it != nil && it.stage == voted {
		for _, t := range it.effect.touches {
			holds = append(holds, Hold{t.key, t.mode})
		}
	}
	return holds
}
