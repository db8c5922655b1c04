package retrieval

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// Patience is how long a request may go unanswered before others are asked too. It follows the measured
	// round trip, within these bounds. The time that the bytes in flight need comes on top, and has no bound.
	firstPatience = 50 * time.Millisecond
	minPatience   = 10 * time.Millisecond
	maxPatience   = 2 * time.Second
	// firstPerMiB is assumed of a link that is not measured. A live node that is overdue makes that longer, up to maxPerMiB.
	firstPerMiB, maxPerMiB = time.Second, time.Minute
	// maxStrikes are enough for the longest pause before a probe.
	maxStrikes = 7
)

// probePause is how long after a strike a suspect is tried again.
var probePause = timing.Backoff{Least: 100 * time.Millisecond, Most: 6400 * time.Millisecond}

// source is what a Fetcher remembers of a storage node.
type source struct {
	id                wire.NodeID
	index             uint8         // in its storage group
	roundTrip         time.Duration // smoothed; zero until measured
	perMiB            time.Duration // what its last large answer took, for each MiB in flight; zero until measured
	owed              int           // bytes of sections asked of it and not yet answered
	unanswered        int           // requests, overdue or not
	strikes           int           // above zero it is a suspect, and is relied on only for want of others
	probeAt           time.Time
	pingedAt, heardAt time.Time
}

func (s *source) measure(roundTrip time.Duration, flight int) {
	// With little in flight the time is mostly the round trip, and so only an upper bound.
	perMiB := max(roundTrip/time.Duration(flight>>10+1)<<10, 1)
	if flight >= minFlightBytes || perMiB < cmp.Or(s.perMiB, firstPerMiB) {
		s.perMiB = perMiB
	}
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

// median is of the nodes that have a measurement, or zero. A few slow or lying nodes cannot move it.
func (all sources) median(of func(*source) time.Duration) time.Duration {
	measured := make([]time.Duration, 0, 16)
	for _, s := range all {
		if of(s) > 0 {
			measured = append(measured, of(s))
		}
	}
	if len(measured) == 0 {
		return 0
	}
	slices.Sort(measured)
	return measured[(len(measured)-1)/2]
}

// patience is never under the link's own round trip.
func (all sources) patience(link time.Duration) time.Duration {
	usual := all.median(func(s *source) time.Duration { return s.roundTrip })
	if usual == 0 {
		return firstPatience + link
	}
	return min(minPatience+max(2*usual, link), maxPatience)
}

// transferTime is twice what so many bytes in flight should take.
func (all sources) transferTime(flight int) time.Duration {
	perMiB := cmp.Or(all.median(func(s *source) time.Duration { return s.perMiB }), firstPerMiB)
	return 2 * (perMiB >> 10) * time.Duration(flight>>10)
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

// ranked puts the trusted before the suspects, then any near ones first, and the idle before the busy. Ties go by turns.
func (all sources) ranked(turn int, nearby Nearby) sources {
	distance := func(s *source) int {
		if nearby != nil && nearby.IsNear(s.index) {
			return 0
		}
		return 1
	}
	turn %= len(all)
	order := slices.Concat(all[turn:], all[:turn])
	slices.SortStableFunc(order, func(a, b *source) int {
		return cmp.Or(cmp.Compare(a.strikes, b.strikes), cmp.Compare(distance(a), distance(b)), cmp.Compare(a.owed, b.owed))
	})
	return order
}
