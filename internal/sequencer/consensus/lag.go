package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Slow hosts and large blocks can keep trains further apart than the beat. Followers that counted on the beat would then take every
// gap for a fault, change their sources and ask again, which slows the trains further. So they are told how far trains lag.

// lag follows the time between the last wishTrains or so, by the log's own times.
type lag struct {
	last wire.Time // of the last slot with batches
	mean time.Duration
	told time.Duration
}

// observe takes each slot.
func (l *lag) observe(b *wire.Block, beat time.Duration, loaded bool, params wire.Params) {
	if len(b.Body.Batches) == 0 {
		if !loaded {
			*l = lag{}
		}
		return
	}
	var late time.Duration
	if loaded && l.last != 0 { // one pause is no lag, so it counts for little
		late = min(b.Header.Time.Std().Sub(l.last.Std()), wire.MaxStretch*params.SlotInterval()) - beat
	}
	l.last, l.mean = b.Header.Time, l.mean+(late-l.mean)/wishTrains
	// Each change costs a message to every follower.
	if step := lagStep(params); l.mean >= l.told+step || l.mean < l.told-step/2 {
		l.told = max(l.mean.Truncate(step), 0)
	}
}

func lagStep(params wire.Params) time.Duration { return params.SlotInterval() / 2 }

// tell returns the beat and the lag that followers are told. Batches that are sealed faster than blocks leave are ordered no
// sooner, and each costs a message for every chain. So most of the lag goes into their beat. One step does not: trains that
// could leave sooner then do, and the lag shrinks.
func (l *lag) tell(beat time.Duration, params wire.Params) (longer, rest time.Duration) {
	rest = min(l.told, lagStep(params))
	return beat + l.told - rest, rest
}
