package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// askClocksEvery is the time between questions. An answer counts for twice as long.
	askClocksEvery = 250 * time.Millisecond
	// maxBehind keeps a false answer from overflowing a time.
	maxBehind = 10 * 365 * 24 * time.Hour
)

// witnesses tells a slow clock from a log that is ahead. Either way this node reads its floor, which runs slowly so that a
// log loses its lead. But if only this clock is wrong, the others' blocks would then get further and further ahead of it,
// and a quorum that needs its vote would come to a stop.
//
// So while the floor is in use the node asks its peers for their clocks, without their floors. It also asks when a block is
// too early for it, since a log that has stood for long is behind a slow clock too. It raises the floor to a time that the
// rest of a quorum have all read. Those are more than may lie, but their clocks may all be fast, and with this node they
// would be a quorum. So their word counts only up to the ceiling.
//
// A machine that has booted cannot know how long the log has stood. So the node also takes a ceiling that the rest of a
// quorum all have. One of them is correct, and its ceiling owes nothing to its wall clock. But it may be that of a lead
// which the log has just lost, so a node that has seen such a loss goes by its own ceiling alone.
//
// What is lost stays lost, so a peer's silence alone must lose nothing: its clock is taken to go on as it last read. That
// holds only while the log keeps up with this node, or it would keep the ceiling of a lead that the log goes on without.
type witnesses struct {
	clocks   map[uint8]heardClock // each peer's last, while the floor is in use and the log keeps up with it
	askedAt  time.Time
	readings map[uint8]wire.ClockReading // since then
	disagree bool                        // since then, a vote has been held back, or a peer has asked with a far time
}

// heardClock is what a peer's clock read, and when that was heard.
type heardClock struct {
	time wire.Time
	at   time.Time
}

// agreed returns the latest time and the latest ceiling that the rest of a quorum have all reached, if so many have answered.
func (w *witnesses) agreed(committee *wire.Committee) (t, ceiling wire.Time, ok bool) {
	rest := max(committee.Quorum-1, 1)
	if len(w.readings) < rest {
		return 0, 0, false
	}
	var times, ceilings []wire.Time
	for _, r := range w.readings {
		times, ceilings = append(times, r.Time), append(ceilings, r.Ceiling)
	}
	for member, c := range w.clocks {
		if _, answered := w.readings[member]; !answered {
			times = append(times, c.time.Add(w.askedAt.Sub(c.at)))
		}
	}
	slices.Sort(times)
	slices.Sort(ceilings)
	return times[len(times)-rest], ceilings[len(ceilings)-rest], true
}

// behind returns how far back this node must date a block for the rest of a quorum to vote at once.
// A question that is delayed only makes it less. Liars count only where the quorum needs their votes.
func (w *witnesses) behind(committee *wire.Committee) time.Duration {
	var micros []uint64
	for _, r := range w.readings {
		micros = append(micros, min(r.BehindMicros, uint64(maxBehind.Microseconds())))
	}
	slices.Sort(micros)
	if rest := committee.Quorum - 1; rest > 0 && len(micros) >= rest {
		if by := time.Duration(micros[rest-1]) * time.Microsecond; by > ClockMargin {
			return min(by, 2*(by-ClockMargin)) // a floor at its ceiling is about a margin behind, and needs next to nothing
		}
	}
	return 0
}

// forgetBehind follows a jump of this node's clock. The answers to its last question, also those on their way, compare
// the peers' clocks with what it read before.
func (e *Engine) forgetBehind() {
	w := &e.witnesses
	w.disagree = w.disagree || e.pace.behind > 0
	w.readings, e.pace.behind = nil, 0
}

func (e *Engine) askClocks(now time.Time) {
	w, clock := &e.witnesses, &e.pace.clock
	if !clock.onFloor() {
		clear(w.clocks)
	}
	if (clock.onFloor() || w.disagree || e.pace.behind > 0) && e.reached(now, w.askedAt.Add(askClocksEvery)) {
		if e.pace.behind = w.behind(e.committee); e.pace.behind > 0 || w.clocks == nil {
			w.clocks = map[uint8]heardClock{}
		}
		// If they are nearer to this machine's clock than to the floor or ceiling, the log is ahead, and the lead that it has
		// lost stays lost. That is judged once all have had time to answer, so that a liar gains nothing by being first.
		t, _, ok := w.agreed(e.committee)
		theirs, ahead := t.Std().Add(now.Sub(w.askedAt)), latest(clock.reading, clock.ceilingAt(clock.uptime).Std())
		if ok && theirs.Sub(clock.own) < ahead.Sub(theirs) {
			clock.loseLead()
		}
		*w, e.again = witnesses{clocks: w.clocks, askedAt: now, readings: map[uint8]wire.ClockReading{}}, true
		e.cfg.Send(&wire.AskClock{Time: clock.time(now)}, e.committee.Nodes...)
	}
}

func (e *Engine) onAskClock(from wire.NodeID, m *wire.AskClock) {
	if c := &e.pace.clock; !c.own.IsZero() {
		since, reading := e.cfg.Now().Sub(c.at), c.time(e.cfg.Now())
		e.witnesses.disagree = e.witnesses.disagree || m.Time.Std().Sub(reading.Std()).Abs() > maxLead
		e.cfg.Send(&wire.ClockReading{
			Slot: e.Final().Slot, Time: wire.TimeOf(c.own.Add(since)), Ceiling: c.ceilingAt(c.uptime + since),
			BehindMicros: uint64(m.Time - min(m.Time, reading)),
		}, from)
	}
}

func (e *Engine) onClockReading(from wire.NodeID, m *wire.ClockReading) {
	w, clock, slot := &e.witnesses, &e.pace.clock, e.Final().Slot
	// Whichever of the two is far behind may have the ceiling of a lead that the log has lost since.
	if w.readings == nil || max(slot, m.Slot)-min(slot, m.Slot) > periodSlots {
		return
	}
	w.readings[from.Index], w.clocks[from.Index] = *m, heardClock{m.Time, e.cfg.Now()}
	if t, ceiling, ok := w.agreed(e.committee); ok {
		if !clock.lostLead {
			clock.raiseCeiling(ceiling, e.cfg.Clocks().Uptime)
		}
		clock.told, clock.toldAt = t, e.cfg.Now()
	}
}
