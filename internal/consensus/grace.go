package consensus

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

// Whatever misses a block by a moment waits a whole interval, and a bundle has three chances to. So a leader gives
// what is evidently on its way a little grace. The block keeps its time, and the next one is due as before.
const (
	// The shares are sixteenths of the interval. The grace stays under the half by which a block may be late.
	graceShare = 6
	// reportShare is how long after a slot is final its reports take to reach the next leader.
	reportShare = 7
	// recallShare is how long they take once a leader that steps in has called for them.
	recallShare = 4
	// mostGraced keeps the grace under the third of minTimeout from which voters count a leader as late.
	mostGraced = 32 * time.Millisecond
	// A gateway is expected while the last steadySlots have had steadyBatches of it. One that missed a slot has two in the
	// next, so it is not made late again.
	steadySlots, steadyBatches = 8, 7
)

type grace struct {
	slot     wire.Slot // the last
	finalAt  time.Time
	calledAt time.Time // for the reports that a lost leader had
	gateways []supply  // by index
	running  bool      // this node's block is due, and waits
}

// supply is how a gateway's batches have lately come.
type supply struct {
	ordered [steadySlots]uint8 // in each of the last slots, up to two
	offered time.Time          // its last certificate
}

func (g *grace) of(gateway uint8) *supply {
	if missing := int(gateway) + 1 - len(g.gateways); missing > 0 {
		g.gateways = append(g.gateways, make([]supply, missing)...)
	}
	return &g.gateways[gateway]
}

func (g *grace) slotted(block *wire.Block, now time.Time) {
	g.slot, g.finalAt = block.Header.Slot, now
	for i := range g.gateways {
		g.gateways[i].ordered[g.slot%steadySlots] = 0
	}
	for i := range block.Body.Batches {
		count := &g.of(block.Body.Batches[i].Header.Lane.Gateway).ordered[g.slot%steadySlots]
		*count = min(*count+1, 2)
	}
}

func (s *supply) steady() bool {
	var batches uint8
	for _, count := range s.ordered {
		batches += count
	}
	return batches >= steadyBatches
}

// Offered says that a gateway has sent a certificate.
func (e *Engine) Offered(gateway uint8) { e.pace.grace.of(gateway).offered = e.cfg.Now() }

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
	case p.awaitsBatch(parent, due.Add(-r.pause/2)):
	case len(parent.block.Body.Batches)+len(parent.block.Body.Reports) == 0:
		return true
	case parent.state.Slot == p.grace.slot:
		end = earliest(end, latest(p.grace.finalAt.Add(reportShare*sixteenth), p.grace.calledAt.Add(recallShare*sixteenth)))
	}
	p.grace.running = !p.reached(now, end)
	return !p.grace.running
}

// InGrace reports whether this node's block is due, and waits for a batch or a report.
func (e *Engine) InGrace() bool { return e.pace.grace.running }

// awaitsBatch reports whether a steady gateway has yet to offer the batch that it has sealed for this block. What it offered before a
// moment was meant for an earlier one.
func (p *pacemaker) awaitsBatch(parent *candidate, since time.Time) bool {
	for gateway := range p.grace.gateways {
		if s := &p.grace.gateways[gateway]; s.steady() && (s.offered.Before(since) || !p.pool.HasBatch(parent.state, uint8(gateway))) {
			return true
		}
	}
	return false
}
