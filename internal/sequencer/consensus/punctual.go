package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// The timeout has to cover the hiccups of a loaded machine, and every bundle in flight would pay it for a lost leader. But passing over a leader
// that has proposed nothing costs only a round of votes. So while blocks come at full pace, a leader gets little more than leaders have
// lately needed. It is not blamed for missing that, and gets the whole timeout at its next turn.

const (
	// leastPatience is twice a leader's longest wait at the default interval.
	leastPatience = minTimeout / 3
	// A late proposal is remembered for some latenessViews.
	latenessViews = 16
)

// noteLateness takes how long after it was due a proposal came.
func (p *pacemaker) noteLateness(late time.Duration) {
	p.lateness = max(min(late, p.leaders.timeout()), p.lateness-p.lateness/latenessViews)
}

// patience is how long the current view's leader is waited for, if that is less than the timeout.
func (p *pacemaker) patience() (_ time.Duration, short bool) {
	patience := leastPatience + p.lateness + p.leaders.reach
	fullPace := p.mode.paced && p.mode != far && !p.urgentSince.IsZero() && !p.urgentSince.After(p.entered)
	return patience, fullPace && patience < p.leaders.timeout()
}

func (p *pacemaker) outOfPatience(r *round, now time.Time) bool {
	patience, short := p.patience()
	return short && !p.leaders.members[r.leader].wasLate && p.reached(now, r.due.Add(patience))
}

// passOver follows a vote to nullify the current view. It reports whether this node leads in place of one that others still count on.
func (p *pacemaker) passOver(r *round, now time.Time) (stepsIn bool) {
	if r.proposal != nil {
		return false
	}
	_, short := p.patience()
	skipped := p.skips(r.leader, now)
	if !skipped {
		p.noteLateness(p.leaders.timeout())
		p.leaders.members[r.leader].wasLate = p.leaders.members[r.leader].wasLate || short
	}
	known := skipped && p.view <= p.lastNullified+wire.View(p.committee.Size())
	return short && !known && p.leaders.of(p.firstLed(p.view+1, now)) == p.cfg.Self.Index
}

// firstLed returns the first view from one on whose leader is not skipped.
func (p *pacemaker) firstLed(view wire.View, now time.Time) wire.View {
	for p.skips(p.leaders.of(view), now) {
		view++
	}
	return view
}
