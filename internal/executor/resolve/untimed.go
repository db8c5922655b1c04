package resolve

// Only a slice that is not empty tells the time, and any time may have passed since the last. So a call that a timer wakes, and whose
// outcome depends on the time, waits until a report has brought that.

// timeKey is the key of a deferred item that waits for the time.
const timeKey = "time"

func (it *item) awaitsTime() bool { return it.stage == deferred && it.key == timeKey }

// lacksTime reports whether a run rests on a time that may be long past. A scheduled call that has just started is due by that very
// time, and a change of keys must not fail for a wait at its deadline.
func (c *Chain) lacksTime(it *item, readTime bool) bool {
	if c.toldTime || it.place.Slot == c.slot || it.changesKeys() || c.quirks().StaleTime {
		return false
	}
	return readTime || it.actor().role.IsSession()
}

func (c *Chain) awaitTime(it *item) {
	if it.key = timeKey; !c.wait(it, deferred) {
		it.key = ""
		return
	}
	c.untimed.add(it)
	c.setTimer(it, c.endOfWait(it))
}

// waitsOnForTime reports whether a transaction may stay in a stage past its deadline, since only the time is missing, for it or for
// its sender's earlier call. A bundle of its own slot frees its keys no sooner, if that times out.
func (c *Chain) waitsOnForTime(it *item, s stage) bool {
	if deadline := c.deadline(it); it.isLeg() || c.slot < deadline || c.slot >= deadline+c.cfg.Params.ReportAge {
		return false
	}
	return (s == deferred && it.key == timeKey) || (s == behind && c.untimed.hasOlder(it))
}

// passesUntimed reports whether a leg would take holds ahead of calls that wait for the time, whose turn came first.
func (c *Chain) passesUntimed(it *item) bool {
	return len(c.untimed) > 0 && c.takesHolds(it) && !it.changesKeys()
}

// tooLateToStack reports whether a transaction that waited on for the time would hang on a report from after its deadline.
func (c *Chain) tooLateToStack(it *item) bool {
	return !it.isLeg() && c.lastReport() > c.deadline(it) && !c.quirks().StaleTime
}

func (c *Chain) wakeUntimed() {
	for c.toldTime && len(c.untimed) > 0 {
		c.wake(c.untimed[0].item)
	}
}

// mustAskTime is false while a report is on its way, since that brings the time or else ends in a timer.
func (c *Chain) mustAskTime() bool { return len(c.untimed) > 0 && len(c.unconfirmed) == 0 }
