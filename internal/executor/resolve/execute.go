package resolve

import (
	"cmp"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

var holdDenied = wire.Reason{
	Cause: wire.NoHold, Detail: "for this bundle's chains only counters are held here; let this leg decide",
}

// admitBatch takes a few entries at a time, so that it can prefetch for them.
func (c *Chain) admitBatch(batch *Batch, final Store, lagging []wire.ChainID) {
	for entries := range slices.Chunk(batch.Entries, prefetchEntries) {
		var lanes [prefetchEntries]idset.Lane
		c.prefetch(final, entries, lanes[:len(entries)])
		for i := range entries {
			c.beginEntry()
			c.admit(&entries[i], lanes[i], batch, lagging)
			c.endTurn()
		}
	}
}

// admit gives an entry its place, unless it has expired, is skipped or is a copy, and tries it.
func (c *Chain) admit(e *Entry, lane idset.Lane, batch *Batch, lagging []wire.ChainID) {
	h := &e.Header
	if !h.Live(c.time, c.cfg.Params) {
		return
	}
	if c.skips(e) {
		c.skip(h)
		return
	}
	if !c.ids.Add(e.ID, h.Expiry) {
		c.out.Copies = append(c.out.Copies, Copy{ID: e.ID, Expiry: h.Expiry, Gateway: batch.Gateway})
		return
	}
	c.position++
	it := c.spare.take()
	it.position, it.id, it.gateway = c.position, e.ID, batch.Gateway
	it.place = wire.Place{Slot: c.slot, Batch: batch.Index}
	it.signer, it.method, it.several, it.call = e.Leg.Signer, e.Leg.Method, len(e.Leg.MoreCalls) > 0, e.Call
	_, it.args = e.Leg.AsOneCall()
	it.refusal = c.advanceLane(e, lane)
	if c.authorize(it, &e.Leg); !it.refused() && c.carriesDoubtedErrand(it) {
		it.refusal = errandInDoubt
	}
	it.sender = c.senders.find(&it.signer)
	if len(h.Legs) == 1 && c.cfg.Suspended {
		it.refusal = wire.Reason{Cause: wire.Lagging}
	}
	if len(h.Legs) > 1 {
		it.chains, it.decider, it.messages, it.amounts = h.Chains(), h.Decider, h.Messages, amountsOf(h)
		for _, chain := range it.chains {
			if slices.Contains(lagging, chain) {
				c.record(it, wire.Reason{Cause: wire.Lagging}, chain)
				return
			}
		}
		if !it.refused() && !c.forfeits() { // which must not lose a leg that the log commits
			it.refusal = c.admissionRefusal(it)
		}
		// A refused leg stays open too, so that its outcome and slot are those that the other chains see.
		if it.refused() {
			if c.reached(RefusedLegs, c.refusedLegs) {
				c.dismiss(it)
				return
			}
			it.args, it.messages, it.call = nil, nil, nil
		}
		c.keepHeader(it, h)
		c.keep(it, ready)
		c.open(it)
		if c.forfeits() {
			c.awaitLog(it)
			return
		}
	}
	c.try(it)
	if !it.kept {
		c.recycle(it)
	}
}

// dismiss aborts a leg at once and keeps nothing of it. Its bundle can never have this chain's yes, so the other chains
// abort it too: on this no, or at the deadline if the report has no room for it or misses the log.
func (c *Chain) dismiss(it *item) {
	reason := c.busy(RefusedLegs)
	if !c.reportFull() {
		c.verdicts = append(c.verdicts, wire.Verdict{ID: it.id, Place: it.place, Chains: it.chains, Reason: reason})
	}
	c.record(it, reason, c.cfg.Chain)
}

// try takes a ready item as far as it can go in this slot.
func (c *Chain) try(it *item) {
	if len(c.keys.loose) > maxLooseCells {
		c.keys.sweep()
	}
	it.dropClaims()
	switch {
	case it.refused():
		c.refuse(it, it.refusal)
	case it.effect.reason.Cause != wire.Committed:
		c.refuse(it, it.effect.reason)
	case c.cfg.Suspended && !it.isLeg() && !c.quirks().LateSuspensions:
		c.refuse(it, wire.Reason{Cause: wire.Lagging})
	case it.passedInLine && c.claimsAreStale(it):
		c.refuse(it, upgradedSincePassed)
	case c.waitedPastItsTurn(it):
		c.counts.Conflicts++
		c.refuse(it, outOfTime)
	case c.awaitsTurn(it):
		c.park(it)
	default:
		c.start(it)
	}
	c.relist(it)
}

// start runs an item, unless it must wait for a migration, for its sender, or for room in the slot or its report.
func (c *Chain) start(it *item) {
	if c.migration.active() {
		c.awaitMigration(it)
		return
	}
	if it.postponed && c.reached(OutcomeBytes, c.outcomeBytes) { // which spares it a run
		c.postpone(it)
		return
	}
	it.postponed = false
	if c.isLapse(it) {
		if it.doubted = c.doubtedFor(app.ErrandEndedBy(it.args)); c.lapseMustWait(it) {
			if c.wait(it, deferred) {
				c.setTimer(it, c.slot+1)
			}
			return
		}
	}
	if c.waitForSender(it) {
		return
	}
	if c.stillOutlasted(it) {
		c.awaitRevoked(it)
	} else if !it.isLeg() || !c.reportFull() {
		c.run(it)
	} else if c.wait(it, deferred) {
		c.deferLeg(it)
	}
}

// mayDecide holds once all other legs said yes, while any report that the log still admits lands by the deadline.
func (c *Chain) mayDecide(it *item) bool { return it.missingVotes() == 1 && c.slot < c.endOfWait(it) }

func (c *Chain) awaitsTurn(it *item) bool { return it.decider == c.cfg.Chain && !c.mayDecide(it) }

// waitedPastItsTurn marks a deciding leg that had its turn, and lost it in a wait. No chain is to blame for that, and a no frees
// the other legs' keys.
func (c *Chain) waitedPastItsTurn(it *item) bool {
	return it.waited > 0 && c.awaitsTurn(it) && it.isLastToVote() && !c.quirks().SilentDeciders
}

func (c *Chain) takesHolds(it *item) bool { return it.isLeg() && it.decider != c.cfg.Chain }

func (c *Chain) holdsAnyKeyFor(it *item) bool {
	if c.bequeaths(it) && !c.quirks().OwnersBequeath { // the older chain's leg has to decide, and only this chain's owner signs
		return true
	}
	return !c.cfg.Contended || it.changesKeys() || !slices.ContainsFunc(it.chains, func(chain wire.ChainID) bool {
		return chain != c.cfg.Chain && !slices.Contains(c.cfg.HoldsFor, chain)
	})
}

func (c *Chain) reportFull() bool { return c.reached(VerdictsPerReport, len(c.verdicts)) }

func (c *Chain) deferLeg(it *item) {
	c.counts.Refusals[VerdictsPerReport]++
	c.keep(it, deferred)
	c.setTimer(it, c.slot+1)
}

func (c *Chain) run(it *item) {
	if c.heedsLegs(it) {
		c.forecastBefore(it)
	}
	onlyCounters := c.takesHolds(it) && !c.holdsAnyKeyFor(it)
	result, host := c.invoke(it, terms{setting: c.setting(), onlyLight: c.onlyLight(), onlyCounters: onlyCounters}), &c.call
	c.noteRevoked(it)
	switch earlier := host.asideBefore(result.Err != nil); {
	case host.denied:
		c.refuse(it, holdDenied)
	case host.tooHeavy():
		c.counts.TooHeavy++
		c.refuse(it, tooHeavy)
	case host.overspent():
		c.refuse(it, c.overspending())
	case c.lacksTime(it, result.ReadTime):
		c.awaitTime(it)
	case earlier != nil:
		c.follow(it, earlier)
	case host.meetsLaterCall(result.Err != nil):
		c.refuse(it, host.whyStrayed())
	case host.blockedOn != nil:
		k, wanted := host.blockedOn, host.wanted
		joined := false
		if c.takesHolds(it) && !onlyCounters && !it.changesKeys() && !c.bequestRevokes(it) && k.excludes(wanted) {
			joined = c.joinGroup(it, k)
		}
		if !joined {
			c.waitForKey(it, blocked, k, wanted)
		}
	case result.Err != nil:
		c.fail(it, effect{reason: reasonOf(result.Err), touches: host.touches})
	case host.passed != nil && host.unfit() != nil:
		c.waitForKey(it, blocked, host.unfit(), Exclusive)
	case c.overfills(host):
		c.refuse(it, c.stateFull())
	case c.outlasted(it):
		c.awaitRevoked(it)
	case c.passesUntimed(it):
		c.awaitTime(it)
	default:
		if it.forecasting != noForecast || it.squeezed { // a holder that runs again may have no forecast
			c.squeeze(it, host.touches)
		}
		weight := host.weight
		c.accept(it, effect{result: result.Value, events: result.Events, touches: host.touches, values: result.Values})
		if it.stage >= voted { // one that has to wait writes nothing yet
			c.occupy(weight - lightWeight)
		}
	}
}

// fail takes the effect of a run that the application refused. It changes nothing, but may rest on any key that it used.
func (c *Chain) fail(it *item, e effect) {
	c.passHolders(it, &e)
	for i, t := range e.touches {
		e.touches[i] = touch{key: t.key, cell: t.cell, mode: Read}
	}
	c.passForecasts(it, &e)
	lacked := cmp.Or(c.call.short, c.call.full)
	if lacked != nil {
		c.noteLack(it, lacked)
	}
	if it.isLeg() {
		c.refuse(it, e.reason)
		c.restOnStack(it, lacked)
	} else {
		c.accept(it, e)
	}
}

// refuse fails a call in a way that needs no place in the serial order.
func (c *Chain) refuse(it *item, reason wire.Reason) {
	c.leaveLine(it)
	c.endForecast(it)
	it.dropClaims()
	c.setRevoked(it, nil)
	switch {
	case !it.isLeg():
		c.record(it, reason, c.cfg.Chain)
	case c.reportFull():
		it.effect.reason = reason
		c.deferLeg(it)
	default:
		it.setEffect(effect{reason: reason})
		c.keep(it, voted)
		c.announce(it)
	}
}

// accept takes the effect of a run. Its touches are borrowed from the call.
func (c *Chain) accept(it *item, e effect) {
	if !it.isLeg() && c.independent(it, &e) {
		c.finalize(it, &e)
		return
	}
	next := stacked
	if c.takesHolds(it) {
		next = voted
	}
	switch output := c.outputOf(&e, next); {
	case c.call.passed != nil: // on the stack, it could become final after a holder
		c.waitForKey(it, blocked, c.call.passed, Read)
	case c.reached(BacklogBytes, c.backlogBytes-it.size):
		c.refuse(it, c.busy(BacklogBytes))
	case c.tooLarge(it, output):
		c.refuse(it, c.busy(LargeCallBytes))
	case next == voted:
		c.prepare(it, e, output)
	case c.tooLateToStack(it):
		c.counts.Conflicts++
		c.refuse(it, outOfTime)
	case c.reached(ProvisionalCalls, len(c.stack)):
		c.refuse(it, c.busy(ProvisionalCalls))
	default:
		it.output = uint64(output)
		c.push(it, e)
	}
}

// finalize gives a transaction its outcome at once, if the slot has room for that.
func (c *Chain) finalize(it *item, e *effect) {
	if !c.fitsSlot(e) {
		c.postpone(it)
		return
	}
	c.leaveLine(it)
	c.slideUnder(e)
	c.conclude(it, e, e.reason, c.cfg.Chain)
}

func (c *Chain) prepare(it *item, e effect, output int) {
	for i := range e.touches {
		if t := &e.touches[i]; c.yields(it, t) {
			c.waitForKey(it, yielding, t.cell, t.mode)
			return
		}
	}
	if c.draining() && !countsOnly(e.touches) {
		c.standAside(it, deferred)
		c.setTimer(it, c.slot+1)
		return
	}
	if c.call.result.Partial && c.call.gasCall == nil { // its run at the commit will cost what this one did, and cannot be refused then
		fuel := it.fuelToRepeat() + c.call.fuel
		if fuel > c.fuelLeft(it) {
			c.refuse(it, c.busy(HeavyCalls))
			return
		}
		c.spend(it, fuel)
	}
	it.output, it.shared = uint64(output), c.call.result.Partial
	if it.shared {
		e.reduceToHolds()
	}
	it.setEffect(e)
	it.ran = c.setting()
	it.ran.note(&c.call)
	c.leaveLine(it)
	c.narrowToHolds(it)
	c.keep(it, voted)
	c.takeHolds(it)
	c.announce(it)
}

// announce gives out the provisional result, and a leg's verdict.
func (c *Chain) announce(it *item) {
	e := &it.effect
	it.announcedIn = c.slot
	c.announced = append(c.announced, Provisional{
		Provisional: wire.Provisional{ID: it.id, Reason: e.reason, Result: e.result}, Gateway: it.gateway,
	})
	if it.isLeg() {
		c.verdicts = append(c.verdicts, wire.Verdict{
			ID: it.id, Place: it.place, Chains: it.chains, Reason: e.reason, Values: e.values,
		})
	}
}
