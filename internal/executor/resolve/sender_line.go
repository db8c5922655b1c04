package resolve

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
)

// A sender's calls that depend on each other keep their order. To find out which do, a call that has to wait is
// rehearsed: it runs on provisional state, and no hold or short counter stops it. What it touched are its claims, which
// bind only its own sender's later calls.
//
// On a contended chain a busy sender has hundreds of calls waiting, which nearly all use more than counters. Such calls keep their order
// whatever their keys. So their claims are put off until a call that only counts could pass them.

// These bound the cost of comparing one call with those that wait. Past them, a call waits for all the earlier ones.
const (
	maxCompared = 128
	maxClaims   = 32
)

// scope is how far a waiting call's claims tell what it will touch.
type scope uint8

const (
	claimsAll      scope = iota // nothing is known
	claimsState                 // it uses more than counters, so it may touch other keys when its turn comes
	claimsCounters              // it only adds and takes, so it touches the same keys in any state
	claimsLater                 // it uses more than counters, and has yet to be rehearsed; no call has passed it
)

// standing is an item's place in its sender's line. Its claims are the touches of its effect, without their values.
type standing struct {
	scope scope
	after uint64 // the position of the call that it is behind, or 0 if that is all the earlier ones
}

func (s *standing) Code(c *codec.Coder) {
	codec.Uint(c, &s.scope)
	if s.scope > claimsLater {
		c.Fail("a waiting call has the unknown scope %d", s.scope)
	}
	codec.Uint(c, &s.after)
}

// rehearse gives an item its claims. The run is left in c.call. If it is overspent, the item is refused, and this
// returns false.
func (c *Chain) rehearse(it *item) bool { return c.rehearseOrPutOff(it, false) }

// rehearseOrPutOff can end the rehearsal at the first key that is not a counter.
func (c *Chain) rehearseOrPutOff(it *item, putOff bool) bool {
	if c.claim(it, putOff); c.call.overspent() {
		c.refuse(it, c.overspending())
		return false
	}
	return true
}

// claim leaves an item with claimsAll if its run is overspent.
func (c *Chain) claim(it *item, putOff bool) {
	result := c.invoke(it, terms{setting: c.setting(), sees: rehearsedState, onlyCounters: putOff})
	c.noteRevoked(it)
	c.call.keepDecoded()
	it.dropClaims()
	it.claimedIn = uint64(c.cfg.App.Version()) + 1
	switch run := &c.call; {
	case run.overspent():
		return
	case run.denied:
		it.scope = claimsLater
		return
	case len(run.touches) > maxClaims, run.blockedOn != nil:
		return
	case run.usedOnlyCounters():
		it.scope = claimsCounters
	case result.Err != nil: // in another state it may get further
		return
	default:
		it.scope = claimsState
	}
	for _, t := range c.call.touches {
		it.effect.touches = append(it.effect.touches, touch{key: t.key, mode: t.mode, dip: t.dip, peak: t.peak})
	}
}

// putsOffClaims holds where busy senders' calls are rehearsed only on demand. No call on an EVM chain only counts, and its gas has a budget
// of its own.
func (c *Chain) putsOffClaims() bool {
	return c.cfg.Contended && !c.cfg.runsEVM() && !c.quirks().EagerClaims
}

// mayPutOffClaims is false for a call that a later one may have passed, since its claims then count what it lends. A change of keys
// has to show at once which keys it revokes.
func (c *Chain) mayPutOffClaims(it *item) bool {
	return c.putsOffClaims() && !it.passedInLine && it.forecasting == noForecast && !it.changesKeys()
}

// claimBefore rehearses the waiting calls whose claims were put off, and reports whether any had to run. They go on waiting where they are.
func (c *Chain) claimBefore(earlier line) (ran bool) {
	for _, e := range earlier {
		if it := e.item; it.scope == claimsLater && !c.reached(BacklogBytes, c.backlogBytes) {
			after := it.after
			c.claim(it, false)
			it.after, ran = after, true
			c.keep(it, it.stage)
		}
	}
	return ran
}

func (it *item) dropClaims() {
	it.standing, it.effect.touches, it.narrowed = standing{}, it.effect.touches[:0], false
}

// claimsAreStale reports whether the application has changed since an item's last rehearsal, so that it may use any key.
func (c *Chain) claimsAreStale(it *item) bool {
	return it.claimedIn != uint64(c.cfg.App.Version())+1
}

// countsOn reports whether a waiting item is known to use a key only as a counter.
func (it *item) countsOn(key string) bool {
	return slices.ContainsFunc(it.effect.touches, func(t touch) bool { return t.key == key && t.mode == Count })
}

func (c *call) usedOnlyCounters() bool {
	return !c.result.ReadTime && countsOnly(c.touches)
}

// waitForSender sets an item aside if it depends on an earlier waiting call of its sender, or refuses it. It reports
// whether it did either.
func (c *Chain) waitForSender(it *item) bool {
	waiting := it.sender.waiting
	if !waiting.hasOlder(it) {
		return false
	}
	at, _ := waiting.find(it)
	latest := waiting[at-1].item
	putOff := latest.scope != claimsCounters && c.mayPutOffClaims(it)
	if !putOff && c.heedsLegs(it) {
		c.forecastBefore(it)
	}
	if !c.rehearseOrPutOff(it, putOff) {
		return true
	}
	earlier := latest
	if it.scope != claimsLater {
		earlier = c.call.dependency(waiting[:at])
	}
	if earlier != nil && earlier.scope == claimsLater && it.scope == claimsCounters && at <= maxCompared && c.claimBefore(waiting[:at]) {
		return c.waitForSender(it)
	} else if earlier != nil {
		c.waitBehind(it, earlier)
		return true
	}
	// A call that heeds no legs, or might have put off its claims, needs their forecasts only now, to pass the line. They may show that it cannot.
	if madeForecasts := c.forecastBefore(it); madeForecasts {
		return c.waitForSender(it)
	}
	it.dropClaims()
	c.passInLine(waiting[:at])
	return false
}

func (c *Chain) passInLine(earlier line) {
	for _, e := range earlier {
		if !e.item.passedInLine {
			if !e.item.squeezed && !e.item.isSqueezable() {
				e.item.sender.squeezable.add(e.item)
			}
			e.item.passedInLine = true
			c.markDirty(e.item)
		}
		if e.item.scope == claimsState && !e.item.narrowed {
			e.item.narrowed = true
			c.watchStrays(e.item)
			c.narrowForecast(e.item)
		}
	}
}

// waitBehind sets aside an item that has just been rehearsed, unless it has waited too long.
func (c *Chain) waitBehind(it, earlier *item) {
	if it.waited >= c.longestWait(it) {
		c.counts.Conflicts++
		c.refuse(it, behindTooLong)
	} else if c.wait(it, behind) {
		c.stayBehind(it, earlier)
	}
}

func (c *Chain) stayBehind(it, earlier *item) {
	it.after, it.leader = earlier.position, earlier
	earlier.followers.add(it)
	c.noteInTheWay(earlier)
	c.limitWait(it, c.longestWait(it))
}

// dropFollowers ends an item. The calls that are still behind it wait for their sender's line to move.
func (it *item) dropFollowers() {
	for _, e := range it.followers {
		e.item.leader = nil
	}
	clear(it.followers)
	it.followers = it.followers[:0]
}

// dependency returns the latest of some waiting calls that the call just rehearsed must not pass, or nil.
func (c *call) dependency(earlier line) *item {
	if len(earlier) > maxCompared || c.sawHeld {
		return earlier[len(earlier)-1].item
	}
	counts := c.usedOnlyCounters()
	margins := make([]margin, len(c.touches))
	for i := range c.touches {
		margins[i] = c.marginBesideForecasts(&c.touches[i])
	}
	mayFail := slices.ContainsFunc(margins, margin.exhausted)
	for _, e := range slices.Backward(earlier) {
		other := e.item
		if other.scope == claimsAll || other.scope == claimsLater || c.chain.claimsAreStale(other) || (other.scope == claimsState && (!counts || mayFail)) {
			return other
		}
		for i := range other.effect.touches {
			claim := &other.effect.touches[i]
			at := c.indexOf(claim.key, c.chain.keys.hash(claim.key))
			if at < 0 {
				continue
			}
			if mode := c.touches[at].mode; mode != claim.mode || mode == Exclusive {
				return other
			}
			margins[at].spend(&c.touches[at], claim)
			if margins[at].exhausted() {
				return other
			}
		}
	}
	return nil
}

// margin is how much further a counter could fall and rise before a call's change to it might not fit. A call that
// only adds has no use for the first, and one that only takes none for the second, so these stay at zero.
type margin struct{ below, above int64 }

func (c *call) marginOf(t *touch) (m margin) {
	if t.mode != Count {
		return m
	}
	count, _ := app.DecodeCounter(c.chain.tentative(t.cell))
	if t.dip < 0 {
		m.below = int64(count) + t.cell.dips + t.dip
	}
	if t.peak > 0 {
		m.above = app.MaxCounter - int64(count) - t.cell.peaks - t.peak
	}
	return m
}

func (m margin) exhausted() bool { return m.below < 0 || m.above < 0 }

// spend makes room for an earlier call's claim.
func (m *margin) spend(own, claim *touch) {
	if own.dip < 0 && m.below >= 0 {
		m.below += claim.dip
	}
	if own.peak > 0 && m.above >= 0 {
		m.above -= claim.peak
	}
}

func (c *Chain) joinLine(it *item) {
	it.inLine = true
	c.waiting++
	it.sender.waiting.add(it)
	if it.isSqueezable() {
		it.sender.squeezable.add(it)
	}
}

// leaveLine wakes the sender's calls that are behind this one. Its oldest waiting call is behind no other.
func (c *Chain) leaveLine(it *item) {
	if !it.inLine {
		return
	}
	it.inLine = false
	c.waiting--
	it.sender.waiting.remove(it)
	it.sender.squeezable.remove(it)
	rest := it.sender.waiting
	if len(rest) > 0 && rest[0].item.stage == behind {
		c.wake(rest[0].item)
	}
	at, _ := rest.find(it)
	for _, e := range rest[at:min(at+maxCompared, len(rest))] {
		if e.item.stage == behind && e.item.after == it.position {
			c.wake(e.item)
		}
	}
}
