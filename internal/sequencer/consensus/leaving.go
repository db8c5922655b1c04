package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A sequencer that is told to stop says so, and works on for a moment. Blocks pass over it from then on, its followers move, and it
// still leads a view that it has already been given. So its stop costs no timeout. A liar gains nothing that silence would not give it.

// Leave returns how long the node should go on. That is what the others would wait for two leaders.
func (e *Engine) Leave() time.Duration {
	if !e.CaughtUp() {
		return 0
	}
	e.pace.leaders.members[e.cfg.Self.Index].leaving = e.cfg.Now()
	e.cfg.Send(&wire.Leaving{}, e.committee.Nodes...)
	return min(2*e.pace.leaders.leastTimeout(), longAway)
}

// leaves holds until the member has started again, or else its silence must show.
func (m *standing) leaves(now time.Time) bool {
	return m.leaving.After(m.joining) && now.Sub(m.leaving).Abs() < 2*longAway
}

// handsOver reports whether a leader that is leaving is still there.
func (p *pacemaker) handsOver(leader uint8, now time.Time) bool {
	return p.leaders.members[leader].leaves(now) && !p.leaders.silent(leader, p.view, now)
}
