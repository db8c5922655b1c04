package consensus

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// pacemaker makes every choice that only speed depends on: when a block is due (mode.go, trains.go, pace.go, beat.go, clock.go), whose
// hints are taken (doubts.go), who leads (tenure.go), how long a leader is waited for (leaders.go, punctual.go), and how far votes
// run ahead (depth.go). It has no way to the engine, and signs nothing. Whatever it answers, the log stays safe, provided that
// depth is no less than in this key's earlier life (join.go).
type pacemaker struct {
	*alarm
	cfg       node.Config
	pool      Pool
	committee *wire.Committee // only for its seats, which never change
	metrics   *metrics

	view    wire.View // the engine's
	entered time.Time
	mode    *mode

	load         ledger.Load
	crowding     crowding
	hurriedUntil wire.Slot
	rushedUntil  wire.Slot
	urgentSince  time.Time // zero while nothing calls for a block

	clock   steadyClock
	leaders leaders
	tenure  tenure
	lead    lead
	behind  time.Duration // how far back a block must be dated for a quorum's clocks, by their last answers
	trains  trains
	doubts  doubts
	// lateness is the most that a recent proposal came after it was due.
	lateness time.Duration

	measuredAt    time.Time // the distance between the sequencers
	spoils        int       // views that were spoilt, since the lead last came round without one
	waryUntil     wire.View // the last in which this node casts no votes ahead
	waryFor       wire.View // the length of that pause
	lastNullified wire.View
	failingSince  time.Time // when the first of the views in a row up to that one was nullified
	spentUntil    wire.View // the last in which votes may have been cast ahead of a nullified view
}

// alarm is the first moment that a step of the engine waits for.
type alarm struct{ deadline time.Time }

// reached reports whether a moment has come, and otherwise asks for a turn then.
func (a *alarm) reached(now, moment time.Time) bool {
	if now.Before(moment) {
		a.deadline = timing.Earliest(a.deadline, moment)
		return false
	}
	return true
}

func (p *pacemaker) enter(view wire.View) {
	p.view, p.entered = view, p.cfg.Now()
	p.leaders.heardFrom(p.cfg.Self.Index, view, p.entered)
	p.measure()
	p.settleMode()
	p.metrics.timeout.Set(p.leaders.timeout().Seconds())
}

// joined gives every member a fresh start when this node begins to sign.
func (p *pacemaker) joined() {
	p.entered = p.cfg.Now()
	p.tenure.since = p.entered
	p.noteLateness(p.leaders.timeout())
	for _, peer := range p.committee.Nodes {
		p.leaders.heardFrom(peer.Index, p.view-1, p.entered)
	}
}

// replaced forgets a member whose key has changed. It is then silent, so its views are skipped until it votes.
func (p *pacemaker) replaced(member int) {
	p.tenure.members[member], p.leaders.members[member] = record{}, standing{}
}

func (p *pacemaker) heard(member uint8, b wire.Ballot) {
	if b.Kind != wire.Abandon && b.View+viewsAhead >= p.view { // an older vote comes from a member that has just woken, and is far behind
		now := p.cfg.Now()
		if p.mode != far { // far apart, the lead does not come to it that soon
			p.leaders.noteReturn(member, p.view, now)
		}
		p.leaders.heardFrom(member, b.View, now)
		p.leaders.members[member].spokeAt = now
	}
	if b.Kind == wire.Notarize {
		p.tenure.members[member].backed = max(p.tenure.members[member].backed, b.View)
	}
}

func (p *pacemaker) skips(member uint8, now time.Time) bool {
	return member != p.cfg.Self.Index && p.leaders.skips(member, p.view, now)
}

// givesUp returns why the current view is not worth waiting for, or "" if it is, and whether its leader seems at fault.
func (p *pacemaker) givesUp(r *round, orphaned bool, now time.Time) (reason string, blamed bool) {
	timeout, notarize := p.leaders.timeout(), &r.polls[wire.Notarize]
	switch {
	case r.check == rejected:
		reason, blamed = "invalid", true
	case r.check == refused:
		reason = "deposed"
	case p.forgottenByTooMany():
		reason = "forgotten"
	case r.proposal == nil && (p.skips(r.leader, now) || p.skipsAbsent(r.leader, now)) && !p.handsOver(r.leader, now):
		reason = "skipped"
	case orphaned || r.polls[wire.Nullify].has(r.leader): // a leader whose vote is spent gives its view up
		reason = "orphaned"
	case len(r.polls[wire.Nullify].votes) > p.committee.Absent:
		// Too few are left to finalize the view.
		reason, blamed = "followed", now.Sub(r.due) > timeout/2
	case r.proposal == nil:
		if p.reached(now, p.proposalDeadline(r, timeout)) {
			reason, blamed = "timeout", true
		} else if p.outOfPatience(r, now) {
			reason = "late"
		}
	case r.backs() && notarize.own == nil:
		// Unless a certificate is missing, the vote is yet to come (backing.go).
		if r.proof == overdue && p.reached(now, latest(r.proposedAt, p.entered).Add(timeout)) {
			reason, blamed = "unproven", r.reckless
		} else if p.reached(now, latest(r.proposedAt, p.entered).Add(maxTrain*timeout)) {
			reason = "timeout"
		}
	case r.check == checking || (notarize.own != nil && notarize.released.IsZero()):
		// A busy processor or disk is no fault of the leader's, and would hold up the vote to nullify just as long.
	default:
		// While votes trickle in, or if they were slow last time or this node's was now, the voters are slow and the leader is not.
		began := latest(r.proposedAt, p.entered)
		voting := max(p.leaders.voting, notarize.released.Sub(began))
		if p.reached(now, latest(began, notarize.grew).Add(2*timeout+min(voting, 2*timeout))) {
			reason, blamed = "timeout", true
		}
	}
	// A view in which votes may be spent fails under any leader and any timeout.
	if blamed && p.view > p.spentUntil {
		p.leaders.timedOut(r.leader, now)
	}
	return reason, blamed
}

// proposalDeadline is a timeout after a block was due. For a leader that has already missed the last view's votes, most of
// that counts from its last vote. Far apart, those votes may only be on their way.
func (p *pacemaker) proposalDeadline(r *round, timeout time.Duration) time.Time {
	leader := &p.leaders.members[r.leader]
	if p.mode == far || leader.heard+1 >= p.view {
		return r.due.Add(timeout)
	}
	return latest(earliest(leader.spokeAt, r.due).Add(timeout), r.due.Add(timeout/4+p.leaders.reach))
}

// notarized learns from a view that was notarized how long views take, and how its leader did.
func (p *pacemaker) notarized(r *round, now time.Time) {
	if r.proposal == nil || r.due.IsZero() {
		return
	}
	late := p.led(r, now)
	p.leaders.voting = now.Sub(latest(r.proposedAt, p.entered))
	p.leaders.measured(p.leaders.voting + late)
	if late = r.proposedAt.Sub(r.keepsPace); !p.judges(now) {
		late = 0
	}
	if p.mode == far {
		p.tenure.led(r.leader, late, p.leaders.reach, now)
		p.noteOverruled(r)
	}
}

// led learns how the leader of a block that is notarized did, and returns how late it was.
func (p *pacemaker) led(r *round, now time.Time) (late time.Duration) {
	if !r.due.IsZero() {
		late = max(r.proposedAt.Sub(r.due), 0)
	}
	p.noteLateness(late)
	p.hearWish(r.leader, r.proposal)
	if r.ungathered {
		p.leaders.led(r.leader, p.leaders.timeout(), now)
	} else if r.polls[wire.Nullify].decision == nil {
		p.leaders.led(r.leader, late, now)
	}
	p.judgeClock(r, now)
	return late
}
