package batching

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// grid has the moments at which busy lanes seal. They are a beat apart, and the same for all gateways, so that a beat's batches
// share a sync of storage and one train. A gateway that is out of step costs a further train.
//
// The grid goes by the leaders' clocks. An offset turns our time of sending into a leader's time of arrival: the difference of
// the clocks, and the way there. There is one for each seat that has led, and the median counts, which liars cannot move.
// Far apart the lead lasts, so only those who have led lately count. A liar can then cost a gateway up to a beat.
type grid struct {
	offsets map[uint8]readings
	offset  time.Duration
}

type reading struct {
	offset time.Duration
	at     time.Time
}

// readings are a seat's newest. One that has waited for a busy loop is too low, and would make just that gateway seal late. So the highest counts.
type readings struct {
	last []time.Duration
	at   time.Time
}

const keptReadings = 3

// setOffset leaves out the readings from before a moment.
func (g *grid) setOffset(seat uint8, r reading, since time.Time, seats int) {
	last := g.offsets[seat].last
	g.offsets[seat] = readings{append(last[max(len(last)+1-keptReadings, 0):], r.offset), r.at}
	all := make([]time.Duration, 0, wire.MaxMembers)
	for seat := range uint8(seats) {
		if r, ok := g.offsets[seat]; ok && !r.at.Before(since) {
			all = append(all, slices.Max(r.last))
		}
	}
	if len(all) > 0 {
		slices.Sort(all)
		g.offset = all[len(all)/2]
	}
}

// sealAfter returns when a lane should seal next, given when it last did.
// It needs no new slot, so seals go on while slots do not.
func (g *grid) sealAfter(now, last time.Time, beat time.Duration) time.Time {
	since := now.Sub(last)
	if since < 0 || since >= 2*beat {
		return now
	}
	// The grid may have moved a little since the last seal, which must not make that one come twice.
	from := last.Add(max(since, beat/2))
	past := from.Add(g.offset).Sub(time.Unix(0, 0)) % beat
	return from.Add(beat - (past+beat)%beat)
}
