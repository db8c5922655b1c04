package admission

import (
	"math"
	"time"
)

const (
	// MaxUnsaved is the widest window: 400 ms at 160,000 submissions a second.
	MaxUnsaved = 64_000
	// leastUnsaved keeps batches full enough to be cheap. Much of the network's cost is per slot, so a narrower
	// window would lose throughput and gain no speed.
	leastUnsaved = 2048
	// leastOpen is the window of a gateway that has been idle: room to start at 50,000 a second. All of it reaches
	// the chains at once when a flood begins.
	leastOpen = 12_000
	// A window narrows once everything has been slowBy later than it can be, for congestedAfter.
	slowBy, congestedAfter = 400 * time.Millisecond, 400 * time.Millisecond
	// queueTarget is the delay, past the network's own, that a narrowed window lets build up. Less would leave
	// machines idle, or make batches so small that each submission costs more.
	queueTarget = 250 * time.Millisecond
	// calmAfter is how long a narrowed window must refuse nothing before it opens again.
	calmAfter = time.Second
	// stalledAfter is how long work may wait with nothing being saved before more is pointless.
	stalledAfter = time.Second
	// The rate is judged every rateSpan, and has followed a steep rise after learnsIn.
	rateSpan, learnsIn = 200 * time.Millisecond, 800 * time.Millisecond
	// baseSpan is how long the least delay is remembered, so that a network that has moved apart is not taken
	// for an overloaded one for ever.
	baseSpan = 30 * time.Second
)

// Window limits the submissions in one stage. A gateway has one for those that it has accepted and not yet saved, and
// one for each chain's that are saved and not yet final. The zero value is open.
type Window struct {
	base, nextBase time.Duration // the least delay seen in this span and the last; in this one alone
	baseSince      time.Time

	delay     time.Duration // smoothed
	rate      float64       // passed a second
	passed    int           // since rateSince
	rateSince time.Time

	slowSince  time.Time // zero if the last to pass was not slow
	moved      time.Time // when something last passed, or there was no work
	refused    time.Time
	overflowed time.Time
	learning   bool // the rate is still partly that from before the overflow, which says nothing of the capacity
	waiting    bool
	congested  bool
	stalled    bool
}

// Passed notes that count submissions have left the stage, the longest of them after this delay.
func (w *Window) Passed(now time.Time, count int, delay time.Duration) {
	w.moved, w.stalled = now, false
	w.learnBase(now, max(delay, 1))
	w.passed, w.delay = w.passed+count, w.delay+(delay-w.delay)/4
	if span := now.Sub(w.rateSince); span >= rateSpan {
		// The rate falls slowly, since a window that follows every dip causes the next one.
		change := float64(w.passed)/span.Seconds() - w.rate
		w.rate += max(change/2, change/8)
		w.passed, w.rateSince = 0, now
	}
	switch {
	case delay <= w.base+slowBy:
		w.slowSince = time.Time{}
	case w.slowSince.IsZero():
		w.slowSince = now
	case now.Sub(w.slowSince) >= congestedAfter && !w.congested:
		w.congested, w.refused = true, now
	}
}

func (w *Window) learnBase(now time.Time, delay time.Duration) {
	// A congested gateway sees only its own queue, which must not become the norm.
	if now.Sub(w.baseSince) >= baseSpan && !w.congested {
		w.base, w.nextBase, w.baseSince = w.nextBase, 0, now
	}
	for _, least := range []*time.Duration{&w.base, &w.nextBase} {
		if *least == 0 || delay < *least {
			*least = delay
		}
	}
}

// Advance tells the window the time, how much is in it, and whether it or the stage before has been full since the
// last call.
func (w *Window) Advance(now time.Time, waiting int, refused bool) {
	if !w.waiting {
		w.moved = now
	}
	if w.waiting = waiting > 0; refused {
		w.refused = now
	}
	// Delays would show the same, but only after a second in which more has piled up.
	if refused && !w.congested && waiting > w.worth(queueTarget, leastUnsaved) {
		w.congested, w.overflowed = true, now
	}
	w.learning = now.Sub(w.overflowed) < learnsIn
	w.stalled = w.waiting && now.Sub(w.moved) >= stalledAfter+w.base
	if w.congested && now.Sub(w.refused) >= calmAfter {
		w.congested, w.slowSince = false, time.Time{}
	}
}

// Limit is how many submissions may be unsaved.
func (w *Window) Limit() int {
	least := leastOpen
	if w.congested && !w.learning {
		least = leastUnsaved
	}
	return min(w.worth(w.MaxWait(), least), MaxUnsaved)
}

// worth is how many pass in the least delay and so much more.
func (w *Window) worth(wait time.Duration, least int) int {
	return max(int(w.rate*(w.base+wait).Seconds()), least)
}

// LimitBehind is how many submissions may be in this stage and the one before it together. Counting them from the
// start keeps those on their way from overfilling this one.
func (w *Window) LimitBehind(first *Window) int {
	if !w.congested {
		return math.MaxInt32
	}
	return w.worth(first.delay+queueTarget, leastUnsaved)
}

// MaxWait is how long a submission may queue: in the server before it is checked, and again before it is saved.
func (w *Window) MaxWait() time.Duration {
	if w.congested {
		return queueTarget
	}
	return stalledAfter
}

// Congested reports whether the window is narrowed.
func (w *Window) Congested() bool { return w.congested }

// Stalled reports whether nothing has been saved for so long that storage or the sequencers must be out.
func (w *Window) Stalled() bool { return w.stalled }
