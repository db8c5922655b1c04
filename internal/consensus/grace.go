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
	slot    wire.Slot // the last
	finalAt time.Time
	ordered [wire.MaxMembers]uint8 // by gateway: a bit for each of the last slots
}

func (g *grace) slotted(block *wire.Block, now time.Time) {
	for gateway := range g.ordered {
		g.ordered[gateway] <<= 1
	}
	for i := range block.Body.Batches {
		g.ordered[block.Body.Batches[i].Header.Lane.Gateway] |= 1
	}
	g.slot, g.finalAt = block.Header.Slot, now
}

// graceOver reports whether a block that was due at a moment has nothing more to wait for. Far apart, too much is
// always on its way.
func (p *pacemaker) graceOver(r *round, parent *candidate, due, now time.Time) bool {
	sixteenth := min(r.pause, p.interval(), mostGraced) / 16
	if parent.state.View+1 < p.view {
		due = latest(due, p.entered) // a leader that a timeout made is still checking the certificates
	}
	end := due.Add(graceShare * sixteenth)
	switch {
	case p.wide() || parent.block == nil:
		return true
	case p.pool.AwaitsShare(parent.state):
		// However short the beat is, a bundle's reports should share a block.
		end = latest(end, r.workSince.Add(min(p.interval(), mostGraced)/16))
	case p.awaitsBatch(parent):
	case len(parent.block.Body.Batches)+len(parent.block.Body.Reports) == 0:
		return true
	case parent.state.Slot == p.grace.slot:
		end = earliest(end, p.grace.finalAt.Add(reportShare*sixteenth))
	}
	return p.reached(now, end)
}

func (p *pacemaker) awaitsBatch(parent *candidate) bool {
	for gateway, slots := range p.grace.ordered {
		if bits.OnesCount8(slots) >= steadyOf && !p.pool.HasBatch(parent.state, uint8(gateway)) {
			return true
		}
	}
	return false
}
