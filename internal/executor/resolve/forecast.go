package resolve

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// A deciding leg may wait long for its turn, and so may a leg for a contended chain's book. One sender may have thousands
// that do. So they stand aside, and are not in the sender's line, whose rules are broad. Before a later call of its sender
// runs, such a leg is rehearsed once, and forecasts the keys that it used. The later call waits only if it really conflicts
// on one of those. passed.go guards the keys that the leg did not foresee.

// route is one sender's use of one deciding chain.
type route struct {
	signer  app.Account
	decider wire.ChainID
}

// forecasts has one sender's legs that stand aside and expect to use a key.
type forecasts struct {
	sender      *sender
	key         string
	byMode      [Exclusive + 1]line
	squeezable  line // those that count on it, and are not squeezed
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

// standAside has a leg wait outside its sender's line.
func (c *Chain) standAside(it *item, s stage) {
	c.leaveLine(it)
	c.keep(it, s)
}

// standsAside reports whether an item is a leg that waits outside its sender's line, and has yet to run.
func (it *item) standsAside() bool {
	return it.isLeg() && !it.inLine && it.stage > ready && it.stage < voted &&
		!it.refused() && it.effect.reason.Cause == wire.Committed
}

// park sets a deciding leg aside until its turn. Once that has passed, it only waits for the deadline.
func (c *Chain) park(it *item) {
	c.standAside(it, parked)
	if c.missedItsTurn(it) {
		c.endForecast(it)
	} else if it.forecasting != noForecast {
		c.setTimer(it, c.endOfWait(it))
	}
}

func (c *Chain) missedItsTurn(it *item) bool { return c.slot >= c.endOfWait(it) }

// certainty is how much of a leg's run its forecast covers.
type certainty uint8

const (
	noForecast certainty = iota
	uncertain            // in another state it may use other keys
	certain              // it only adds and takes, in the version of the application that made the forecast
)

// forecastBefore gives a forecast to each of its sender's earlier legs that stand aside, and reports whether any had to run.
func (c *Chain) forecastBefore(it *item) (ran bool) {
	for it.sender.unforecast.hasOlder(it) {
		leg := it.sender.unforecast[0].item
		c.unlist(leg)
		if c.missedItsTurn(leg) {
			continue
		}
		leg.effect.reason, ran = c.makeForecast(leg), true
		if leg.effect.reason.Cause != wire.Committed {
			if leg.stage != ready {
				c.wake(leg) // to say no
			}
			continue
		}
		c.keep(leg, leg.stage)
		c.indexForecast(leg)
		c.list(leg)
		if leg.stage == parked {
			c.setTimer(leg, c.endOfWait(leg))
		}
	}
	return ran
}

// makeForecast returns the reason why the leg cannot have one, or zero.
func (c *Chain) makeForecast(it *item) wire.Reason {
	result, run := c.invoke(it, terms{setting: c.setting(), sees: rehearsedState}), &c.call
	if run.overspent() {
		return c.overspending()
	}
	forecast := forecastOf(run.touches)
	if c.tooLarge(it, forecastBytes(forecast)) {
		return c.busy(LargeCallBytes)
	}
	it.forecast, it.forecasting = forecast, uncertain
	if result.Err == nil && run.usedOnlyCounters() && it.amounts == nil {
		it.forecasting = certain
	}
	return wire.Reason{}
}

func forecastOf(touches []touch) []touch {
	forecast := make([]touch, len(touches))
	for i, t := range touches {
		forecast[i] = touch{key: t.key, mode: t.mode, dip: t.dip, peak: t.peak}
	}
	slices.SortFunc(forecast, func(a, b touch) int { return cmp.Compare(a.key, b.key) })
	return forecast
}

func forecastBytes(forecast []touch) (size int) {
	for i := range forecast {
		size += entryBytes + len(forecast[i].key)
	}
	return size
}

// expects returns a leg's forecast of a key, whose mode is zero if it has none.
func (it *item) expects(key string) touch { return useIn(it.forecast, key) }

func useIn(forecast []touch, key string) touch {
	at, found := slices.BinarySearchFunc(forecast, key, func(t touch, key string) int { return cmp.Compare(t.key, key) })
	if !found {
		return touch{}
	}
	return forecast[at]
}

func (c *Chain) indexForecast(it *item) {
	if it.forecasting == uncertain {
		it.sender.uncertain[it.kind()].add(it)
	}
	if len(it.passed) > 0 {
		it.sender.passed[it.kind()].add(it)
	}
}

// relist updates the indexes of the legs that stand aside, after a try. A leg that is woken stays in them until it is tried, so
// that no call passes it in between.
func (c *Chain) relist(it *item) {
	switch aside := it.standsAside(); {
	case aside && !it.listed:
		c.list(it)
	case !aside:
		c.unlist(it)
	}
}

func (c *Chain) list(it *item) {
	it.listed = true
	if it.forecasting == noForecast {
		it.sender.unforecast.add(it)
	} else if c.takesHolds(it) {
		c.routes.add(route{it.signer, it.decider}, it)
	}
	c.countForecast(it, 1)
}

// unlist wakes the calls that wait behind a leg that stood aside. If it has to wait any further, it does so in their line.
func (c *Chain) unlist(it *item) {
	if !it.listed {
		return
	}
	it.listed = false
	if it.forecasting == noForecast {
		it.sender.unforecast.remove(it)
		return
	}
	if c.takesHolds(it) {
		c.routes.remove(route{it.signer, it.decider}, it)
	}
	c.countForecast(it, -1)
	for len(it.followers) > 0 {
		c.wake(it.followers[0].item)
	}
}

// forecastsOf returns those of a sender's legs for a touch's key, or nil.
func (c *Chain) forecastsOf(s *sender, t *touch) *forecasts {
	if s.keys == 0 {
		return nil
	}
	return c.findForecasts(s, t.key, s.hash+c.keys.hashOf(t))
}

func (c *Chain) findForecasts(s *sender, key string, hash uint64) *forecasts {
	f, at := c.forecasts.next(hash, hash)
	for f != nil && (f.sender != s || f.key != key) {
		f, at = c.forecasts.next(hash, at)
	}
	return f
}

func (c *Chain) countForecast(it *item, sign int64) {
	for i := range it.forecast {
		s, t := it.sender, &it.forecast[i]
		hash := s.hash + c.keys.hashOf(t)
		f := c.findForecasts(s, t.key, hash)
		if f == nil {
			f = c.spareForecasts.take()
			f.sender, f.key = s, t.key
			c.forecasts.add(hash, f)
			s.keys++
		}
		f.takes.add(-t.dip, sign)
		f.adds.add(t.peak, sign)
		if sign < 0 {
			f.squeezable.remove(it)
		} else if t.mode == Count && !it.squeezed {
			f.squeezable.add(it)
		}
		if sign > 0 {
			f.byMode[t.mode].add(it)
			continue
		}
		f.byMode[t.mode].remove(it)
		if len(f.byMode[Read])+len(f.byMode[Count])+len(f.byMode[Exclusive]) == 0 {
			c.forecasts.remove(hash, f)
			s.keys--
			if f.sender, f.key = nil, ""; cap(f.byMode[Read])+cap(f.byMode[Count])+cap(f.byMode[Exclusive])+cap(f.squeezable) <= shortLine {
				c.spareForecasts.put(f)
			}
		}
	}
}

// endForecast follows a leg's no, its end, or its last turn.
func (c *Chain) endForecast(it *item) {
	c.unlist(it)
	if it.forecasting == uncertain {
		c.handOnPassed(it)
	}
	it.forecast, it.forecasting = nil, noForecast
}

// asideBefore returns the latest of its sender's earlier legs that stand aside and that a run depends on, or nil.
func (c *call) asideBefore(failed bool) (latest *item) {
	if c.chain.forecasts.count == 0 || !c.chain.heedsLegs(c.item) {
		return nil
	}
	latest = cmp.Or(c.aheadOnRoute(), c.aheadInBook())
	for i := 0; i < len(c.touches) && c.item.sender.keys > 0; i++ {
		t := &c.touches[i]
		f := c.chain.forecastsOf(c.item.sender, t)
		for mode := Read; f != nil && mode <= Exclusive; mode++ {
			earlier := f.byMode[mode].before(c.item)
			if len(earlier) == 0 || (latest != nil && earlier[len(earlier)-1].position <= latest.position) {
				continue
			}
			if mode != t.mode || mode == Exclusive || (mode == Count && c.mayLackRoom(t, f, failed)) {
				latest = earlier[len(earlier)-1].item
			}
		}
	}
	return latest
}

// aheadOnRoute returns an earlier leg with the same sender and deciding chain that has to go first, or nil. That applies only to a
// run that would hold more than counters. The deciding chain may have to run the two bundles in order, so the later one's keys
// would stay held for as long as the earlier one waits here.
func (c *call) aheadOnRoute() *item {
	it := c.item
	if it.decider == 0 || c.sees != tentativeState || (countsOnly(c.touches) && (c.blockedOn == nil || c.wanted == Count)) {
		return nil
	}
	if earlier := c.chain.routes[route{it.signer, it.decider}].before(it); len(earlier) > 0 {
		return earlier[len(earlier)-1].item
	}
	return nil
}

// aheadInBook returns an earlier leg of its sender that a transaction on a contended chain waits for whatever its keys, or nil. A hot
// book moves while the leg waits, so the leg would often come to need a key that the transaction had used, and abort.
func (c *call) aheadInBook() *item {
	if c.item.isLeg() || !c.chain.cfg.Contended || countsOnly(c.touches) {
		return nil
	}
	earlier := c.item.sender.uncertain[ofLegs].before(c.item)
	for _, e := range slices.Backward(earlier[max(len(earlier)-maxCompared, 0):]) {
		if e.item.listed && !c.chain.holdsAnyKeyFor(e.item) { // a bundle between hot books is too slow to wait for
			return e.item
		}
	}
	return nil
}

// mayLackRoom reports whether a run's change of a counter depends on those that earlier legs forecast.
func (c *call) mayLackRoom(t *touch, f *forecasts, failed bool) bool {
	if failed && (t.cell == c.short || t.cell == c.full) && c.followsUncertain(f) {
		return true
	}
	m := c.marginOf(t)
	depends := func(takes, adds wideSum) bool {
		return (t.dip < 0 && takes.any() && takes.exceeds(m.below)) || (t.peak > 0 && adds.any() && adds.exceeds(m.above)) ||
			(failed && ((t.cell == c.short && adds.any()) || (t.cell == c.full && takes.any())))
	}
	if !depends(f.takes, f.adds) {
		return false
	}
	earlier, few := c.countingBefore(f)
	if !few {
		return true
	}
	var takes, adds wideSum // the sums above include later legs
	for _, e := range earlier {
		use := e.item.expects(t.key)
		takes.add(-use.dip, 1)
		adds.add(use.peak, 1)
	}
	return depends(takes, adds)
}

// countingBefore returns the earlier legs that expect to count on a key, unless they are too many to compare with a run: for
// this key, or together with those of its other keys.
func (c *call) countingBefore(f *forecasts) (earlier line, few bool) {
	earlier = f.byMode[Count].before(c.item)
	if len(earlier) > maxCompared || c.compared+len(earlier) > maxCompared*maxClaims {
		return nil, false
	}
	c.compared += len(earlier)
	c.chain.counts.Compared += uint64(len(earlier))
	return earlier, true
}

// followsUncertain reports whether an earlier leg will change a counter by an amount that is not known before its turn.
func (c *call) followsUncertain(f *forecasts) bool {
	if !c.item.sender.uncertain[ofLegs].hasOlder(c.item) {
		return false
	}
	earlier := f.byMode[Count].before(c.item)
	return len(earlier) > maxCompared || slices.ContainsFunc(earlier, func(e lineEntry) bool { return e.item.forecasting == uncertain })
}

// marginBesideForecasts is marginOf, less the room that the sender's earlier legs which stand aside expect to need. The
// calls in its line have to fit in the rest, even if this one may pass those legs.
func (c *call) marginBesideForecasts(t *touch) margin {
	m, f := c.marginOf(t), c.chain.forecastsOf(c.item.sender, t)
	if f == nil || t.mode != Count {
		return m
	}
	earlier, few := c.countingBefore(f)
	if !few {
		return margin{below: -1}
	}
	for _, e := range earlier {
		use := e.item.expects(t.key)
		m.spend(t, &use)
	}
	return m
}

// follow has an item wait for a leg that stands aside. On a contended chain a leg stands aside too, so that it holds up
// only those of its sender's calls that depend on it.
func (c *Chain) follow(it, leg *item) {
	if c.cfg.Contended && it.isLeg() && it.waited < c.longestWait(it) {
		c.standAside(it, behind)
		c.stayBehind(it, leg)
	} else if c.mayPutOffClaims(it) && !countsOnly(c.call.touches) {
		it.scope = claimsLater
		c.call.keepDecoded()
		c.waitBehind(it, leg)
	} else if c.rehearse(it) {
		c.waitBehind(it, leg)
	}
}
