package gateway

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// Of the latest storingSamples batches, all but storingOutliers would have been certified in time.
	storingSamples  = 128
	storingOutliers = 1
	// The estimate of the handover creeps by an interval in so many slots: quickly, until misses have shown where it
	// is.
	firstCreep, settledCreep = 32, 4096
)

// rhythm finds the beats of a lane: for each coming slot, the last moment at which a batch can be sealed and still
// be in its proposal. A wrong beat costs a submission at most one slot interval.
//
// Slots under load are an interval apart, so the newest one's time gives the phase of the next. A beat is ahead of
// that by the time to store a batch, and the time to hand its certificate over.
type rhythm struct {
	interval  time.Duration
	intervals [5]time.Duration // before the latest slots

	samples [storingSamples]time.Duration
	count   int
	storing time.Duration
	// handover is from our clock to the slots' clock, so it includes their difference and may be negative.
	handover time.Duration
	creep    time.Duration
}

func newRhythm(interval time.Duration) rhythm {
	return rhythm{interval: interval, creep: interval / firstCreep}
}

// slotted follows the interval, which busy sequencers stretch.
func (r *rhythm) slotted(interval time.Duration) {
	copy(r.intervals[:], r.intervals[1:])
	r.intervals[len(r.intervals)-1] = interval
	sorted := r.intervals
	slices.Sort(sorted[:])
	r.interval = cmp.Or(sorted[len(sorted)/2], r.interval)
}

// beatAfter returns the first beat after a moment. It needs no new slot, so beats go on while slots do not.
func (r *rhythm) beatAfter(moment time.Time, newest wire.Time) time.Time {
	past := moment.Add(r.storing+r.handover).Sub(newest.Std()) % r.interval
	return moment.Add(r.interval - (past+r.interval)%r.interval)
}

// stored learns from the time between a batch's beat and its certificate.
func (r *rhythm) stored(took time.Duration) {
	r.samples[r.count%storingSamples] = took
	r.count++
	sorted, n := r.samples, min(r.count, storingSamples)
	slices.Sort(sorted[:n])
	// A margin of more would cost all batches more than misses cost some.
	r.storing = min(sorted[n-1-n*storingOutliers/storingSamples], sorted[n/2]+r.interval/2)
}

// ordered learns from a certificate that missed one slot and made the next. Those only bound the handover, so the
// estimate creeps down until a certificate misses, and then steps back.
func (r *rhythm) ordered(offered time.Time, missed, made wire.Time) {
	tooShort, enough := missed.Std().Sub(offered), made.Std().Sub(offered)
	switch {
	case r.handover <= tooShort:
		r.handover += min((tooShort-r.handover)/8+r.interval/32, r.interval/4)
		r.creep = max(r.creep/2, r.interval/settledCreep)
	case r.handover > enough:
		r.handover -= (r.handover - enough) / 8
	case enough-tooShort < 2*r.interval: // an idle network's slots wait for the certificate
		r.handover -= r.creep
	}
}
