package retrieval

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/timing"
	"harborline.example/harborline/internal/wire"
)

const (
	// Patience is how long a request may go unanswered before others are asked too. It follows the measured
	// round trip, within these bounds.
	firstPatience = 50 * time.Millisecond
	minPatience   = 10 * time.Millisecond
	maxPatience   = 2 * time.Second
	// maxStrikes are enough for the longest pause before a probe.
	maxStrikes = 7
)

// probePause is how long after a strike a suspect is tried again.
var probePause = timing.Backoff{Least: 100 * time.Millisecond, Most: 6400 * time.Millisecond}

// source is what a Fetcher remembers of a storage node.
type source struct {
	id         wire.NodeID
	index      uint8         // in its storage group
	roundTrip  time.Duration // smoothed; zero until measured
	owed       int           // bytes of sections asked of it and not yet answered
	unanswered int           // requests, overdue or not
	strikes    int           // above zero it is a suspect, and is relied on only for want of others
	probeAt    time.Time
}

func (s *source) measure(roundTrip time.Duration) {
	if s.roundTrip == 0 {
		s.roundTrip = roundTrip
	}
	s.roundTrip = max(s.roundTrip+(roundTrip-s.roundTrip)/4, 1)
}

// suspect counts one strike for all that goes wrong until the next probe.
func (s *source) suspect(now time.Time) {
	if s.strikes == 0 || !now.Before(s.probeAt) {
		s.strike(now, s.strikes+1)
	}
}

func (s *source) strike(now time.Time, strikes int) {
	s.strikes = min(strikes, maxStrikes)
	s.probeAt = now.Add(probePause.Pause(s.strikes - 1))
}

type sources []*source

// patience follows the median, which a few slow or lying nodes cannot move. It is never under the link's own round
// trip.
func (all sources) patience(link time.Duration) time.Duration {
	measured := make([]time.Duration, 0, 16)
	for _, s := range all {
		if s.roundTrip > 0 {
			measured = append(measured, s.roundTrip)
		}
	}
	if len(measured) == 0 {
		return firstPatience + link
	}
	slices.Sort(measured)
	return min(minPatience+max(2*measured[(len(measured)-1)/2], link), maxPatience)
}

// full reports whether too few nodes are free to serve another want.
func (all sources) full(needed int) bool {
	for _, s := range all {
		if s.unanswered < fullRequests {
			needed--
		}
	}
	return needed > 0
}

// ranked puts the trusted before the suspects and the idle before the busy. Ties go by turns.
func (all sources) ranked(turn int) sources {
	turn %= len(all)
	order := slices.Concat(all[turn:], all[:turn])
	slices.SortStableFunc(order, func(a, b *source) int {
		return cmp.Or(cmp.Compare(a.strikes, b.strikes), cmp.Compare(a.owed, b.owed))
	})
	return order
}
