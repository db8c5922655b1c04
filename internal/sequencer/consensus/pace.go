package consensus

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// This file says when a block is due, and how it is dated. Events call for most blocks (trains.go). The others come a
// pause after their parent: reports and deadlines need slots too, and so does an idle log, for its time.

// dateAfter returns the time of a block that follows its parent by a pause.
func (p *pacemaker) dateAfter(parent *candidate, pause time.Duration, now time.Time) wire.Time {
	at := parent.state.Time.Add(pause)
	// A block that is a little late keeps the time at which it was due, so that delays do not add up.
	if late := now.Sub(p.clock.moment(at)) - p.datesBack(now); late > pause/2 {
		return at.Add(late)
	}
	return at
}

// schedule works out when a view's block is due, and returns its time and whether this node, if it leads, should propose
// it now. owed says that the engine needs a block, whatever the pool holds.
func (p *pacemaker) schedule(r *round, parent *candidate, owed, leads bool, now time.Time) (at wire.Time, proposes bool) {
	gap := p.trains.bundles.Gap(parent.state, p.leaders.reach)
	r.verdicts = false
	if c := p.called(r, parent, leads, now); !c.by.IsZero() {
		at = max(p.clock.time(now.Add(-p.datesBack(now))), parent.state.Time.Add(gap))
		// A batch may have to wait for its quota, or for an earlier one of its lane.
		if parent.train.More || p.pool.HasWork(parent.state, at) {
			p.urgentSince = cmp.Or(p.urgentSince, now)
			allowed := earliest(p.clock.moment(parent.state.Time.Add(gap)).Add(p.datesBack(now)-mostAhead), parent.seen.Add(p.span(gap)))
			r.due, r.pause = latest(c.by, allowed, parent.seen, p.entered), gap
			p.trains.waiting, r.verdicts = p.trains.waiting || leads, c.verdicts
			return at, leads && p.reached(now, c.by) && p.reached(now, allowed)
		}
	}
	return p.scheduleByPause(r, parent, gap, owed, leads, now)
}

func (p *pacemaker) scheduleByPause(r *round, parent *candidate, gap time.Duration, owed, leads bool, now time.Time) (wire.Time, bool) {
	pause := max(p.interval(), gap)
	if parent.block != nil && len(parent.block.Body.Batches) > 0 { // the next beat's batches would just miss this block
		pause = max(pause, p.interval()+p.gatherTime())
	}
	at := p.dateAfter(parent, pause, now)
	busy := parent.state.Busy(p.cfg.Network)
	switch {
	case owed || busy || p.pool.HasWork(parent.state, at):
		p.urgentSince = cmp.Or(p.urgentSince, now)
	case leads && parent.state.Slot < p.hurriedUntil:
		// Voters do not count on this, so a node that hurries only some of us gets no leader blamed.
	default:
		p.urgentSince, pause = time.Time{}, max(wire.IdleInterval, pause)
	}
	// Counting from when the parent was seen makes the pace independent of how far the clocks disagree.
	r.due, r.pause = latest(parent.seen.Add(p.span(pause)), p.entered, p.urgentSince), pause
	// Voters do not count on a rush either. Its blocks are empty, so it goes by the load alone, however crowded the machines are.
	// While a chain owes a report, slots keep the interval that its deadlines are made for.
	if leads && parent.state.Slot < p.rushedUntil && p.mode != far && p.load.Light() {
		params := p.cfg.Network.Params
		if r.pause = max(params.SlotInterval(), gap); !busy {
			r.pause = max(p.load.Beat(params.SlotInterval(), params), gap)
		}
		at = p.dateAfter(parent, r.pause, now)
	}
	return at, leads && p.reached(now, earliest(p.clock.moment(parent.state.Time).Add(r.pause+p.datesBack(now)), r.due))
}

// tellClock lets gateways seal together, whatever their own clocks say. It tells those of the last blocks too: a gateway that
// is out of step may always meet the same few leaders, whose readings cannot move its median.
func (p *pacemaker) tellClock(block *wire.Block) {
	if len(block.Body.Batches) == 0 {
		return
	}
	var told wire.MemberSet
	var gateways []wire.NodeID
	for i := range p.trains.supply {
		for gateway := range p.trains.supply[i].All() {
			if told.Add(gateway) {
				gateways = append(gateways, wire.NodeID{Role: wire.RoleGateway, Index: gateway})
			}
		}
	}
	now := p.cfg.Now()
	p.cfg.Send(&wire.Clock{Time: p.clock.time(now.Add(-p.datesBack(now)))}, gateways...)
}

func earliest(moments ...time.Time) time.Time { return slices.MinFunc(moments, time.Time.Compare) }
func latest(moments ...time.Time) time.Time   { return slices.MaxFunc(moments, time.Time.Compare) }
