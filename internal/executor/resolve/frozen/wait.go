package frozen

import (
	"math/bits"

	"harborline.example/harborline/internal/executor/resolve"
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
	case !it.isLeg() && c.slot >= c.deadline(it):
		c.refuse(it, outOfTime)
		return false
	case it.inLine:
	case c.reached(resolve.CallsPerSender, len(c.senders[it.signer])):
		c.refuse(it, c.busy(resolve.CallsPerSender))
		return false
	case c.reached(resolve.WaitingCalls, c.waiting):
		c.refuse(it, c.busy(resolve.WaitingCalls))
		return false
	case !it.kept && c.reached(resolve.BacklogBytes, c.backlogBytes):
		c.refuse(it, c.busy(resolve.BacklogBytes))
		return false
	case c.tooLarge(it, 0):
		c.refuse(it, c.busy(resolve.LargeCallBytes))
		return false
	default:
		c.joinLine(it)
	}
	c.keep(it, s)
	return true
}

// waitForKey sets aside an item that is blocked by a key's holders, or yields to its waiters.
func (c *Chain) waitForKey(it *item, s stage, k *cell, wanted Mode) {
	longest := c.longestWait(it)
	// Every other wait is for something older, so only one for a younger holder can be part of a deadlock.
	// And a contended chain holds counters for any chain, which must not be able to keep a call waiting for long.
	if s == blocked && (k.holders.hasYounger(it) || (c.cfg.Contended && k.mode == Count)) {
		longest = c.cfg.Params.Patience
	}
	rival := c.takesHolds(it) && (wanted == Exclusive || (len(k.holders) > 0 && k.mode == Exclusive))
	switch {
	case it.waited >= longest:
		c.refuse(it, outOfPatience)
	case rival && c.reached(resolve.LegsPerKey, k.rivals/c.queueFactor(it)):
		c.refuse(it, c.busy(resolve.LegsPerKey))
	case c.reached(resolve.CallsPerKey, len(k.waiters)):
		c.refuse(it, c.busy(resolve.CallsPerKey))
	default:
		if rival && c.cfg.Contended {
			c.standAside(it, s)
		} else if (!c.legacy() && !c.rehearse(it)) || !c.wait(it, s) {
			return
		}
		it.key, it.rival = k.key, rival
		c.joinWaiters(it)
		c.limitWait(it, longest)
	}
}

// untilDeadline is the longest wait of a call that only its deadline ends.
const untilDeadline = ^wire.Slot(0)

// longestWait is how long an item may wait in all, for keys and for its sender. While a leg waits, its bundle holds
// keys on other chains, and the legs that wait for those hold more. Unless such waits are cut short, a queue that has
// once formed makes holds longer, and so feeds itself. The limit is above Patience, so that a deadlock ends only the
// older of its bundles.
func (c *Chain) longestWait(it *item) wire.Slot {
	if !it.isLeg() || c.legacy() {
		return untilDeadline
	}
	p := c.cfg.Params
	longest := p.Patience + (p.Patience+1)/2
	toReport := p.Patience // before the deciding leg's last turn
	if c.cfg.App.Rules().Since3() {
		toReport = max(toReport, p.ReportAge/4)
	}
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
// contended chain, whose holding legs gateways pace by how long they wait: that must show before the queue is full.
func (c *Chain) queueFactor(it *item) int {
	if (c.holdsAlone(it) || c.cfg.Contended) && !c.legacy() {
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
	return c.legacy() || t.mode != Count || t.dip < 0 || !t.cell.waiters[0].item.countsOn(t.key)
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
	}
	return c.deadline(it)
}

func (c *Chain) setTimer(it *item, due wire.Slot) {
	it.due = due
	c.timers.addAt(due, it)
}

func (c *Chain) joinWaiters(it *item) {
	k := c.keys.get(it.key)
	if k.waiters.add(it); it.rival {
		k.rivals++
	}
	if !it.isLeg() && k.mode != Count {
		c.heldUp.add(it)
	}
	c.tidy(k)
}

// wake has an item tried again in this slot. It keeps its place in its sender's line.
func (c *Chain) wake(it *item) {
	switch {
	case it.stage == parked:
		it.turn = turnDeciding
	case it.stage == blocked && it.decider == c.cfg.Chain:
		it.turn = turnUnblocked
	case it.stage != voted && c.takesHolds(it) && c.isLastToVote(it):
		it.turn = turnHolding
	case it.stage != voted && c.takesHolds(it):
		it.turn = turnHolding + turn(bits.Len64(it.awaitedAmount()))
	default:
		it.turn = turnFirst
	}
	k := c.stopWaiting(it)
	c.keep(it, ready)
	c.ready.addAt(it.turn, it)
	c.wakeYielders(k)
}

// isLastToVote reports whether all of a bundle's other legs have said yes. Its claim on a counter is then no false one, since
// the bundle commits if this leg succeeds. From version 3 on, it goes ahead of claims that anyone can make.
func (c *Chain) isLastToVote(it *item) bool {
	return it.missingVotes() == 1 && c.cfg.App.Rules().Since3()
}

// awaitedAmount is what an item is known to take from the counter that it waits for, or zero. Under the legacy rules
// nothing is known.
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
		c.timers.removeAt(it.due, it)
	}
	if it.since != 0 {
		it.waited += c.slot - it.since
	}
	if it.stage == behind {
		c.followers.remove(it.after, it)
	}
	var k *cell
	if it.stage == blocked || it.stage == yielding {
		k = c.keys.get(it.key)
		if k.waiters.remove(it); it.rival {
			k.rivals--
		}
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
