package resolve

import (
	"math"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/wire"
)

// A deciding leg may wait long for its turn, and one sender may have thousands that do. So they are not in the sender's
// line, whose rules are broad. Each is rehearsed once, and forecasts the keys that it used. A later call of its sender
// waits only if it really conflicts on one of those. passed.go guards the keys that it did not foresee.

var strayed = wire.Reason{
	Cause: wire.Conflict, Detail: "by its turn it needed a key that a later call of its sender had used",
}

// forecastKey is one sender's use of one key.
type forecastKey struct {
	signer app.Account
	key    string
}

// forecasts sums up the parked legs that expect to use a key.
type forecasts struct {
	legs        line
	byMode      [Exclusive + 1]int
	takes, adds wideSum
}

// wideSum adds and removes amounts of up to 63 bits without overflow.
type wideSum struct{ high, low int64 }

func (s *wideSum) add(amount, sign int64) {
	s.high += sign * (amount >> 32)
	s.low += sign * (amount & math.MaxUint32)
}

func (s wideSum) exceeds(room int64) bool {
	high, low := s.high+s.low>>32, s.low&math.MaxUint32
	return high > math.MaxInt32 || high<<32|low > room
}

func (s wideSum) any() bool { return s != wideSum{} }

// park sets a deciding leg aside until its turn. Once that has passed, it only waits for the deadline.
func (c *Chain) park(it *item) {
	if !c.keepsLegsInOrder() || c.cfg.Contended || c.slot >= c.endOfWait(it) {
		c.endForecast(it)
		c.standAside(it, parked)
		return
	}
	it.forecasting = uncertain
	if !c.migration.active() && !c.makeForecast(it) { // no run may see a state that is partly migrated
		return
	}
	c.standAside(it, parked)
	c.indexForecast(it)
	c.setTimer(it, c.endOfWait(it))
}

// certainty is how much of a deciding leg's run its forecast covers.
type certainty uint8

const (
	noForecast certainty = iota
	uncertain            // in another state it may use other keys
	certain              // it only adds and takes
)

// makeForecast returns false if it has refused the leg instead.
func (c *Chain) makeForecast(it *item) bool {
	result, run := c.invoke(it, c.setting(), call{sees: rehearsedState}), &c.call
	if run.overspent() {
		c.refuse(it, c.busy(HeavyCalls))
		return false
	}
	forecast := make([]touch, len(run.touches))
	for i, t := range run.touches {
		forecast[i] = touch{key: t.key, mode: t.mode, dip: t.dip, peak: t.peak}
	}
	if c.tooLarge(it, forecastBytes(forecast)) {
		c.refuse(it, c.busy(LargeCallBytes))
		return false
	}
	if it.forecast = forecast; result.Err == nil && run.usedOnlyCounters() && it.amounts == nil {
		it.forecasting = certain
	}
	return true
}

func forecastBytes(forecast []touch) (size int) {
	for i := range forecast {
		size += entryBytes + len(forecast[i].key)
	}
	return size
}

// indexForecast enters a leg that has a forecast and has not decided yet.
func (c *Chain) indexForecast(it *item) {
	if it.forecasting == uncertain {
		c.uncertain.add(it.signer, it)
	}
	if it.stage == parked && it.forecasting != noForecast {
		it.listed = true
		c.countForecast(it, 1)
	}
}

func (c *Chain) countForecast(it *item, sign int64) {
	for i := range it.forecast {
		t := &it.forecast[i]
		key := forecastKey{it.signer, t.key}
		f := c.forecasts[key]
		if f == nil {
			f = new(forecasts)
			c.forecasts[key] = f
		}
		f.byMode[t.mode] += int(sign)
		f.takes.add(-t.dip, sign)
		f.adds.add(t.peak, sign)
		if sign > 0 {
			f.legs.add(it)
		} else if f.legs.remove(it); len(f.legs) == 0 {
			delete(c.forecasts, key)
		}
	}
}

// unpark wakes the calls that wait behind a parked leg. If it has to wait any further, it does so in their line.
func (c *Chain) unpark(it *item) {
	if !it.listed {
		return
	}
	it.listed = false
	c.countForecast(it, -1)
	for _, e := range c.senders[it.signer] {
		if e.item.stage == behind && e.item.after == it.position {
			c.wake(e.item)
		}
	}
}

// endForecast follows a leg's no, its end, or its last turn.
func (c *Chain) endForecast(it *item) {
	if it.forecasting == noForecast {
		return
	}
	c.unpark(it)
	if it.forecasting == uncertain {
		c.handOnPassed(it)
	}
	it.forecast, it.forecasting = nil, noForecast
}

// parkedBefore returns an earlier parked leg of its sender that a run depends on, or nil.
func (c *call) parkedBefore(failed bool) *item {
	if len(c.chain.forecasts) == 0 {
		return nil
	}
	for i := range c.touches {
		t := &c.touches[i]
		f := c.chain.forecasts[forecastKey{c.item.signer, t.key}]
		if f == nil || !f.legs.hasOlder(c.item) {
			continue
		}
		depends := t.mode == Exclusive || f.byMode[t.mode] < len(f.legs)
		if !depends && t.mode == Count {
			m := c.marginOf(t)
			depends = (t.dip < 0 && f.takes.any() && f.takes.exceeds(m.below)) ||
				(t.peak > 0 && f.adds.any() && f.adds.exceeds(m.above)) ||
				(failed && ((t.cell == c.short && f.adds.any()) || (t.cell == c.full && f.takes.any())))
		}
		if depends {
			at, _ := f.legs.find(0, c.item)
			return f.legs[at-1].item
		}
	}
	return nil
}
