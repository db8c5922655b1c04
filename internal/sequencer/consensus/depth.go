package consensus

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A vote cast ahead is lost if its parent is never notarized. A liar who shows its block to just too few can so spoil
// a depth of the honest leaders' views, up to its own next one. It is then no longer given the lead (tenure.go). But
// progress must not hang on blaming the right member. So nobody votes ahead for a while after a spoilt view, and if
// that goes on happening, for as many views as would give every member a depth of them.

const (
	// maxDepth covers a round trip of 150 ms at the default interval. It must stay below viewsAhead.
	maxDepth = 10
	// A report ages by about twice the depth on its way into a block, and then may meet three spoilt views.
	depthsPerReportAge = 8
	measureEvery       = 250 * time.Millisecond
)

func (p *pacemaker) measure() {
	if now := p.cfg.Now(); now.Sub(p.measuredAt).Abs() >= measureEvery {
		if reach := p.reachVoters(now); reach > 0 {
			if p.mode != far {
				p.tenure.since = now
			}
			p.measuredAt, p.leaders.reach = now, reach
			p.metrics.reach.Set(reach.Seconds())
		}
	}
}

// reachVoters is the round trip to the nearest quorum that votes. A frozen member's machine still answers, but its votes must come from further away.
func (p *pacemaker) reachVoters(now time.Time) time.Duration {
	voters := *p.committee
	voters.Nodes = slices.DeleteFunc(slices.Clone(voters.Nodes), func(id wire.NodeID) bool { return p.leaders.silent(id.Index, p.view, now) })
	return cmp.Or(p.cfg.Reach(&voters), p.cfg.Reach(p.committee))
}

// depth is how many views past the current one this node votes in.
func (p *pacemaker) depth() wire.View {
	return min(max(wire.View(p.cfg.Network.Params.ReportAge/depthsPerReportAge), 1), maxDepth)
}

// nullified blames a view's leader, unless votes may have been lost before it began. misbuilt says that its block
// had the wrong parent.
func (p *pacemaker) nullified(view wire.View, r *round, misbuilt bool) {
	now := p.cfg.Now()
	if view > p.lastNullified+1 {
		p.failingSince = now
	}
	p.lastNullified = max(p.lastNullified, view)
	if r.check == refused && p.mode != far { // a leader that finds the others far would name a successor that is refused in every round
		p.leaders.members[r.leader].penalize(now)
	}
	if view <= p.spentUntil {
		return
	}
	// Votes are lost only if a block had a voter or a backer besides its leader, or if the leader was itself misled.
	lost := (r.backs() && r.polls[wire.Notarize].own == nil) || slices.ContainsFunc(r.polls[wire.Notarize].votes, func(v heardVote) bool {
		return v.Endorsement.Index != r.leader
	})
	if !p.judges(now) || (r.proposal == nil && p.leaders.silent(r.leader, view, now)) { // nobody gives the lead to one that is silent
		lost = lost || misbuilt
	} else if r.leader != p.tenure.leader && misbuilt { // the leader before may have shown it that parent
		p.tenure.incident(now, p.tenure.leader)
		p.tenure.members[r.leader].blame += fullBlame / 3 // enough to rank it behind the blameless, in case it is the liar
		lost = true
	} else {
		p.tenure.incident(now, r.leader)
	}
	if lost && !p.wary() {
		p.spoilt(view)
	}
}

// spoilt stops votes ahead. The pause doubles once more views have been spoilt than there can be liars, until as many
// views have passed without one as the longest pause has.
func (p *pacemaker) spoilt(view wire.View) {
	cycle := wire.View(p.committee.Size()) * p.depth()
	if view > p.waryUntil+cycle {
		p.spoils = 0
	}
	pause := p.depth()
	p.spoils++
	if p.spoils > p.committee.Absent+1 {
		pause = min(2*p.waryFor, cycle)
	}
	p.spentUntil = view + p.depth()
	p.waryUntil, p.waryFor = view+pause, pause
}

// wary reports whether this node casts no votes ahead.
func (p *pacemaker) wary() bool { return p.view <= p.waryUntil }

// lastAhead is the last view in which this node would now vote.
func (p *pacemaker) lastAhead() wire.View {
	if p.wary() {
		return p.view
	}
	return p.view + p.depth()
}
