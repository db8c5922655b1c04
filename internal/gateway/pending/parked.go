package pending

import (
	"slices"
	"time"
)

// A flight is parked while a batch would do it no good: executors skip an entry that is not valid yet, and sequencers
// hold back a whole lane for one that is over a quota. Its signatures hold, and it is no longer refused. It counts in
// its chains' windows, which bound all that is parked, but not in the gateway's.

func (t *Table) park(f *flight) {
	t.cfg.Admission.Park(f.claims)
	f.holds, t.parked = parked, append(t.parked, f)
}

// early reports whether the next slot may well be before a flight's time of validity.
func (t *Table) early(f *flight, now time.Time) bool {
	v := t.cfg.View
	return f.validFrom > v.Header.Time &&
		(f.validFrom.Std().After(now) || f.validFrom > v.Header.Time.Add(now.Sub(v.Arrived)+clockSlack))
}

// unpark batches the flights whose time has come, as far as the quotas allow.
func (t *Table) unpark(now time.Time) {
	t.parked = slices.DeleteFunc(t.parked, func(f *flight) bool {
		if !t.stillWanted(f) {
			return true
		}
		if f.validFrom > t.cfg.View.Header.Time || !t.cfg.Admission.Unpark(f.claims, now) {
			return false
		}
		f.holds, f.queued = unsaved, now.Sub(f.arrived)
		t.cfg.Batch(&f.Submission)
		return true
	})
}
