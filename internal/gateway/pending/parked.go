package pending

import (
	"cmp"
	"slices"
	"time"
)

// A flight is parked while a batch would do harm or no good: executors skip an entry that is not valid yet, sequencers
// hold back a whole lane for one that is over a quota, and none may pass its senders' earlier ones (order.go). Its
// signatures hold, and no load has it refused. It counts in no window.

func (t *Table) park(f *flight) {
	t.cfg.Admission.Park(f.claims)
	f.state, t.parked = parked, append(t.parked, f)
}

// enterOrPark reports whether a flight may enter a batch now, as far as its senders' order goes.
func (t *Table) enterOrPark(f *flight) bool {
	if !t.chooseLane(f) {
		t.park(f)
		return false
	}
	f.enterBatch()
	return true
}

func (f *flight) enterBatch() {
	if f.state = batched; f.passes != nil {
		f.passes.batched = true
	}
	f.followNone()
}

// early reports whether the next slot may well be before a flight's time of validity.
func (t *Table) early(f *flight) bool {
	v := t.cfg.View
	if f.validFrom <= v.Header.Time {
		return false
	}
	now := t.cfg.Now()
	return f.validFrom.Std().After(now) || f.validFrom > v.Header.Time.Add(now.Sub(v.Arrived)+clockSlack)
}

// unpark batches the flights whose time has come, as far as the quotas and the windows allow.
func (t *Table) unpark(now time.Time) {
	// Each lane checks by itself, so a flight can be parked before the one that it waits for.
	slices.SortFunc(t.parked, func(a, b *flight) int { return cmp.Compare(a.number, b.number) })
	t.parked = slices.DeleteFunc(t.parked, func(f *flight) bool {
		if t.reviewPlace(f); !t.stillWanted(f) || !t.hasTurn(f) || !t.Allowed(&f.Submission) {
			return true
		}
		if f.validFrom > t.cfg.View.Header.Time || !t.chooseLane(f) || !t.cfg.Admission.Unpark(f.claims, now) {
			return false
		}
		f.admitted = now.Sub(f.arrived)
		f.enterBatch()
		t.cfg.Batch(&f.Submission)
		return true
	})
}
