package gateway

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// mostLateness is how much later than at their best slots may come before the gateway counts as behind.
	mostLateness = time.Second
	// doubtEvery is how often it then asks the sequencers whether it really is.
	doubtEvery = 400 * time.Millisecond
)

// lateness keeps a gateway that returns from an outage closed until it has caught up. Its batches would expire, or wait
// behind the slots that it missed, while its clients have other gateways to go to.
//
// It compares only differences of times, so a clock that is off does no harm. One that jumps costs a barrier.
type lateness struct {
	late    time.Duration
	slot    wire.Time // of the last slot
	arrived time.Time // likewise
	doubted time.Time
	// firstTrain is the last slot of the train that ended the last long silence.
	firstTrain wire.Slot
}

func (l *lateness) behind() bool { return l.late > mostLateness }

// endsSilence reports whether a slot that is about to be observed comes after a long silence, and is about as old. A log that has stood
// makes its open train final before it goes on. So only the next train shows whether the gateway has missed anything.
func (l *lateness) endsSilence(slot wire.Time, now time.Time) bool {
	return !l.arrived.IsZero() && now.Sub(l.arrived)-slot.Std().Sub(l.slot.Std()) > mostLateness
}

// observe takes each slot, and reports whether to ask for a barrier. Passing that shows that no slot is missing.
func (l *lateness) observe(slot wire.Time, now time.Time) (doubt bool) {
	if !l.arrived.IsZero() {
		passed := now.Sub(l.arrived)
		if slot.Std().Sub(now) > mostLateness { // the log may be losing time on purpose, and then it loses under half
			passed /= 2
		}
		l.late = max(l.late+passed-slot.Std().Sub(l.slot.Std()), 0)
	}
	l.slot, l.arrived = slot, now
	if !l.behind() || now.Sub(l.doubted).Abs() < doubtEvery {
		return false
	}
	l.doubted = now
	return true
}

func (l *lateness) reset() { l.late, l.doubted = 0, time.Time{} }
