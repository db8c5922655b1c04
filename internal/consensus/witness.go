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
// time that the rest of a quorum have all read. Those are more than may lie.
type witnesses struct {
	askedAt  time.Time
	readings map[uint8]wire.Time // since then
}

func (e *Engine) askClocks(now time.Time) {
	w := &e.witnesses
	if e.pace.clock.onFloor() && e.reached(now, w.askedAt.Add(askClocksEvery)) {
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
	w, rest := &e.witnesses, e.committee.Quorum-1
	if w.readings == nil || !e.pace.clock.onFloor() {
		return
	}
	if w.readings[from.Index] = m.Time; len(w.readings) >= rest {
		times := slices.Sorted(maps.Values(w.readings))
		e.pace.clock.raiseFloor(times[len(times)-rest], e.cfg.Now())
	}
}
