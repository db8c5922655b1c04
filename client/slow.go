package client

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/process/api/frame"
)

// A busy client leaves a gateway that works, but is slow. It has two kinds of evidence. A gateway stutters if it misses a few
// heartbeats, as a machine does that has lost its processors for a moment. And it lags if it often takes longer to save a submission
// than most others take at the same time, which stopwatch.go measures. Either keeps the client away until there has been none for a while.
//
// All of this runs with the dispatcher's mutex held.

const (
	// A gateway stutters if it is silent for stutterAfter beyond its heartbeat and two round trips.
	stutterAfter = 20 * time.Millisecond
	// A client leaves one gateway in stutterOneIn for stuttering, since a pause that many share is no reason to move. Lag is
	// relative to the others, so with those that lag it leaves up to half.
	stutterOneIn, lagOneIn = 4, 2
	// More than mostMoved requests at one gateway are a backlog, which another would not get through sooner.
	mostMoved = 4096
	// A gateway that returns gets its routes back in returnSteps, over the least penalty.
	returnSteps = 8
)

// slowPenalty is how long evidence counts. It grows for a gateway that lags again soon after the client's return, since it may be
// quick only while it has no load.
var slowPenalty = timing.Backoff{Least: 5 * time.Second, Most: 80 * time.Second}

// slowness is the evidence against a gateway.
type slowness struct {
	leastOpen                int // the fewest requests that it has had during its present silence
	stuttersUntil, lagsUntil time.Duration
	relapses                 int
	leftUntil                time.Duration // zero unless it is avoided
	warmAt                   time.Duration // when its return is over
}

func (s *slowness) noteLag(now time.Duration) {
	switch {
	case s.lagsUntil == 0 || now > s.lagsUntil+slowPenalty.Least:
		s.relapses = 0
	case now > s.lagsUntil:
		s.relapses++
	}
	s.lagsUntil = now + slowPenalty.Pause(s.relapses)
}

// noteReturn takes a gateway that has spoken after it could not be reached. It may have only just started, beside much else on its
// machine, and knows nothing of what the chains can take. So if another has served all the while, it gets its routes back in steps.
func (d *dispatcher) noteReturn(l *link, now time.Duration) {
	served := func(other *link) bool { return other.socket.Load() != nil && other.connected && other.since < l.since }
	if f := d.fleet(); f.busy && slices.ContainsFunc(f.usual(), served) {
		l.warmAt = now + slowPenalty.Least
	}
	l.connected, l.since = true, now
}

// avoids reports whether a route should turn from this gateway, which is its home.
func (s *slowness) avoids(r route, now time.Duration) bool {
	later := time.Duration(returnSteps - r.step%returnSteps)
	return now < s.leftUntil || now < s.warmAt-slowPenalty.Least*later/returnSteps
}

// judgeSlowness is one check of all gateways.
func (d *dispatcher) judgeSlowness(now time.Duration) {
	f := d.fleet()
	var lost, lagging, slow int
	d.mayShift = f.busy
	for _, l := range f.links {
		if l.leastOpen = min(l.leastOpen, len(l.attempts)); l.quiet <= checkEvery {
			l.leastOpen = len(l.attempts)
		}
		// Half of those may not have reached the gateway.
		if l.quiet > frame.Heartbeat(l.leastOpen/2)+stutterAfter+2*l.leastTrip+l.slack && l.socket.Load() != nil {
			l.stuttersUntil = now + slowPenalty.Least
		}
		if d.lags(l, now) {
			l.noteLag(now)
		}
		switch {
		case !l.connected:
			lost++
		case now < l.lagsUntil:
			lagging++
		case now < l.warmAt: // so it is given no other's work
			lost++
		case now < l.stuttersUntil:
			slow++
		}
		d.mayShift = d.mayShift && len(l.attempts) <= mostMoved && !l.pauses.lately(now)
	}
	hasRoom := func(without, oneIn int) bool {
		return d.mayShift && without <= max(len(f.usual())/oneIn, min(len(f.usual())-1, 1))
	}
	for _, l := range f.links {
		if l.leftUntil = 0; hasRoom(lost+slow, stutterOneIn) && hasRoom(lost+lagging+slow, lagOneIn) {
			l.leftUntil = max(l.lagsUntil, l.stuttersUntil)
		} else if allStutter := now < l.stuttersUntil && lost+lagging+slow >= len(f.usual()); hasRoom(lost+lagging, lagOneIn) && !allStutter {
			l.leftUntil = l.lagsUntil
		}
	}
}

const (
	// A gateway lags once it has been late for lateFor more than one part in lateOneIn of the time.
	lateFor, lateOneIn = 50 * time.Millisecond, 20
	// So many slots and round trips are enough to save a submission. A client sends no probes while its gateways need less.
	enoughSlots, enoughTrips = 4, 8
	never                    = time.Duration(1 << 62)
)

// lags notes whether the submission that a gateway is timed by is late, and reports whether that has happened too often.
func (d *dispatcher) lags(l *link, now time.Duration) bool {
	w := &l.stopwatch
	if w.tag == 0 {
		return false
	}
	age, allowed := l.timed(now), d.allowance(l, now)
	if age > longestTrip { // it may never come, and the next may show that the gateway is well
		l.dropTiming(w.tag)
	}
	if allowed == never {
		if age > enoughSlots*d.network.Params.SlotInterval()+enoughTrips*d.span+l.slack {
			d.probing.until = now + longestTrip
		}
		return false
	}
	if age <= allowed+l.slack {
		w.late = max(w.late-checkEvery/lateOneIn, 0)
		return false
	}
	w.late = min(w.late+checkEvery, lateFor)
	return w.late == lateFor
}

// allowance is how long a gateway may take over the submission that it is timed by. It is the median of what the other near gateways
// allow, so it takes most of them to condemn it. One that has not been timed meanwhile condemns nobody.
func (d *dispatcher) allowance(l *link, now time.Duration) time.Duration {
	allowed := make([]time.Duration, 0, 16)
	for _, other := range d.fleet().usual() {
		if other != l && other.connected {
			allowed = append(allowed, cmp.Or(other.allows(l.stopwatch.began, now), never))
		}
	}
	if len(allowed) == 0 {
		return never
	}
	slices.Sort(allowed)
	return allowed[len(allowed)/2]
}
