package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/wire"
)

// Much of every node's work is paid once a slot, whatever the slot holds. So slots come only as often as is useful.
const (
	// A report can be in the slot after its own only if the interval covers two rounds of votes and a chain's run,
	// which is about votesPerInterval rounds. Once machines are so busy that it does not, a longer interval costs a
	// bundle little, and relieves them.
	votesPerInterval = 3
	// The interval moves by the least one in so many views, so that gateways can follow it.
	stepsPerInterval = 32
)

// adaptInterval follows the median time that votes take beyond the network's own delay.
func (e *Engine) adaptInterval() {
	least := e.cfg.Network.Params.SlotInterval()
	step := least / stepsPerInterval
	if e.Wide() || votesPerInterval*(e.leaders.voting-e.leaders.reach) < e.needed {
		step = -step
	}
	// The room below the least interval keeps a few slow views from showing.
	e.needed = min(max(e.needed+step, least*3/4), wire.MaxStretch*least)
	e.metrics.interval.Set(e.interval().Seconds())
}

// interval is the time between slots under load.
func (e *Engine) interval() time.Duration { return max(e.needed, e.cfg.Network.Params.SlotInterval()) }

// Hurry keeps the full pace for as long as a deadline may run, which the log alone does not show.
func (e *Engine) Hurry() { e.hurriedUntil = e.Final().Slot + e.cfg.Network.Params.Deadline }

// pace works out when the view's block is due, and proposes it if that falls to this node.
func (e *Engine) pace(view wire.View, r *round, parent *candidate, now time.Time) {
	pause, lead := e.interval(), e.lead.at(now)
	at := parent.state.Time.Add(pause)
	// A block that is a little late keeps the time at which it was due, so that delays do not add up.
	// Far apart, each move of the lead makes a block late. It then keeps the phase, by which gateways seal.
	if late := now.Sub(at.Std()) - lead; e.Wide() && late > 0 {
		at = at.Add(late.Truncate(pause))
	} else if late > pause/2 {
		at = at.Add(late)
	}
	switch {
	case e.urgent(parent.state, at):
		if e.urgentSince.IsZero() {
			e.urgentSince = now
		}
	case r.leader == e.cfg.Self.Index && parent.state.Slot < e.hurriedUntil:
		// Voters do not count on this, so a node that hurries only some of us gets no leader blamed.
	default:
		e.urgentSince, pause = time.Time{}, max(wire.IdleInterval, pause)
	}
	// Counting from when the parent was seen makes the pace independent of how far the clocks disagree.
	r.due, r.pause = latest(parent.seen.Add(pause), e.entered, e.urgentSince), pause
	if r.leader != e.cfg.Self.Index || !e.votesIn(view) || r.proposal != nil || r.polls[wire.Notarize].own != nil {
		return
	}
	if due := earliest(parent.state.Time.Add(pause+lead).Std(), r.due); e.reached(now, due) &&
		e.graceOver(parent, due, now) {
		e.propose(view, r, parent, at)
	}
}

// tellClock lets gateways find the phase of slots, whatever their own clocks say.
func (e *Engine) tellClock(block *wire.Block) {
	var told wire.MemberSet
	var gateways []wire.NodeID
	for i := range block.Body.Batches {
		if gateway := block.Body.Batches[i].Header.Lane.Gateway; told.Add(gateway) {
			gateways = append(gateways, wire.NodeID{Role: wire.RoleGateway, Index: gateway})
		}
	}
	if len(gateways) > 0 {
		now := e.cfg.Now()
		e.cfg.Send(&wire.Clock{Time: max(block.Header.Time, wire.TimeOf(now.Add(-e.lead.at(now))))}, gateways...)
	}
}

func earliest(moments ...time.Time) time.Time { return slices.MinFunc(moments, time.Time.Compare) }
func latest(moments ...time.Time) time.Time   { return slices.MaxFunc(moments, time.Time.Compare) }

func (e *Engine) urgent(parent *ledger.State, at wire.Time) bool {
	return handedOver(parent, e.view) || parent.Busy(e.cfg.Network) || slices.Max(e.nonces) != 0 ||
		e.pool.HasWork(parent, at)
}
