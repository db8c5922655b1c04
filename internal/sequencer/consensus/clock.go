package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A leader whose clock is fast would hold up each of its views, and the ones that follow it, until a quorum's clocks
// had caught up. So a voter says when it holds back its vote, and if the quorum then was late, the leader dates its
// next blocks back by as much. Clocks that are further apart ask each other (witness.go), and a leader dates its blocks
// by the latest time that a quorum reads. No vote comes any sooner for that, so fast clocks gain nothing.
const (
	// ClockMargin is how far ahead of its own clock a sequencer lets a block's time be. It holds back its vote for
	// a later one.
	ClockMargin = 100 * time.Millisecond
	// maxLead is all that false complaints can age slots by. Followers bear half a second.
	maxLead = 300 * time.Millisecond
	// leadLife is how long a lead is believed. If the clock is still fast then, it costs one slow view.
	leadLife = time.Minute
)

// lead is how far this node's clock is taken to be ahead of what the voters accept.
type lead struct {
	by    time.Duration
	until time.Time
}

func (l lead) at(now time.Time) time.Duration {
	if now.Before(l.until) {
		return l.by
	}
	return 0
}

// datesBack is how far behind its clock this node dates its blocks.
func (p *pacemaker) datesBack(now time.Time) time.Duration { return max(p.lead.at(now), p.behind) }

// span is at least how long a quorum's clocks take to advance by d, since some may go by their floors. A sequencer whose
// clock alone is off waits that much longer for a leader, which does no harm.
func (p *pacemaker) span(d time.Duration) time.Duration {
	if p.clock.onFloor() || p.behind > 0 {
		return d + d/4
	}
	return d
}

// timely reports whether a block's time has come, and otherwise tells its leader.
func (p *pacemaker) timely(view wire.View, r *round, now time.Time) bool {
	if p.reached(now, p.clock.moment(r.proposed.state.Time).Add(-ClockMargin)) {
		return true
	}
	if !r.heldBack && r.leader != p.cfg.Self.Index {
		r.heldBack = true
		p.cfg.Send(&wire.HeldBack{View: view}, p.committee.Nodes[r.leader])
	}
	return false
}

// judgeClock follows the notarization of a view. The block's time was acceptable about a round trip ago.
func (p *pacemaker) judgeClock(r *round, now time.Time) {
	if !r.heldBack || r.leader != p.cfg.Self.Index {
		return
	}
	by := now.Sub(p.clock.moment(r.proposed.block.Header.Time)) - p.leaders.reach
	// Without the first condition, false complaints would add up the usual time that votes take.
	if now.Sub(r.proposedAt) > p.leaders.reach+p.interval() && by > p.lead.at(now) {
		p.lead = lead{min(by, maxLead), now.Add(leadLife)}
	}
	p.metrics.earlyBlocks.Inc()
}
