package admission

import "time"

const (
	// MaxUnsaved is the widest window: 400 ms at 160,000 submissions a second.
	MaxUnsaved = 64_000
	// leastUnsaved keeps batches full enough to be cheap. Much of the network's cost is per slot, so a narrower
	// window would lose throughput and gain no speed.
	leastUnsaved = 2048
	// leastOpen is the window of a gateway that has been idle: a burst that a network can save in about a second.
	leastOpen = 24_000
	// queueTarget is the delay, past the network's own, that an overloaded gateway lets build up. Busy machines add
	// up to 200 ms that no refusal takes away, and a target below that would narrow the window without end.
	queueTarget = 400 * time.Millisecond
	// congestedAfter is how long every save must miss the target before the window narrows.
	congestedAfter = 400 * time.Millisecond
	// calmAfter is how long a narrowed window must refuse nothing before it opens again.
	calmAfter = time.Second
	// stalledAfter is how long work may wait with nothing being saved before more is pointless.
	stalledAfter = time.Second
	rateSpan     = 200 * time.Millisecond
	// baseSpan is how long the least delay is remembered, so that a network that has moved apart is not taken
	// for an overloaded one for ever.
	baseSpan = 30 * time.Second
)

// Window limits the submissions that a gateway has accepted and not yet saved. The zero value is open.
type Window struct {
	base, nextBase time.Duration // the least delay seen in this span and the last; in this one alone
	baseSince      time.Time

	rate      float64 // saved a second
	saved     int     // since rateSince
	rateSince time.Time

	slowSince time.Time // zero if the last save met the target
	moved     time.Time // the last save, or moment without work
	refused   time.Time
	waiting   bool
	congested bool
	stalled   bool
}

// Saved notes that count submissions were saved, the longest of them after this delay.
func (w *Window) Saved(now time.Time, count int, delay time.Duration) {
	w.moved, w.stalled = now, false
	w.learnBase(now, max(delay, 1))
	w.saved += count
	if span := now.Sub(w.rateSince); span >= rateSpan {
		// The rate falls slowly, since a window that follows every dip causes the next one.
		change := float64(w.saved)/span.Seconds() - w.rate
		w.rate += max(change/2, change/8)
		w.saved, w.rateSince = 0, now
	}
	switch {
	case delay <= w.base+queueTarget:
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

// Advance tells the window the time, how much is unsaved, and whether it has refused anything since the last call.
func (w *Window) Advance(now time.Time, unsaved int, refused bool) {
	if !w.waiting {
		w.moved = now
	}
	if w.waiting = unsaved > 0; refused {
		w.refused = now
	}
	w.stalled = w.waiting && now.Sub(w.moved) >= stalledAfter+w.base
	if w.congested && now.Sub(w.refused) >= calmAfter {
		w.congested, w.slowSince = false, time.Time{}
	}
}

// Limit is how many submissions may be unsaved.
func (w *Window) Limit() int {
	least := leastOpen
	if w.congested {
		least = leastUnsaved
	}
	return min(max(int(w.rate*(w.base+w.MaxWait()).Seconds()), least), MaxUnsaved)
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
