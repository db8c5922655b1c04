package resolve

import (
	"bytes"
	"slices"
)

// fuelPerRun is what a trial is charged for a run besides its use of state: decoding it, and remembering it.
const fuelPerRun = 2048

// placement has a bit for each of a trial's legs that has committed in the order being tried.
type placement uint32

func (p placement) has(leg int) bool { return p&(1<<leg) != 0 }

// footing is all that the legs outside a placement found when they passed in every order. Another order of the placed
// legs that leaves the same values need not be followed further, since a run depends on nothing else. That takes a
// trial from n! orders to 2^n sets, if the legs' order shows only in keys of their own.
type footing []keyValue

type keyValue struct {
	cell  *cell
	value []byte
}

// explore tries every order of the legs that are not placed yet.
func (t *trial) explore(placed placement) bool {
	if slices.ContainsFunc(t.tried[placed], t.standsOn) {
		return true
	}
	for i, m := range t.legs {
		if placed.has(i) {
			continue
		}
		if !t.attempt(m) {
			return false
		}
		undo := t.suppose(t.call.touches)
		passed := t.explore(placed | 1<<i)
		for _, u := range undo {
			u.cell.supposition = u.before
		}
		if !passed {
			return false
		}
	}
	t.tried[placed] = append(t.tried[placed], t.footingAfter(placed))
	return true
}

// footingAfter must follow the exploration, which is what finds the keys that the other legs may use.
func (t *trial) footingAfter(placed placement) (f footing) {
	for i, m := range t.legs {
		for j := 0; j < len(m.touches) && !placed.has(i); j++ {
			k := m.touches[j].cell
			f = append(f, keyValue{k, t.value(k, supposedState)})
		}
	}
	t.trialFuel += len(f)
	return f
}

func (t *trial) standsOn(f footing) bool {
	return !slices.ContainsFunc(f, func(kv keyValue) bool {
		t.trialFuel++
		return !bytes.Equal(t.value(kv.cell, supposedState), kv.value)
	})
}

// attempt runs a leg after those that are placed.
func (t *trial) attempt(m *member) bool {
	if t.reached(TrialFuel, t.trialFuel) {
		t.counts.Refusals[TrialFuel]++
		return false
	}
	in := m.ran
	if m == t.legs[0] {
		in = t.setting()
	}
	result := t.invoke(m.item, in, call{sees: supposedState})
	if t.trialFuel += fuelPerRun + int(result.Fuel); result.Err != nil {
		return false
	}
	for i := range t.call.touches {
		use := &t.call.touches[i]
		if k := use.cell; k.excludes(use.mode) && slices.ContainsFunc(k.holders, t.isStranger) {
			t.other = k
			return false
		}
		m.widen(use)
	}
	return true
}

// supposition is a key's value in the order being tried, if the placed legs changed it.
type supposition struct {
	supposed bool
	value    []byte
}

type undoing struct {
	cell   *cell
	before supposition
}

func (c *Chain) suppose(touches []touch) (undo []undoing) {
	for i := range touches {
		if t := &touches[i]; t.changes() {
			undo = append(undo, undoing{t.cell, t.cell.supposition})
			t.cell.supposition = supposition{true, t.apply(c.value(t.cell, supposedState))}
		}
	}
	return undo
}
