package consensus

import (
	"math/bits"
	"time"

	"harborline.example/harborline/internal/wire"
)

// Whatever misses a block by a moment waits a whole interval, and a bundle has three chances to. So a leader gives
// what is evidently on its way a little grace. The block keeps its time, and the next one is due as before.
const (
	// Both are sixteenths of the interval. The grace stays under the half by which a block may be late.
	graceShare = 6
	// reportShare is how long after a slot is final its reports take to reach the next leader.
	reportShare = 7
	// mostGraced keeps the grace under the third of minTimeout from which voters count a leader as late.
	mostGraced = 32 * time.Millisecond
	// A gateway is expected while it has had a batch in steadyOf of the last eight slots. So one that was late once is
	// not made late again.
	steadyOf = 7
)

type grace struct {
	finalAt time.Time              // of the last slot
	ordered [wire.MaxMembers]uint8 // by gateway: a bit for each of the last slots
}

func (g *grace) slotted(body *wire.Body, now time.Time) {
	for gateway := range g.ordered {
		g.ordered[gateway] <<= 1
	}
	for i := range body.Batches {
		g.ordered[body.Batches[i].Header.Lane.Gateway] |= 1
	}
	g.finalAt = now
}

// graceOver reports whether a block that was due at a moment has nothing more to wait for. Far apart, too much is
// always on its way.
func (e *Engine) graceOver(parent *candidate, due, now time.Time) bool {
	sixteenth := min(e.interval(), mostGraced) / 16
	if parent.state.View+1 < e.view {
		due = latest(due, e.entered) // a leader that a timeout made is still checking the certificates
	}
	end := due.Add(graceShare * sixteenth)
	switch {
	case e.Wide() || parent.block == nil:
		return true
	case e.awaitsBatch(parent) || e.pool.AwaitsShare(parent.state):
	case len(parent.block.Body.Batches)+len(parent.block.Body.Reports) == 0:
		return true
	case parent == e.final:
		end = earliest(end, e.grace.finalAt.Add(reportShare*sixteenth))
	}
	return e.reached(now, end)
}

func (e *Engine) awaitsBatch(parent *candidate) bool {
	for gateway, slots := range e.grace.ordered {
		if bits.OnesCount8(slots) >= steadyOf && !e.pool.HasBatch(parent.state, uint8(gateway)) {
			return true
		}
	}
	return false
}
