package client

import (
	"slices"
	"time"
)

// A gateway that says "overloaded" is full, but the network need not be: the gateway's machine may be slow. So a client gives what
// that one has no room for to a near gateway that has refused nothing lately. If the network is full, each of those soon refuses too, and
// all traffic stays where it was. A chain that lags does so at every gateway, so its traffic never moves.
//
// All of this runs with the dispatcher's mutex held.

// fullness is what a gateway's last refusal has shown.
type fullness struct {
	open  int // the requests that it had then
	until time.Duration
}

// noteFull comes before a refusal's pause. Refusals that come during one were on their way already, and find fewer requests open.
func (l *link) noteFull(r *request, e *Error, now time.Duration) {
	if e.Code == CodeOverloaded && r.submission != nil && l.pauses.find(false, r.chains, now) == nil {
		l.full = fullness{len(l.attempts), now + slowPenalty.Least}
	}
}

// withRoom returns the gateway for a submission that would go to l. A full one keeps half of what filled it, so it stays at work and
// refuses no more. It gets none that has been refused before.
func (f *fleet) withRoom(l *link, r route, chains []ChainID, refused bool, now time.Duration) *link {
	if l == nil || now >= l.full.until {
		return l
	}
	if e := l.pauses.find(false, chains, now); e != nil && e.Code != CodeOverloaded {
		return l
	} else if e == nil && !refused && 2*len(l.attempts) < l.full.open {
		return l
	}
	least := l
	for rank := range f.links { // in the route's order, so that light clients do not all turn to one
		other := f.choice(r, rank)
		hasRoom := other.welcomes(chains, now) && !other.pauses.lately(now) && now >= other.warmAt && slices.Contains(f.usual(), other)
		if hasRoom && (least == l || len(other.attempts) < len(least.attempts)) {
			least = other
		}
	}
	return least
}

// choose is fleet.choose for a request. One that may be ordered, or that goes round the gateways for their words, keeps its route.
func (d *dispatcher) choose(r *request, from int, now time.Duration) (*link, int) {
	f := d.fleet()
	l, rank := f.choose(r.route, from, now)
	if r.submission == nil || r.placed || r.exposed() || len(r.words) > 0 {
		return l, rank
	}
	if other := f.withRoom(l, r.route, r.chains, r.retries > 0, now); other != l {
		return other, f.rankOf(r.route, other)
	}
	return l, rank
}
