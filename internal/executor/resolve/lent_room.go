package resolve

import (
	"slices"

	"harborline.example/harborline/app"
)

// A call that passes an earlier one of its sender leaves room for it in their counters. But other senders may use that up. So the
// earlier call counts the room that it has lent, and aborts as a conflict if it would have fitted but for that.

// borrowRoom counts an effect against the earlier calls that need the same room. Past maxCompared of them, it marks the rest as
// squeezed, which happens to each only once.
func (c *Chain) borrowRoom(it *item, e *effect) {
	waiting := slices.Clone(it.sender.squeezable.before(it))
	if (len(waiting) == 0 && it.sender.keys == 0) || c.quirks().UncountedLoans {
		return
	}
	lenders := 0
	borrow := func(from *item, delta int64) {
		if lenders++; lenders > maxCompared {
			c.markSqueezed(from)
			return
		}
		from.lent = min(from.lent+uint64(max(delta, -delta)), app.MaxCounter)
		c.markDirty(from)
	}
	for i := range e.touches {
		t := &e.touches[i]
		if t.delta == 0 {
			continue
		}
		if f := c.forecastsOf(it.sender, t); f != nil && ((t.delta < 0 && f.takes.any()) || (t.delta > 0 && f.adds.any())) {
			for _, earlier := range slices.Backward(slices.Clone(f.squeezable.before(it))) {
				borrow(earlier.item, t.delta)
			}
		}
	}
	if len(waiting) == 0 {
		return
	}
	deltas := make(map[string]int64, len(e.touches))
	for i := range e.touches {
		deltas[e.touches[i].key] = e.touches[i].delta
	}
	for _, earlier := range waiting {
		for _, claim := range earlier.item.effect.touches {
			if delta := deltas[claim.key]; (delta < 0 && claim.dip < 0) || (delta > 0 && claim.peak > 0) {
				borrow(earlier.item, delta)
			}
		}
	}
}
