package query

import "time"

const (
	// Work that takes a moment uses up timeShare moments of its allowance, so it gets one part in so many of the time.
	timeShare = 2
	// burst is how much allowance can be saved up.
	burst = 32 * time.Millisecond
	// longestDebt keeps a pause of the process, or a jump of its clock, from being paid off for long.
	longestDebt = 500 * time.Millisecond
)

// allowance is a token bucket of time. More work may start once the clock has passed it.
type allowance struct{ until time.Time }

func (a *allowance) charge(now time.Time, cost time.Duration) {
	a.until = now.Add(min(max(a.until.Sub(now), -burst)+timeShare*cost, longestDebt))
}

func (a *allowance) inDebt(now time.Time) bool {
	return a.until.After(now) && a.until.Sub(now) <= longestDebt
}

// worker runs one Work at a time. One that is paced is charged for the time that each takes.
type worker struct {
	allowance
	paced, working bool
}

// free reports whether a Work may start now. If not, it may also return when one can.
func (w *worker) free(now time.Time) (ok bool, at time.Time) {
	if !w.working && w.inDebt(now) {
		return false, w.until
	}
	return !w.working, time.Time{}
}

func (w *worker) start(b *base, work, done func()) {
	began := b.Now()
	w.working = true
	b.Work(work, func() {
		if w.working = false; w.paced {
			w.charge(b.Now(), b.Now().Sub(began))
		}
		done()
	})
}
