package frozen

import (
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/executor/resolve"
)

// A sender's calls that depend on each other keep their order. To find out which do, a call that has to wait is
// rehearsed: it runs on provisional state, and no hold or short counter stops it. What it touched are its claims, which
// bind only its own sender's later calls. Under the legacy rules every waiting call claims everything.

// These bound the cost of comparing one call with those that wait. Past them, a call waits for all the earlier ones.
const (
	maxOvertaken = 128
	maxClaims    = 32
)

// scope is how far a waiting call's claims tell what it will touch.
type scope uint8

const (
	claimsAll      scope = iota // nothing is known
	claimsState                 // it uses more than counters, so it may touch other keys when its turn comes
	claimsCounters              // it only adds and takes, so it touches the same keys in any state
)

// standing is an item's place in its sender's line. Its claims are the touches of its effect, without their values.
type standing struct {
	scope scope
	after uint64 // the position of the call that it is behind, or 0 if that is all the earlier ones
}

func (s *standing) Code(c *codec.Coder) {
	if codec.Uint(c, &s.scope); s.scope > claimsCounters {
		c.Fail("a waiting call has the unknown scope %d", s.scope)
	}
	codec.Uint(c, &s.after)
}

// hashStanding adds to an item's hash, but leaves hashes under the legacy rules as they were.
func (s *standing) hashStanding(c *codec.Coder) {
	if *s != (standing{}) {
		s.Code(c)
	}
}

// rehearse gives an item its claims. The run is left in c.call. If it is overspent, the item is refused, and this
// returns false.
func (c *Chain) rehearse(it *item) bool {
	result := c.invoke(it, c.setting(), call{sees: rehearsedState})
	if it.dropClaims(); c.keepsLegsInOrder() {
		it.claimedIn = uint64(c.cfg.App.Version()) + 1
	}
	switch run := &c.call; {
	case run.overspent():
		c.refuse(it, c.busy(resolve.HeavyCalls))
		return false
	case len(run.touches) > maxClaims, run.blockedOn != nil:
		return true
	case run.usedOnlyCounters():
		it.scope = claimsCounters
	case result.Err != nil: // in another state it may get further
		return true
	default:
		it.scope = claimsState
	}
	for _, t := range c.call.touches {
		it.effect.touches = append(it.effect.touches, touch{key: t.key, mode: t.mode, dip: t.dip, peak: t.peak})
	}
	return true
}

func (it *item) dropClaims() {
	it.standing, it.effect.touches, it.narrowed = standing{}, it.effect.touches[:0], false
}

// claimsAreStale reports whether the application has changed since an item's last rehearsal, so that it may use any key.
func (c *Chain) claimsAreStale(it *item) bool {
	return c.keepsLegsInOrder() && it.claimedIn != uint64(c.cfg.App.Version())+1
}

// countsOn reports whether a waiting item is known to use a key only as a counter.
func (it *item) countsOn(key string) bool {
	return slices.ContainsFunc(it.effect.touches, func(t touch) bool { return t.key == key && t.mode == Count })
}

func (c *call) usedOnlyCounters() bool {
	return !c.readTime && countsOnly(c.touches)
}

// waitForSender sets an item aside if it depends on an earlier waiting call of its sender, or refuses it. It reports
// whether it did either.
func (c *Chain) waitForSender(it *item) bool {
	waiting := c.senders[it.signer]
	if !waiting.hasOlder(it) {
		return false
	}
	if c.legacy() {
		c.wait(it, behind)
		return true
	}
	if c.heedsLegs(it) {
		c.forecastBefore(it)
	}
	if !c.rehearse(it) {
		return true
	}
	at, _ := waiting.find(0, it)
	earlier := c.call.dependency(waiting[:at])
	if earlier == nil && c.forecastBefore(it) { // a call that heeds no legs needs their forecasts only to pass the line
		return c.waitForSender(it)
	}
	if earlier == nil {
		it.dropClaims()
		if c.keepsLegsInOrder() {
			c.passInLine(waiting[:at])
		}
		return false
	}
	c.waitBehind(it, earlier)
	return true
}

func (c *Chain) passInLine(earlier line) {
	for _, e := range earlier {
		if !e.item.passedInLine {
			if !e.item.squeezed && !e.item.isSqueezable() {
				c.squeezable.add(e.item.signer, e.item)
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
		c.refuse(it, behindTooLong)
	} else if c.wait(it, behind) {
		c.stayBehind(it, earlier)
	}
}

func (c *Chain) stayBehind(it, earlier *item) {
	it.after = earlier.position
	c.followers.add(it.after, it)
	c.limitWait(it, c.longestWait(it))
}

// dependency returns the latest of some waiting calls that the call just rehearsed must not overtake, or nil.
func (c *call) dependency(earlier line) *item {
	if len(earlier) > maxOvertaken || c.sawHeld {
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
		if other.scope == claimsAll || c.chain.claimsAreStale(other) || (other.scope == claimsState && (!counts || mayFail)) {
			return other
		}
		for i := range other.effect.touches {
			claim := &other.effect.touches[i]
			k, _ := c.chain.keys.find(claim.key)
			if k == nil || k.run != c.chain.counts.Runs {
				continue
			}
			if mode := c.touches[k.at].mode; mode != claim.mode || mode == Exclusive {
				return other
			}
			margins[k.at].spend(&c.touches[k.at], claim)
			if margins[k.at].exhausted() {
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
	c.senders.add(it.signer, it)
	if it.isSqueezable() {
		c.squeezable.add(it.signer, it)
	}
}

// leaveLine wakes the sender's calls that are behind this one. Its oldest waiting call is behind no other.
func (c *Chain) leaveLine(it *item) {
	if !it.inLine {
		return
	}
	it.inLine = false
	c.waiting--
	c.senders.remove(it.signer, it)
	c.squeezable.remove(it.signer, it)
	rest := c.senders[it.signer]
	if len(rest) > 0 && rest[0].item.stage == behind {
		c.wake(rest[0].item)
	}
	at, _ := rest.find(0, it)
	for _, e := range rest[at:min(at+maxOvertaken, len(rest))] {
		if e.item.stage == behind && e.item.after == it.position {
			c.wake(e.item)
		}
	}
}
