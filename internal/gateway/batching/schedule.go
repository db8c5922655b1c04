package batching

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/wire"
)

// schedule finds, for each coming slot, the moment at which to seal a batch so that its certificate reaches the leader
// just before the proposal. A wrong moment costs a submission at most one interval.
//
// Slots under load are an interval apart, so the newest one's time gives the phase of the next. A seal is ahead of that
// by the time to store a batch, and the time to hand its certificate over.
type schedule struct {
	every     wire.Slot // batches are for the slots that are multiples of this
	newest    wire.Time
	batched   bool          // the newest slot has batches
	past      wire.Slot     // how far the newest slot is past such a one
	interval  time.Duration // the median of intervals, since busy sequencers stretch it
	load      ledger.Load
	beat      time.Duration    // the interval, or less while the load is light
	intervals [5]time.Duration // before the latest slots

	// An offset turns our time of sending into the slots' time of arrival at a leader: the difference of the clocks,
	// and the way there. There is one for each seat that has led, and the median counts, which liars cannot move.
	offsets map[uint8]time.Duration
	offset  time.Duration
}

func (s *schedule) observe(p *wire.ProvenSlice, params wire.Params, wide bool) {
	t := p.Header.Time
	s.past = p.Header.Slot % s.every
	copy(s.intervals[:], s.intervals[1:])
	s.intervals[len(s.intervals)-1] = params.IntervalOf(t.Std().Sub(s.newest.Std()), s.batched)
	s.batched = len(p.Slice.Batches) > 0
	sorted := s.intervals
	slices.Sort(sorted[:])
	s.newest, s.interval = t, cmp.Or(sorted[len(sorted)/2], s.interval)
	s.load.Observe(&p.Header, p.Slice.Batches, params)
	if s.beat = s.interval; !wide {
		s.beat = s.load.Beat(s.interval, params)
	}
}

// period is the time between the seals of a busy lane.
func (s *schedule) period() time.Duration { return time.Duration(s.every) * cmp.Or(s.beat, s.interval) }

// hastened reports whether the load is so light that the beat is under half the interval.
func (s *schedule) hastened() bool { return s.beat < s.interval/2 }

func (s *schedule) setOffset(seat uint8, offset time.Duration, seats int) {
	s.offsets[seat] = offset
	all := make([]time.Duration, 0, wire.MaxMembers)
	for seat := range uint8(seats) {
		if offset, ok := s.offsets[seat]; ok {
			all = append(all, offset)
		}
	}
	if len(all) > 0 {
		slices.Sort(all)
		s.offset = all[len(all)/2]
	}
}

// sealAfter returns when a lane should seal next, given when it last did and how long storing takes. It needs no new
// slot, so seals go on while slots do not.
func (s *schedule) sealAfter(now, last time.Time, storing time.Duration) time.Time {
	since, period := now.Sub(last), s.period()
	if since < 0 || since >= 2*period {
		return now
	}
	// The phase may have moved a little since the last seal, which must not make that one come twice.
	from := last.Add(max(since, period/2))
	aimed := s.newest.Std().Add(-time.Duration(s.past) * s.beat)
	past := from.Add(storing+s.offset).Sub(aimed) % period
	return from.Add(period - (past+period)%period)
}

// storingTime learns the time from when a batch is due until it has its certificate.
type storingTime struct {
	samples [storingSamples]time.Duration
	count   int
	lead    time.Duration // the median and a margin
}

func (s *storingTime) observe(took, interval time.Duration, far bool) {
	s.samples[s.count%storingSamples] = took
	s.count++
	sorted, n := s.samples, min(s.count, storingSamples)
	slices.Sort(sorted[:n])
	margin := interval / nearMarginDivisor
	if far {
		margin = interval / farMarginDivisor
	}
	s.lead = min(sorted[n-1-n*storingOutliers/storingSamples], sorted[n/2]+margin)
}
