package consensus

import (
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
//
// A slow clock that the quorum has always needed is never behind the log, which waits for it. So the node also asks when a
// block is too early for it. That is no sign that its own clock is wrong, and so it takes more: the rest of a quorum must
// answer, and no peer may side with it.
type witnesses struct {
	askedAt  time.Time
	readings map[uint8]reading // since then
	doubts   bool              // a block has been too early since then
}

// reading is a peer's clock, and when it came by Env.Now.
type reading struct {
	time wire.Time
	at   time.Time
}

// read returns what the peers' clocks show by now at the least, in ascending order.
func (w *witnesses) read(now time.Time) (times []wire.Time) {
	for _, r := range w.readings {
		times = append(times, r.time.Add(min(now.Sub(r.at), askClocksEvery)))
	}
	slices.Sort(times)
	return times
}

func (e *Engine) askClocks(now time.Time) {
	w, clock := &e.witnesses, &e.pace.clock
	asks := clock.onFloor() || w.doubts || w.readings != nil
	if !asks || !e.reached(now, w.askedAt.Add(askClocksEvery)) {
		return
	}
	if times := w.read(now); len(times) >= max(e.committee.Quorum-1, 1) && times[0] > clock.time(now.Add(ClockMargin)) {
		clock.raiseFloor(times[0], now)
		w.doubts = true
	}
	if w.readings, e.again = nil, true; clock.onFloor() || w.doubts {
		w.askedAt, w.readings, w.doubts = now, map[uint8]reading{}, false
		e.cfg.Send(&wire.AskClock{}, e.committee.Nodes...)
	}
}

func (e *Engine) onAskClock(from wire.NodeID) {
	if c := &e.pace.clock; !c.own.IsZero() {
		e.cfg.Send(&wire.Clock{Time: wire.TimeOf(c.own.Add(e.cfg.Now().Sub(c.at)))}, from)
	}
}

func (e *Engine) onClock(from wire.NodeID, m *wire.Clock) {
	w, rest, now := &e.witnesses, e.committee.Quorum-1, e.cfg.Now()
	if w.readings == nil {
		return
	}
	if w.readings[from.Index] = (reading{m.Time, now}); len(w.readings) >= rest && e.pace.clock.onFloor() {
		times := w.read(now)
		e.pace.clock.raiseFloor(times[len(times)-rest], now)
	}
}
