package consensus

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A leader has minTimeout and twice the median length of recent views, or a round trip if that is more. The
	// constant covers the hiccups of a loaded machine.
	// The median, unlike a mean, cannot be pushed up by a minority of slow leaders.
	minTimeout   = 36 * time.Millisecond
	maxTimeout   = 4 * time.Second
	firstGuess   = 50 * time.Millisecond
	measuredOver = 15 // views

	// silentViews is how many views a member may go without a vote, once a timeout has passed too.
	silentViews = 3
	// A leader that votes, yet proposes late or not at all, is skipped for a time that doubles with each relapse.
	minPenalty = 500 * time.Millisecond
	maxPenalty = 16 * time.Second
	// After longAway a member's links may have been given up. They come back one by one, within minPenalty.
	longAway = time.Second
)

// leaders judges how long to wait for a leader, and whom not to wait for. Only speed depends on it.
type leaders struct {
	members  []standing
	faults   int
	lengths  []time.Duration // of recent views, oldest first
	median   time.Duration
	voting   time.Duration // from the proposal to the notarization in the last view, which the median is slow to show
	reach    time.Duration // the round trip to a quorum
	timeouts int           // since the last finalization
	backoff  int           // doublings of the timeout
	wasAway  time.Time     // when this node last seemed to be the one that returns
}

type standing struct {
	heard   wire.View // the highest that it voted in
	heardAt time.Time
	spokeAt time.Time // its last vote, in any view
	joining time.Time // when it last said that it has just started, and so has dialled its links itself
	leaving time.Time // when it said that it is about to stop
	forgot  wire.View // by its last question (forgotten.go)
	wasLate bool
	penalty time.Duration
	until   time.Time
}

func newLeaders(c *wire.Committee) leaders {
	return leaders{
		members: make([]standing, c.Size()), faults: c.Absent,
		lengths: slices.Repeat([]time.Duration{firstGuess}, measuredOver), median: firstGuess,
	}
}

func (l *leaders) of(view wire.View) uint8 { return uint8(view % wire.View(len(l.members))) }

func (l *leaders) timeout() time.Duration {
	return timing.Backoff{Least: l.leastTimeout(), Most: maxTimeout}.Pause(l.backoff)
}

func (l *leaders) leastTimeout() time.Duration { return minTimeout + max(2*l.median, l.reach) }

func (l *leaders) measured(length time.Duration) {
	l.lengths = append(l.lengths[1:], length)
	l.median = slices.Sorted(slices.Values(l.lengths))[measuredOver/2]
}

func (l *leaders) heardFrom(member uint8, view wire.View, now time.Time) {
	if m := &l.members[member]; view > m.heard {
		m.heard, m.heardAt = view, now
	}
}

// noteReturn takes a vote before heardFrom does. A member that was long away is skipped a little longer, since it would lead without
// some voters, batches and reports.
func (l *leaders) noteReturn(member uint8, view wire.View, now time.Time) {
	away := func(i uint8) bool { return l.silent(i, view, now) && now.Sub(l.members[i].heardAt) > longAway }
	if !away(member) || now.Sub(l.members[member].joining) < longAway {
		return
	}
	count := 0
	for i := range uint8(len(l.members)) {
		if away(i) {
			count++
		}
	}
	if m := &l.members[member]; count > l.faults {
		l.wasAway = now
	} else if now.Sub(l.wasAway) > longAway {
		m.penalty, m.until = max(m.penalty, minPenalty), latest(m.until, now.Add(minPenalty))
	}
}

func (l *leaders) finalized() { l.timeouts, l.backoff = 0, max(l.backoff-1, 0) }

// timedOut penalizes a leader. More timeouts in a row than there can be faulty leaders show the timeout to be short.
func (l *leaders) timedOut(member uint8, now time.Time) {
	l.members[member].penalize(now)
	l.members[member].wasLate = true
	if l.timeouts++; l.timeouts > l.faults && l.timeout() < maxTimeout {
		l.backoff++
	}
}

// led notes that a leader's block was notarized.
func (l *leaders) led(member uint8, late time.Duration, now time.Time) {
	m, isLate := &l.members[member], late > l.timeout()/3+l.reach
	switch {
	case isLate && m.wasLate:
		m.penalize(now)
	case !isLate:
		m.penalty, m.until = m.penalty-m.penalty/8, time.Time{}
	}
	m.wasLate = isLate
}

func (m *standing) penalize(now time.Time) {
	m.penalty = min(max(2*m.penalty, minPenalty), maxPenalty)
	m.until = now.Add(m.penalty)
}

func (l *leaders) silent(member uint8, view wire.View, now time.Time) bool {
	m := &l.members[member]
	return m.heard+silentViews < view && now.Sub(m.heardAt) > l.timeout()
}

// skips reports whether a member's views are nullified at once. That befalls at most f, so that bad timing cannot leave the
// committee without a leader. Those come first who have been silent the longest, since a live member can seem so for a moment.
func (l *leaders) skips(member uint8, view wire.View, now time.Time) bool {
	blame := func(i uint8) time.Duration {
		switch m := &l.members[i]; {
		case l.silent(i, view, now):
			return maxPenalty + min(now.Sub(m.heardAt), math.MaxInt64-maxPenalty)
		case m.leaves(now):
			return maxPenalty + 1
		case now.Before(m.until):
			return m.penalty
		}
		return 0
	}
	own, worse := blame(member), 0
	if own == 0 {
		return false
	}
	for i := range uint8(len(l.members)) {
		if other := blame(i); other > own || (other == own && i < member) {
			worse++
		}
	}
	return worse < l.faults
}
