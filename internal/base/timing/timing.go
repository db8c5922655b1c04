// Package timing has the arithmetic of waiting: how long to pause before a retry, how long something usually takes,
// and which of several deadlines comes first. It reads no clock.
package timing

import "time"

// Backoff is a pause that doubles with each failure, from Least up to Most.
type Backoff struct{ Least, Most time.Duration }

// Pause is the pause after so many earlier failures.
func (b Backoff) Pause(failures int) time.Duration {
	pause := b.Least
	for ; failures > 0 && pause < b.Most; failures-- {
		pause *= 2
	}
	return min(pause, b.Most)
}

// Above raises both bounds to at least floor, for a wait that cannot end sooner.
func (b Backoff) Above(floor time.Duration) Backoff {
	return Backoff{max(b.Least, floor), max(b.Most, floor)}
}

// Estimate is a moving average of how long something takes, in which each sample has an eighth of the weight.
type Estimate struct{ mean time.Duration }

// Observe takes a sample. The first one sets the mean.
func (e *Estimate) Observe(took time.Duration) {
	if e.mean == 0 {
		e.mean = took
	}
	e.mean += (took - e.mean) / 8
}

// Mean is zero before the first sample.
func (e Estimate) Mean() time.Duration { return e.mean }

// Timeout is how long to wait for an answer after so many failures: twice the mean, backing off within b. However slow
// the answers are, it is never less than twice their mean.
func (e Estimate) Timeout(b Backoff, failures int) time.Duration {
	return b.Above(2 * e.mean).Pause(failures)
}

// Earliest returns the first of some deadlines, where zero stands for none.
func Earliest(deadlines ...time.Time) (first time.Time) {
	for _, d := range deadlines {
		if !d.IsZero() && (first.IsZero() || d.Before(first)) {
			first = d
		}
	}
	return first
}

// Due reports whether a deadline is set and has come.
func Due(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
