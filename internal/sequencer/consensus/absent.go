package consensus

import "time"

// When a region is lost with its leader, the region's other sequencer is often next in line. It has voted ahead of the
// view that failed, so by its views it is not silent yet, and would cost a second timeout. The votes to nullify show it
// up: they come from all who are alive, within about a hop.

// absent reports whether the view before was nullified, and a member has not been heard for a timeout.
func (p *pacemaker) absent(member uint8, now time.Time) bool {
	return p.mode == far && p.view == p.lastNullified+1 && member != p.cfg.Self.Index &&
		now.Sub(p.leaders.members[member].spokeAt) > p.leaders.timeout()
}

// skipsAbsent gives the votes of the others a hop to come.
func (p *pacemaker) skipsAbsent(leader uint8, now time.Time) bool {
	return p.absent(leader, now) && p.reached(now, p.failingSince.Add(p.leaders.reach/2))
}
