package recovery

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// Cut is an end of the log that a plan may have.
type Cut struct {
	*End
	Cost
	// Reopens says that it keeps given-up batches, and loses the change that gave them up. A chain may need those to come back to it.
	Reopens bool
}

// findCuts returns the ends that lost batches call for, the earliest first, and then End. Without an earlier one it returns none.
func (s *Survey) findCuts(nodes Nodes, saved *savedStates) (cuts []Cut) {
	if s.End == nil {
		return nil
	}
	c := &costs{Survey: s, nodes: nodes, saved: saved, stuck: s.stuckForGood(nodes, saved)}
	ends := slices.DeleteFunc(append(c.endsForStuck(), s.endsForGoingBack(nodes, saved)...), s.isNoCut)
	if len(ends) == 0 {
		return nil
	}
	bySlot := func(a, b *End) int { return cmp.Compare(a.Last().Slot, b.Last().Slot) }
	c.findWork(slices.MinFunc(ends, bySlot).Last().Slot)
	ends = append(slices.DeleteFunc(append(ends, c.endAfterAllWork()), s.isNoCut), s.End)
	slices.SortStableFunc(ends, bySlot)
	for _, end := range slices.CompactFunc(ends, func(a, b *End) bool { return bySlot(a, b) == 0 }) {
		cuts = append(cuts, Cut{end, c.of(end), s.Reopens(end.Last().Slot)})
	}
	return cuts
}

func (s *Survey) isNoCut(end *End) bool { return end == nil || end.Last().Slot >= s.End.Last().Slot }

// stuckForGood lists the chains that wait for a lost batch, each with the last slot that it will come to, the earliest first.
func (s *Survey) stuckForGood(nodes Nodes, saved *savedStates) []Stuck {
	stuck, gaps := s.Stuck(), s.Gaps()
	for i, c := range stuck {
		if !s.hasGivenUp(c.After + 1) { // it will come as far as storage is complete
			stuck[i].After = max(c.After, slices.MinFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.After, b.After) }).After)
		}
	}
	stuck = append(stuck, s.stuckInTail(nodes, saved)...)
	slices.SortStableFunc(stuck, func(a, b Stuck) int { return cmp.Compare(a.After, b.After) })
	return stuck
}

// endsForStuck returns the end that every stuck chain can reach. It adds the one before the losses that this reopens, and the one
// to which the chains that have run further can come back. Any may be nil.
func (c *costs) endsForStuck() []*End {
	first := c.endOfStuck(1)
	if first == nil {
		return nil
	}
	ends := []*End{first, c.endForSaved(c.nodes, c.saved, first)}
	if slot := first.Last().Slot; c.Reopens(slot) {
		ends = append(ends, c.endAt(c.nodes, c.beforeReopened(slot)))
	}
	return ends
}

// endAfterAllWork returns the first end at which a chain is stuck and which undoes nothing, or nil.
func (c *costs) endAfterAllWork() *End {
	return c.endOfStuck(slices.Max(slices.AppendSeq([]wire.Slot{1}, maps.Values(c.worked))))
}

// endOfStuck returns the first end from a slot on at which a chain is stuck, or nil.
func (c *costs) endOfStuck(from wire.Slot) *End {
	if at := slices.IndexFunc(c.stuck, func(s Stuck) bool { return s.After >= from }); at >= 0 {
		return c.endAt(c.nodes, c.stuck[at].After)
	}
	return nil
}

// endAt returns the last end up to a slot that a running sequencer proves, or nil.
func (s *Survey) endAt(nodes Nodes, slot wire.Slot) *End {
	return s.best(slices.DeleteFunc(askLogStates(nodes, s.running(wire.RoleSequencer), slot), func(v Survivor) bool {
		return v.Tip == nil || v.Tip.Last().Slot > slot
	}))
}
