package resolve

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// ownReport is a report that this chain made and has not seen in the log.
type ownReport struct {
	*wire.Report
	hash sig.Hash
}

func hashReport(r *wire.Report) sig.Hash { return sig.Digest("harborline/own-report/1", r) }

func (c *Chain) sameReport(a, b *wire.Report) bool {
	return a.Slot == b.Slot && a.Prev == b.Prev && (a.Fingerprint == b.Fingerprint || c.slot <= c.cfg.ForgivenUntil) && sameVerdicts(a, b)
}

func sameVerdicts(a, b *wire.Report) bool {
	return slices.EqualFunc(a.Verdicts, b.Verdicts, func(a, b wire.Verdict) bool {
		return a.ID == b.ID && a.Place == b.Place && a.Reason == b.Reason && slices.Equal(a.Chains, b.Chains) &&
			slices.Equal(a.Values, b.Values)
	})
}

func (c *Chain) deadline(it *item) wire.Slot { return it.place.Slot + c.cfg.Params.Deadline }

func (c *Chain) open(it *item) {
	it.legAt = c.legs.add(it.place.Slot, it)
	if it.refused() {
		c.refusedLegs++
	}
	c.charge(it, 0, it.awaited())
}

// charge follows a change of the counterparts that a leg waits for.
func (c *Chain) charge(it *item, before, after legSet) {
	for legs := before ^ after; legs != 0 && !it.refused(); legs &= legs - 1 {
		switch chain := it.chains[legs.first()]; {
		case chain == c.cfg.Chain:
		case after&(1<<legs.first()) != 0:
			c.counterpart(chain).countIn(it.place.Slot)
		default:
			c.counterpart(chain).countOut(it.place.Slot)
		}
	}
}

// counterpart counts the legs that wait for a chain's verdict.
func (c *Chain) counterpart(chain wire.ChainID) *calendar {
	for int(chain) >= len(c.counterparts) {
		c.counterparts = append(c.counterparts, calendar{})
	}
	return &c.counterparts[chain]
}

// openLeg finds the leg that a verdict speaks of. Every chain of a bundle judges this alike, and a verdict that
// passes is shown to all of them, so a chain that lies cannot set them apart.
func (c *Chain) openLeg(v *wire.Verdict) *item {
	if it := c.item(&v.ID); it != nil && it.isLeg() && it.place == v.Place && slices.Equal(it.chains, v.Chains) {
		return it
	}
	return nil
}

// count takes an admitted report.
func (c *Chain) count(r *wire.Report) error {
	if r.MadeBy(c.cfg.Chain) {
		c.awaitReport(r)
		switch c.strayAtReport(r); {
		case c.forfeits():
		case len(c.unconfirmed) > 0 && c.sameReport(c.unconfirmed[0].Report, r):
			c.unconfirmed = slices.Delete(c.unconfirmed, 0, 1)
		case c.slot > c.cfg.ForgivenUntil || !c.alignReports(r):
			return fmt.Errorf("%w: the one for slot %d, admitted in slot %d", ErrDiverged, r.Slot, c.slot)
		}
		c.confirmed = r.Slot
	}
	for i := range r.Verdicts {
		if it := c.openLeg(&r.Verdicts[i]); it != nil {
			c.vote(it, r, &r.Verdicts[i])
		}
	}
	return nil
}

func (c *Chain) vote(it *item, r *wire.Report, v *wire.Verdict) {
	chain := r.Chain
	leg := slices.Index(it.chains, chain)
	if leg < 0 || it.votes&(1<<leg) != 0 {
		return
	}
	switch reason := it.amounts.judge(chain, v); {
	case reason.Cause != wire.Committed || it.missingVotes() == 1:
		// The words are another chain's, and end up in answers that must be text.
		reason.Name, reason.Detail = strings.ToValidUTF8(reason.Name, ""), strings.ToValidUTF8(reason.Detail, "")
		c.resolve(it, reason, chain)
	default:
		before := it.awaited()
		c.countRival(it, -1)
		it.votes |= 1 << leg
		c.countRival(it, 1)
		if it.decider != 0 && wire.LateYes(c.sharedRules(), c.cfg.Params, it.place, c.slot) {
			it.late |= 1 << leg
		}
		c.charge(it, before, it.awaited())
		c.markDirty(it)
		if it.stage == parked && c.mayDecide(it) {
			c.wake(it)
		} else if it.stage == parked && it.late == 1<<leg && it.isLastToVote() && c.showsWait(r, it) {
			c.counts.Conflicts++
			it.effect.reason = turnTakenBy(chain)
			c.wake(it) // to say no
		}
	}
}

// showsWait reports whether a report's verdict on a bundle is late because its leg has waited, and not because its chain was down.
// That chain has then reported on the bundle's place before, and has run the leg while the deciding one still had a turn.
func (c *Chain) showsWait(r *wire.Report, it *item) bool {
	return r.Prev >= it.place.Slot && r.Slot < c.endOfWait(it) && !c.quirks().SilentDeciders
}

func turnTakenBy(chain wire.ChainID) wire.Reason {
	return wire.Reason{Cause: wire.Conflict, Detail: fmt.Sprintf(
		"the leg on chain %d waited so long for other calls that its yes left this one no turn", chain)}
}

// resolve ends a bundle on this chain.
func (c *Chain) resolve(it *item, reason wire.Reason, culprit wire.ChainID) {
	c.legs.remove(it.place.Slot, it.legAt)
	if it.header != nil {
		c.inTheWay.remove(it)
	}
	if it.refused() {
		c.refusedLegs--
	}
	c.charge(it, it.awaited(), 0)
	c.endForecast(it)
	switch it.stage {
	case stacked:
		c.promote(it, reason)
		return
	case voted:
		c.releaseHolds(it, reason.Cause != wire.Committed)
		if reason.Cause == wire.Committed && it.shared && !c.forfeits() {
			if c.rerun(it); c.failure != nil && c.mayStray() {
				c.failure = nil
				c.stray()
			}
		}
		if reason.Cause == wire.Committed && c.forfeits() {
			c.commitOrForfeit(it)
			return
		} else if reason.Cause == wire.Committed {
			c.slideUnder(&it.effect)
		}
	default:
		c.endWait(it)
	}
	c.record(it, reason, culprit)
}

// endWait takes a leg that has not run out of all that it waits in.
func (c *Chain) endWait(it *item) {
	c.wakeYielders(c.stopWaiting(it))
	c.leaveLine(it)
}

// record gives an item its outcome, and applies its effect if it committed.
func (c *Chain) record(it *item, reason wire.Reason, culprit wire.ChainID) {
	c.conclude(it, &it.effect, reason, culprit)
}

func (c *Chain) conclude(it *item, e *effect, reason wire.Reason, culprit wire.ChainID) {
	c.endForecast(it)
	outcome := wire.Outcome{ID: it.id, Place: it.place, Reason: reason, Culprit: culprit}
	if reason.Cause == wire.Committed {
		outcome.Culprit, outcome.Result, outcome.Events = 0, e.result, e.events
		if c.passEarlierCalls(it, e); it.stage != stacked { // or it has borrowed already
			c.borrowRoom(it, e)
		}
		for i := range e.touches {
			if t := &e.touches[i]; t.written {
				c.keys.write(t.cell, t.value)
			} else if t.changes() {
				c.keys.write(t.cell, t.apply(c.keys.read(t.cell), &c.slabs.counters))
			}
		}
		c.followErrands(it, e.events)
		c.passLagOn(it, e.touches)
	}
	if it.isScheduled() && reason.Cause != wire.Committed && reason.Cause != wire.Failed {
		c.retryScheduled(it)
	}
	c.ended = append(c.ended, outcome)
	c.endedFor = append(c.endedFor, it.gateway)
	by := wire.Call{Signer: it.account(), Method: it.method}
	if it.method == errand.Call && !c.quirks().CouriersSign {
		by.Signer = errand.Actor(by, outcome.Events)
	}
	c.endedBy = append(c.endedBy, by)
	if it.changesKeys() {
		c.unretired.forget(it.account())
		c.revocations.changed[it.account()] = true
		c.setRevoked(it, nil)
	} else if c.bequeaths(it) {
		if c.unretired = (unretired{}); it.heir != nil {
			c.revocations.changed[*it.heir] = true
			c.setRevoked(it, nil)
		}
	}
	it.stage = done
	if it.kept {
		c.items.remove(c.hashOf(&it.id), it)
		c.senders.leave(it)
		it.dropFollowers()
		c.backlogBytes -= it.size
		c.largeBytes -= it.large
		c.markDirty(it)
	}
}

// rollBack runs all that is unconfirmed again, because a report missed the log. The reports that were built on
// it can never be admitted, so none of their verdicts will ever count.
func (c *Chain) rollBack() {
	c.counts.Rollbacks++
	c.forgetWithdrawals()
	again, stackLost := c.stack, len(c.stack) > 0
	for _, it := range again {
		c.uncover(it)
	}
	for _, r := range c.unconfirmed {
		for i := range r.Verdicts {
			if it := c.openLeg(&r.Verdicts[i]); it != nil && it.stage == voted {
				c.releaseHolds(it, false)
				again = append(again, it)
			}
		}
	}
	c.stack, c.unconfirmed = nil, nil
	slices.SortFunc(again, byPosition)
	for _, it := range again {
		var no wire.Reason
		if it.stage == voted {
			no = c.refusalAfterMissedReport(it, stackLost)
		}
		c.loseRoom(it)
		it.effect, it.stackedAt, it.ran, it.shared = effect{reason: no}, 0, setting{}, false
		it.passedAsHolder, it.output = false, 0
		c.wake(it)
	}
}

func (c *Chain) fireTimers() {
	if len(c.unconfirmed) > 0 && c.unconfirmed[0].Slot+c.cfg.Params.ReportAge <= c.slot {
		c.rollBack()
	}
	if c.slot >= c.cfg.Params.Deadline {
		for _, it := range c.legs.upTo(c.slot - c.cfg.Params.Deadline) {
			c.resolve(it, wire.Reason{Cause: wire.TimedOut}, it.culprit())
		}
	}
	for _, it := range c.timers.upTo(c.slot) {
		if it.due != 0 { // or an earlier one has woken it
			c.wake(it)
		}
	}
}

// lastReport is the slot of the report that the next one builds on.
func (c *Chain) lastReport() wire.Slot {
	if n := len(c.unconfirmed); n > 0 {
		return c.unconfirmed[n-1].Slot
	}
	return c.confirmed
}

// report makes the slot's report, if one is due. The sealer gives it its fingerprint and its hash.
func (c *Chain) report() *wire.Report {
	heartbeat := c.slot%c.cfg.Params.Heartbeat == 0 && c.lastWork > c.lastReport()
	if c.forfeits() {
		c.verdicts, c.withdrawals = c.verdicts[:0], nil
		return nil
	} else if len(c.verdicts)+len(c.withdrawals) == 0 && !heartbeat && !c.asksTime {
		return nil
	}
	r := &wire.Report{Chain: c.cfg.Chain, Slot: c.slot, Prev: c.lastReport(), Verdicts: drain(&c.verdicts, nil)}
	r.Withdrawals, c.withdrawals = c.withdrawals, nil
	c.unconfirmed = append(c.unconfirmed, ownReport{Report: r})
	return r
}
