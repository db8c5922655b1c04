package batching

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// grid has the moments at which busy lanes seal. They are a beat apart, and the same for all gateways, so that a beat's batches
// share a sync of storage and one train. A gateway that is out of step costs a further train.
//
// The grid goes by the leaders' clocks. An offset turns our time of sending into a leader's time of arrival: the difference of
// the clocks, and the way there. There is one for each seat that has led, and the median counts, which liars cannot move.
type grid struct {
	offsets map[uint8]time.Duration
	offset  time.Duration
}

func (g *grid) setOffset(seat uint8, offset time.Duration, seats int) {
	g.offsets[seat] = offset
	all := make([]time.Duration, 0, wire.MaxMembers)
	for seat := range uint8(seats) {
		if offset, ok := g.offsets[seat]; ok {
			all = append(all, offset)
		}
	}
	if len(all) > 0 {
		slices.Sort(all)
		g.offset = all[len(all)/2]
	}
}

// sealAfter returns when a lane should seal next, given when it last did and a time of the leaders' clocks that lies on the
// grid. It needs no new slot, so seals go on while slots do not.
func (g *grid) sealAfter(now, last, origin time.Time, beat time.Duration) time.Time {
	since := now.Sub(last)
	if since < 0 || since >= 2*beat {
		return now
	}
	// The grid may have moved a little since the last seal, which must not make that one come twice.
	from := last.Add(max(since, beat/2))
	past := from.Add(g.offset).Sub(origin) % beat
	return from.Add(beat - (past+beat)%beat)
}

// origin is a moment of the grid. Far apart, blocks leave an interval apart and wait for nothing, so a lane aims at them: it
// seals ahead of a slot's time by as long as storing takes.
func (b *Batcher) origin(l *lane) time.Time {
	if b.view.Wide {
		return b.view.Header.Time.Std().Add(-l.storing.lead)
	}
	return time.Unix(0, 0)
}

// storingTime learns the time from when a batch is due until it has its certificate.
type storingTime struct {
	samples [storingSamples]time.Duration
	count   int
	lead    time.Duration // the median, and a margin of up to half an interval
}

func (s *storingTime) observe(took, interval time.Duration) {
	s.samples[s.count%storingSamples] = took
	s.count++
	sorted, n := s.samples, min(s.count, storingSamples)
	slices.Sort(sorted[:n])
	s.lead = min(sorted[n-1-n*storingOutliers/storingSamples], sorted[n/2]+interval/2)
}
