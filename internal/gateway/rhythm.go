package gateway

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

const (
	// Of the latest storingSamples batches, all but storingOutliers set the margin.
	storingSamples  = 128
	storingOutliers = 1
	// The margin over the median is at most one part in so many of an interval. A leader's grace takes the slower
	// batches, and sealing earlier would make storage sync while the sequencers do. Far apart there is no grace.
	nearMarginShare, farMarginShare = 8, 2
)

// rhythm finds the beats of a lane: for each coming slot, the moment at which to seal a batch so that its certificate
// reaches the leader just before the proposal. A wrong beat costs a submission at most one slot interval.
//
// Slots under load are an interval apart, so the newest one's time gives the phase of the next. A beat is ahead of
// that by the time to store a batch, and the time to hand its certificate over.
type rhythm struct {
	interval  time.Duration
	intervals [5]time.Duration // before the latest slots

	samples [storingSamples]time.Duration
	count   int
	storing time.Duration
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
func (r *rhythm) beatAfter(moment time.Time, handover time.Duration, newest wire.Time) time.Time {
	past := moment.Add(r.storing+handover).Sub(newest.Std()) % r.interval
	return moment.Add(r.interval - (past+r.interval)%r.interval)
}

// stored learns from the time between a batch's beat and its certificate.
func (r *rhythm) stored(took time.Duration, far bool) {
	r.samples[r.count%storingSamples] = took
	r.count++
	sorted, n := r.samples, min(r.count, storingSamples)
	slices.Sort(sorted[:n])
	margin := r.interval / nearMarginShare
	if far {
		margin = r.interval / farMarginShare
	}
	r.storing = min(sorted[n-1-n*storingOutliers/storingSamples], sorted[n/2]+margin)
}

// handovers has, for each seat that has led, what the slots' clock will read there when a certificate arrives, less
// what ours reads when it leaves. So it includes the clocks' difference, and may be negative.
type handovers struct {
	bySeat map[uint8]time.Duration
	median time.Duration // which neither liars nor a few slow messages can move far
}

func (h *handovers) set(seat uint8, handover time.Duration, seats int) {
	h.bySeat[seat] = handover
	all := make([]time.Duration, 0, wire.MaxMembers)
	for seat := range uint8(seats) {
		if handover, ok := h.bySeat[seat]; ok {
			all = append(all, handover)
		}
	}
	if slices.Sort(all); len(all) > 0 {
		h.median = all[len(all)/2]
	}
}

// clocked takes a leader's reading of the slots' clock.
func (s *batcher) clocked(leader wire.NodeID, reading wire.Time) {
	way := s.cfg.RoundTrip(leader) // of the reading here, and of a certificate there
	if s.follower.Wide() {
		way /= 2 // the leader gets the receipts when we do
	}
	s.handovers.set(leader.Index, reading.Std().Sub(s.cfg.Now())+way, s.net.Sequencers().Size())
}
