package client

import (
	"cmp"
	"slices"
	"time"
)

// hearing is how well a gateway hears one chain. It can save that chain's submissions, and give other chains' outcomes,
// while it is cut off from this one's executors.
type hearing struct {
	heard     time.Duration // when it last gave an outcome with the word of this chain
	nextProbe time.Duration // from when one of this chain's saved submissions may be tried elsewhere early
	outrun    time.Duration // when another gateway has since given the outcome of such a one, or zero
	stalls    int           // in a row
}

func (l *link) hearingOf(chain ChainID) *hearing {
	h := l.hearings[chain]
	if h == nil {
		h = new(hearing)
		l.hearings[chain] = h
	}
	return h
}

// quietest returns that of a submission's chains of which the gateway has told nothing for longest.
func (l *link) quietest(r *request) *hearing {
	return l.hearingOf(slices.MinFunc(r.chains, func(a, b ChainID) int {
		return cmp.Compare(l.hearingOf(a).heard, l.hearingOf(b).heard)
	}))
}

// probeTurn returns what spaces the probes like r, or nil if the gateway has told of all its chains since it began. A gateway
// that tells nothing at all has one turn for all chains.
func (l *link) probeTurn(r *request) *time.Duration {
	if l.progressed < r.began {
		return &l.nextProbe
	}
	if h := l.quietest(r); h.heard < r.began {
		return &h.nextProbe
	}
	return nil
}

// noteOutcome takes a submission whose outcome l has given. One that rests on the log shows nothing of who hears whom.
func (l *link) noteOutcome(r *request, now time.Duration) {
	if legs := r.outcome.Legs; len(legs) < len(r.chains) || slices.ContainsFunc(legs, func(leg LegOutcome) bool { return leg.FromLog }) {
		return
	}
	for _, chain := range r.chains {
		*l.hearingOf(chain) = hearing{heard: now}
		if first := r.kept.link; first != nil && first != l {
			if h := first.hearingOf(chain); h.heard < r.kept.began && h.outrun == 0 {
				h.outrun, h.nextProbe, first.outrun = now, 0, append(first.outrun, chain)
			}
		}
	}
}

// judgeHearing finds a gateway that has been outrun on a chain, and still keeps others of its submissions waiting. That takes
// some more time, to rule out that the chain has only just recovered.
func (l *link) judgeHearing(now time.Duration) {
	l.outrun = slices.DeleteFunc(l.outrun, func(chain ChainID) bool {
		h := l.hearingOf(chain)
		if h.outrun != 0 && now-h.outrun <= l.silenceLimit() {
			return false
		}
		for _, r := range l.attempts {
			if r.saved && r.began < h.outrun && slices.Contains(r.chains, chain) {
				l.stalledUntil = max(l.stalledUntil, now+stallPenalty.Pause(h.stalls))
				h.stalls++
				break
			}
		}
		h.outrun = 0
		return true
	})
}
