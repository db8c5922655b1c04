package consensus

import "time"

// A sequencer settles on one mode as it enters a view and as a slot becomes final, from the distance to the others, the load, and the
// time that executors have to spare.
//
// Those are its own observations, so a leader and its voters may be in different modes. What follows a block is therefore said in
// its proposal, and holds for all of them (wire.Train).
type mode struct {
	name string
	// paced says that batches come once a beat, and keep to a train's first block.
	paced bool
	// hints says that batches are proposed while they are being stored, and ahead that chains run blocks before those are final.
	hints, ahead bool
	// A block with batches comes at least rest after the last one, or restIfAll if every gateway's is there. It waits up to
	// gather for the reports on its parent, and up to gatherLate for a gateway.
	rest, restIfAll, gather, gatherLate eighths
	// Its vote waits up to verdicts for the rest of its train.
	verdicts eighths
}

// eighths is a share of the beat.
type eighths int

func (n eighths) of(beat time.Duration) time.Duration { return beat * time.Duration(n) / 8 }

var (
	// Under a light load batches come when they will, and one vote stands for a whole train.
	light = &mode{name: "light", hints: true, ahead: true, gather: 3, gatherLate: 3}
	// sparing is a light load on machines that are busy with something else.
	sparing = &mode{name: "sparing", gather: 3, gatherLate: 3}
	// In a whole train, every chain runs each block that a bundle waits for. It can wait longer for a gateway, since the vote
	// could not leave before the certificates anyway.
	whole = &mode{name: "whole", paced: true, hints: true, ahead: true, rest: 6, restIfAll: 4, gather: 3, gatherLate: 5, verdicts: 6}
	// A thrifty train is a single block, whose verdicts go with the next beat's batches. Nothing runs twice.
	thrifty = &mode{name: "thrifty", paced: true, rest: 6, restIfAll: 6, gather: 3, gatherLate: 3}
	// Sequencers that are further apart than their slots save every hop that they can, whatever that costs the executors.
	far = &mode{name: "far", paced: true, hints: true, ahead: true, rest: 6, restIfAll: 6, gather: 3, gatherLate: 3}
)

func (p *pacemaker) chooseMode() *mode {
	params, busy := p.cfg.Network.Params, p.crowding.slack < 0
	switch loaded := p.load.Beat(p.interval(), params) >= p.interval(); {
	case p.leaders.reach > params.SlotInterval():
		return far
	case loaded && busy:
		return thrifty
	case loaded:
		return whole
	case busy:
		return sparing
	}
	return light
}

func (p *pacemaker) settleMode() {
	if chosen := p.chooseMode(); chosen != p.mode {
		p.metrics.mode.WithLabelValues(p.mode.name).Set(0)
		p.mode = chosen
		p.metrics.mode.WithLabelValues(p.mode.name).Set(1)
	}
}
