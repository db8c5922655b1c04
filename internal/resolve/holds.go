package resolve

import "harborline.example/harborline/internal/wire"

// hold is a key that has holders or waiters.
type hold struct {
	key     string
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

func (c *Chain) holdOn(key string) *hold {
	h := c.holds[key]
	if h == nil {
		h = &hold{key: key}
		c.holds[key] = h
	}
	return h
}

func (c *Chain) tidy(h *hold) {
	if len(h.holders) == 0 && len(h.waiters) == 0 {
		delete(c.holds, h.key)
	}
}

func (c *Chain) takeHolds(it *item) {
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		h := c.holdOn(t.key)
		h.mode = t.mode
		h.holders.add(it)
		h.add(t, 1)
	}
}

// releaseHolds also wakes all that wait for the keys. They run in log order, so the oldest has the first claim.
func (c *Chain) releaseHolds(it *item) {
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		h := c.holds[t.key]
		h.holders.remove(it)
		h.add(t, -1)
		for len(h.waiters) > 0 {
			c.wake(h.waiters[0].item)
		}
		c.tidy(h)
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
