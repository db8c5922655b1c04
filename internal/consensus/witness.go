package consensus

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// askClocksEvery lets the floor fall behind the peers' clocks by a third of ClockMargin.
const askClocksEvery = 250 * time.Millisecond

// witnesses tells a slow clock from a log that is ahead. Either way this node reads its floor, which runs slowly so that a
// log loses its lead. But if only this clock is wrong, the others' blocks would then get further and further ahead of it,
// and a quorum that needs its vote would come to a stop.
//
// So while the floor is in use the node asks its peers for their clocks, without their floors. It raises the floor to a
// time that the rest of a quorum have all read. Those are more than may lie, but their clocks may all be fast, and with this
// node they would be a quorum. So their word only keeps a lead that a quorum has given the log, and never adds to it.
type witnesses struct {
	askedAt  time.Time
	readings map[uint8]wire.Time // since then
}

// agreed returns the latest time that the rest of a quorum have all read, if so many have answered.
func (w *witnesses) agreed(committee *wire.Committee) (wire.Time, bool) {
	rest := max(committee.Quorum-1, 1)
	if len(w.readings) < rest {
		return 0, false
	}
	times := slices.Sorted(maps.Values(w.readings))
	return times[len(times)-rest], true
}

func (e *Engine) askClocks(now time.Time) {
	w, clock := &e.witnesses, &e.pace.clock
	if clock.onFloor() && e.reached(now, w.askedAt.Add(askClocksEvery)) {
		// If they are nearer to this machine's clock than to the floor, the log is ahead, and the lead that it has lost stays
		// lost. That is judged once all have had time to answer, so that a liar gains nothing by being first.
		t, ok := w.agreed(e.committee)
		if theirs := t.Std().Add(now.Sub(w.askedAt)); ok && theirs.Sub(clock.own) < clock.reading.Sub(theirs) {
			clock.lowerCeiling(clock.reading)
		}
		w.askedAt, w.readings, e.again = now, map[uint8]wire.Time{}, true
		e.cfg.Send(&wire.AskClock{}, e.committee.Nodes...)
	}
}

func (e *Engine) onAskClock(from wire.NodeID) {
	if c := &e.pace.clock; !c.own.IsZero() {
		e.cfg.Send(&wire.Clock{Time: wire.TimeOf(c.own.Add(e.cfg.Now().Sub(c.at)))}, from)
	}
}

func (e *Engine) onClock(from wire.NodeID, m *wire.Clock) {
	w := &e.witnesses
	if w.readings == nil || !e.pace.clock.onFloor() {
		return
	}
	w.readings[from.Index] = m.Time
	if t, ok := w.agreed(e.committee); ok {
		e.pace.clock.raiseFloor(t, e.cfg.Now())
	}
}
