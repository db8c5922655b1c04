package resolve

import "harborline.example/harborline/internal/protocol/wire"

// hold is a key's holders and waiters.
type hold struct {
	mode    Mode // of all its holders; several exclusive ones are a group, which has passed a trial
	holders line
	reserve
	waiters       line // blocked or yielding; the first is blocked
	rivals        int
	provenRivals  int // those that are last to vote
	decidedRivals int // those whose bundles another chain decides
}

// excludes reports whether the key's holders keep others from a use.
func (k *cell) excludes(mode Mode) bool {
	return k.held && len(k.holders) > 0 && (mode == Exclusive || mode != k.mode)
}

// reserve sums up what a counter's holders may do to it. Its value plus any of these is in a counter's range.
type reserve struct{ net, gains, losses, dips, peaks int64 }

// add counts a touch. That of a leg in a group may end anywhere from its dip to its peak.
func (r *reserve) add(t *touch, sign int64, shared bool) {
	gain, loss := max(t.delta, 0), min(t.delta, 0)
	if shared {
		gain, loss = t.peak, t.dip
	}
	r.net += sign * t.delta
	r.gains += sign * gain
	r.losses += sign * loss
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
	if it.mayStray() && !it.passedAsHolder {
		it.sender.straying.add(it)
	}
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		k := t.cell
		k.mode = t.mode
		if k.holders.add(it); len(k.waiters) > 0 {
			c.noteInTheWay(it)
		}
		k.add(t, 1, it.shared)
		c.tidy(k)
	}
}

func (c *Chain) dropHolds(it *item) {
	it.sender.straying.remove(it)
	for i := range it.effect.touches {
		t := &it.effect.touches[i]
		t.cell.holders.remove(it)
		t.cell.add(t, -1, it.shared)
		c.tidy(t.cell)
	}
}

// releaseHolds also wakes all that wait for the keys. The oldest leg among them has the first claim.
func (c *Chain) releaseHolds(it *item, aborted bool) {
	if c.dropHolds(it); it.key != "" {
		c.noesOnStack.remove(it.key, it)
		it.key = ""
	}
	for i := range it.effect.touches {
		for k := it.effect.touches[i].cell; len(k.waiters) > 0; {
			c.wakeAfter(k.waiters[0].item, aborted)
		}
	}
}

// Hold is a key that a leg holds.
type Hold struct {
	Key  string
	Mode Mode
}

// Holds lists the keys that an open leg holds, in the order that it touched them.
func (c *Chain) Holds(id wire.ID) (holds []Hold) {
	if it := c.item(&id); it != nil && it.stage == voted {
		for _, t := range it.effect.touches {
			holds = append(holds, Hold{t.key, t.mode})
		}
	}
	return holds
}
