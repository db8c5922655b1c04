package resolve

import (
	"fmt"
	"slices"
)

// trial decides whether a few legs can hold the same keys at once. They can if each succeeds whichever of the others
// commit before it, in any order. Each then holds all that it touched in any of those runs, and is run once more when
// it commits. So its yes is as unconditional as any other, and no other chain needs to know of the group.
type trial struct {
	*Chain
	legs  []*member // the newcomer first
	tried map[placement][]footing
	other *cell // a key on which the legs met a holder that is not among them
}

// member is a leg in a trial, and the keys that it would hold.
type member struct {
	*item
	touches []touch // without values
	index   map[*cell]int
}

func (m *member) widen(t *touch) {
	at, ok := m.index[t.cell]
	if !ok {
		at, m.index[t.cell] = len(m.touches), len(m.touches)
		m.touches = append(m.touches, touch{key: t.key, cell: t.cell, mode: t.mode})
	}
	wide := &m.touches[at]
	if wide.mode != t.mode {
		wide.mode = Exclusive
	}
	wide.dip, wide.peak = min(wide.dip, t.dip), max(wide.peak, t.peak)
}

// share prepares a leg next to the holders that block it on a key, or returns false and changes nothing.
func (c *Chain) share(it *item, k *cell) bool {
	if c.reached(BacklogBytes, c.backlogBytes-it.size) || !k.open(it) || c.draining() {
		return false
	}
	t := trial{Chain: c, tried: map[placement][]footing{}, other: k}
	t.enlist(it)
	for passed := false; !passed; passed = t.explore(0) {
		if clear(t.tried); t.other == nil || !t.enlistHolders() {
			return false
		}
	}
	if !t.fits() {
		return false
	}
	t.settleModes()
	for _, m := range t.legs {
		if m.item != it {
			c.dropHolds(m.item)
		}
	}
	it.ran = c.setting()
	c.leaveLine(it)
	for _, m := range t.legs {
		m.shared, m.effect = true, effect{touches: m.touches}
		c.keep(m.item, voted)
		c.takeHolds(m.item)
	}
	c.counts.SharedLegs++
	c.announce(it)
	return true
}

// open reports whether a key's holders may be joined. Once a call that holds nothing waits, their round is its last.
func (k *cell) open(it *item) bool { return len(k.waiters) == k.rivals && !k.waiters.hasOlder(it) }

func (t *trial) enlist(it *item) {
	m := &member{item: it, index: map[*cell]int{}}
	for i := range it.effect.touches {
		m.widen(&it.effect.touches[i])
	}
	t.legs = append(t.legs, m)
}

func (t *trial) isStranger(e lineEntry) bool {
	return !slices.ContainsFunc(t.legs, func(m *member) bool { return m.item == e.item })
}

func (t *trial) enlistHolders() bool {
	for _, holder := range t.other.holders {
		switch {
		case !t.isStranger(holder):
		case t.reached(LegsPerGroup, len(t.legs)):
			t.counts.Refusals[LegsPerGroup]++
			return false
		case !t.holdsAnyKeyFor(holder.item): // its hold on a counter must not grow into more
			return false
		case holder.item.ran.version != t.cfg.App.Version():
			return false
		default:
			t.enlist(holder.item)
		}
	}
	t.other = nil
	return true
}

// fits checks that the wider holds pass no waiter, and that each counter has room for them whatever becomes of its
// other holders and of the stack.
func (t *trial) fits() bool {
	type room struct{ below, above int64 }
	rooms := map[*cell]room{}
	for _, m := range t.legs {
		for i, wide := range m.touches {
			k := wide.cell
			if i < len(m.effect.touches) { // what it had is reserved already
				wide.dip, wide.peak = wide.dip-m.effect.touches[i].dip, wide.peak-m.effect.touches[i].peak
			}
			if !k.open(t.legs[0].item) || (k.excludes(wide.mode) && slices.ContainsFunc(k.holders, t.isStranger)) {
				return false
			}
			if wide.mode != Count || wide.dip == wide.peak {
				continue
			}
			r, ok := rooms[k]
			if !ok {
				r.below, r.above = t.slack(k)
			}
			if r.below < -wide.dip || r.above < wide.peak {
				return false
			}
			rooms[k] = room{r.below + wide.dip, r.above - wide.peak}
		}
	}
	return true
}

// settleModes makes a key exclusive for all the legs if they use it in different ways.
func (t *trial) settleModes() {
	for _, m := range t.legs {
		for i := range m.touches {
			wide := &m.touches[i]
			for _, other := range t.legs {
				if at, ok := other.index[wide.cell]; ok && other.touches[at].mode != wide.mode {
					wide.mode = Exclusive
				}
			}
			if wide.mode == Exclusive {
				wide.dip, wide.peak = 0, 0
			}
		}
	}
}

// rerun gives a leg of a group, which commits now, its effect on final state.
func (c *Chain) rerun(it *item) {
	if c.application(it.ran.version) == nil {
		c.failure = fmt.Errorf("%w: this program lacks version %d of the application", ErrUnrepeatable, it.ran.version)
		return
	}
	result := c.invoke(it, it.ran, call{sees: finalState})
	if result.Err != nil {
		c.failure = fmt.Errorf("%w: %s is not deterministic, and failed with %w",
			ErrUnrepeatable, it.method, result.Err)
	}
	it.setEffect(effect{result: result.Value, events: result.Events, touches: c.call.touches})
}
