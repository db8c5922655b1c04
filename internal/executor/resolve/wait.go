package resolve

import (
	"math/bits"
	"slices"

	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	outOfPatience = wire.Reason{Cause: wire.Conflict, Detail: "it waited too long for a key that another bundle holds"}
	outOfTime     = wire.Reason{Cause: wire.Conflict, Detail: "a key that it needs was held until its deadline"}
	behindTooLong = wire.Reason{Cause: wire.Conflict, Detail: "it waited too long for an earlier call of its sender"}
)

// wait sets an item aside, in its sender's line, unless a limit or its deadline makes it fail instead.
func (c *Chain) wait(it *item, s stage) bool {
	switch {
	case !it.isLeg() && c.slot >= c.deadline(it) && !c.waitsOnForTime(it, s):
		c.counts.Conflicts++
		c.refuse(it, outOfTime)
		return false
	case it.inLine, c.mustGetInLine(it):
	case c.reached(CallsPerSender, len(it.sender.waiting)):
		c.refuse(it, c.busy(CallsPerSender))
		return false
	case c.reached(WaitingCalls, c.waiting):
		c.refuse(it, c.busy(WaitingCalls))
		return false
	case !it.kept && c.reached(BacklogBytes, c.backlogBytes):
		c.refuse(it, c.busy(BacklogBytes))
		return false
	case c.tooLarge(it, 0):
		c.refuse(it, c.busy(LargeCallBytes))
		return false
	}
	if c.keep(it, s); !it.inLine {
		c.joinLine(it)
	}
	return true
}

// waitForKey sets aside an item that is blocked by a key's holders, or yields to its waiters.
func (c *Chain) waitForKey(it *item, s stage, k *cell, wanted Mode) {
	longest := c.longestWait(it)
	// Every other wait is for something older, so only one for a younger holder can be part of a deadlock.
	// And a contended chain holds counters for any chain, which must not be able to keep a call waiting for long.
	if s == blocked && !c.outwaitsHolders(it) && (k.holders.hasYounger(it) || (c.cfg.Contended && k.mode == Count)) {
		longest = c.cfg.Params.Patience
	}
	rival := c.takesHolds(it) && (wanted == Exclusive || (len(k.holders) > 0 && k.mode == Exclusive))
	switch {
	case it.waited >= longest:
		c.counts.Conflicts++
		c.refuse(it, outOfPatience)
	case rival && c.reached(LegsPerKey, c.rivalsOf(it, k)/c.queueFactor(it)):
		c.refuse(it, c.busy(LegsPerKey))
	case !c.mustGetInQueue(it) && c.reached(CallsPerKey, len(k.waiters)):
		c.refuse(it, c.busy(CallsPerKey))
	default:
		if rival && c.cfg.Contended {
			c.standAside(it, s)
		} else if affordable := c.rehearse(it); !affordable {
			return
		} else if waits := c.wait(it, s); !waits {
			return
		}
		it.key, it.rival = k.key, rival
		c.joinWaiters(it)
		c.limitWait(it, longest)
	}
}

// rivalsOf counts the waiting legs that a further one must find room beside. Anyone can fill a queue with legs of bundles that will
// fail. So those count against no leg that is last to vote, nor for the patience against one that may yet become so.
// One that is last to vote may itself fail once it gets the key, so those count only behind holders that are going to commit.
// The legs that get in so count as no more than LegsPerKey against one whose bundle another chain decides.
func (c *Chain) rivalsOf(it *item, k *cell) int {
	switch {
	case c.quirks().UnrankedRivals:
	case it.decider != 0:
		return k.decidedRivals + min(k.rivals-k.decidedRivals, c.cfg.Limits[LegsPerKey])
	case it.isLastToVote() || c.slot < it.place.Slot+c.cfg.Params.Patience:
		if slices.ContainsFunc(k.holders, func(e lineEntry) bool { return c.awaitsOthers(e.item) }) {
			return 0
		}
		return k.provenRivals
	}
	return k.rivals
}

// awaitsOthers reports whether a leg's bundle lacks another chain's yes.
func (c *Chain) awaitsOthers(it *item) bool {
	return !it.isLastToVote() || it.chains[it.awaited().first()] != c.cfg.Chain
}

// countRival adds a waiting item to its key's counts, or takes it out.
func (c *Chain) countRival(it *item, sign int) {
	if !it.rival {
		return
	}
	k := c.keys.get(it.key)
	if k.rivals += sign; it.isLastToVote() {
		k.provenRivals += sign
	} else if it.decider != 0 {
		k.decidedRivals += sign
	}
}

// untilDeadline is the longest wait of a call that only its deadline ends.
const untilDeadline = ^wire.Slot(0)

// longestWait is how long an item may wait in all, for keys and for its sender. While a leg waits, its bundle holds
// keys on other chains, and the legs that wait for those hold more. Unless such waits are cut short, a queue that has
// once formed makes holds longer, and so feeds itself. The limit is above Patience, so that a deadlock ends only the
// older of its bundles.
func (c *Chain) longestWait(it *item) wire.Slot {
	if !it.isLeg() {
		return untilDeadline
	}
	p := c.cfg.Params
	longest := p.LegWait()
	toReport := p.ReportMargin() // before the deciding leg's last turn
	if lastTurn := p.Deadline - p.ReportAge; c.holdsAlone(it) && lastTurn > longest+toReport {
		return lastTurn - toReport
	}
	return longest
}

// holdsAlone reports whether a leg is the only one of its bundle that takes holds. Its wait then prolongs no hold.
func (c *Chain) holdsAlone(it *item) bool {
	return len(it.chains) == 2 && it.decider != 0 && it.decider != c.cfg.Chain
}

// queueFactor widens LegsPerKey for a leg that may wait about so many times as long as others. It does so too on a
// contended chain, whose tickets follow how long legs wait: that must show before the queue is full.
func (c *Chain) queueFactor(it *item) int {
	if c.holdsAlone(it) || c.cfg.Contended {
		return 4
	}
	return 1
}

// limitWait has an item that was just set aside tried again when it can wait no longer.
func (c *Chain) limitWait(it *item, longest wire.Slot) {
	due := c.endOfWait(it)
	if longest != untilDeadline {
		it.since = c.slot
		due = min(due, c.slot+longest-it.waited)
	}
	c.setTimer(it, due)
}

// yields reports whether a leg must let a key's waiters go first, since its hold would keep them waiting. An Add is
// in no Take's way. And a leg that can wait no longer goes ahead, since it has nothing else to wait for.
func (c *Chain) yields(it *item, t *touch) bool {
	if !t.cell.waiters.hasOlder(it) || it.waited >= c.longestWait(it) {
		return false
	}
	return t.mode != Count || t.dip < 0 || !t.cell.waiters[0].item.countsOn(t.key)
}

// draining holds while a contended chain grants only holds on counters, so that the others end and all waiting
// transactions get through. A busy sender's line could otherwise go from one held key to the next for ever. After
// Patience the holder must be stuck, and there is no use in making other bundles wait for it.
func (c *Chain) draining() bool {
	if !c.cfg.Contended || len(c.heldUp) == 0 {
		return false
	}
	waited := c.slot - c.heldUp[0].item.place.Slot
	return waited >= c.cfg.Params.Patience/4 && waited <= c.cfg.Params.Patience
}

// endOfWait is the first slot in which an item can wait no longer.
func (c *Chain) endOfWait(it *item) wire.Slot {
	if it.decider == c.cfg.Chain {
		return c.deadline(it) - c.cfg.Params.ReportAge + 1
	} else if c.waitsOnForTime(it, it.stage) {
		return c.deadline(it) + c.cfg.Params.ReportAge
	}
	return c.deadline(it)
}

func (c *Chain) setTimer(it *item, due wire.Slot) {
	it.due, it.timerAt = due, c.timers.add(due, it)
}

func (c *Chain) joinWaiters(it *item) {
	k := c.keys.get(it.key)
	k.waiters.add(it)
	c.noteQueue(k, it)
	c.countRival(it, 1)
	if !it.isLeg() && k.mode != Count && !authority.IsKey(k.key) {
		c.heldUp.add(it)
	}
	c.tidy(k)
}

// wake has an item tried again in this slot. It keeps its place in its sender's line.
func (c *Chain) wake(it *item) { c.wakeAfter(it, false) }

// wakeAfter takes whether the wait was for a bundle that has aborted. Only then do the legs that are last to vote go ahead of all
// others, which could otherwise starve behind them.
func (c *Chain) wakeAfter(it *item, abort bool) {
	switch {
	case it.stage == parked:
		it.phase = phaseDeciding
	case it.stage == blocked && it.decider == c.cfg.Chain:
		it.phase = phaseUnblocked
	case it.stage != voted && c.takesHolds(it) && it.isLastToVote():
		it.phase = phaseHolding
	case it.stage != voted && c.takesHolds(it):
		it.phase = phaseHolding + phase(bits.Len64(it.awaitedAmount()))
		if abort && !c.quirks().UnrankedRivals {
			it.phase++
		}
	case it.stage == behind && it.scope == claimsLater && c.followsReadyLeg(it):
		it.phase = phaseDeciding
	default:
		it.phase = phaseFirst
	}
	k := c.stopWaiting(it)
	c.keep(it, ready)
	c.ready.add(it)
	c.wakeYielders(k)
}

// followsReadyLeg reports whether an earlier deciding leg of an item's sender has its turn later in this slot. A call that was tried before
// that would cost the leg a forecast, and then have to wait for it.
func (c *Chain) followsReadyLeg(it *item) bool {
	legs := it.sender.unforecast
	return legs.hasOlder(it) && legs[0].item.stage == ready && legs[0].item.phase == phaseDeciding
}

// isLastToVote reports whether all of a bundle's other legs have said yes. Its claim on a counter is then no false one, since
// the bundle commits if this leg succeeds. So it goes ahead of claims that anyone can make.
func (it *item) isLastToVote() bool {
	return it.missingVotes() == 1
}

// awaitedAmount is what an item is known to take from the counter that it waits for, or zero.
func (it *item) awaitedAmount() uint64 {
	for _, t := range it.effect.touches {
		if t.key == it.key && t.mode == Count {
			return uint64(-t.dip)
		}
	}
	return 0
}

// stopWaiting ends an item's timer and its wait for a key, and returns that key's cell, if any.
func (c *Chain) stopWaiting(it *item) *cell {
	if it.due != 0 {
		c.timers.remove(it.due, it.timerAt)
	}
	if it.since != 0 {
		it.waited += c.slot - it.since
	}
	if it.leader != nil {
		it.leader.followers.remove(it)
		it.leader = nil
	}
	if it.awaitsTime() {
		c.untimed.remove(it)
	}
	var k *cell
	if it.stage == blocked || it.stage == yielding {
		k = c.keys.get(it.key)
		k.waiters.remove(it)
		c.countRival(it, -1)
		c.heldUp.remove(it)
	}
	it.key, it.rival, it.due, it.since = "", false, 0, 0
	return k
}

// wakeYielders wakes the legs that no longer have anyone to yield to.
func (c *Chain) wakeYielders(k *cell) {
	if k == nil {
		return
	}
	if len(k.waiters) > 0 && k.waiters[0].item.stage == yielding {
		c.wake(k.waiters[0].item)
	}
	c.tidy(k)
}
