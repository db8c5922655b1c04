package recovery

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// endsForGoingBack is for the chains that have run past End, and so need its lost batches again unless they have a saved state
// from after those. It returns the end that their saved states call for, and the one before all lost batches, since executors may be
// silent or wrong. Either may be nil.
func (s *Survey) endsForGoingBack(nodes Nodes, saved *savedStates) []*End {
	if s.Runs || len(s.chainsPast(s.End)) == 0 {
		return nil
	}
	safe := s.End.Last().Slot
	for _, gap := range s.Gaps() {
		if gap.Lacking {
			safe = min(safe, gap.After)
		}
	}
	if safe = s.beforeReopened(safe); safe == s.End.Last().Slot {
		return nil
	}
	return []*End{s.endAt(nodes, safe), s.endForSaved(nodes, saved, s.End)}
}

// endForSaved returns the last end, up to this one, to which each chain that has run further can come back, or nil.
func (s *Survey) endForSaved(nodes Nodes, saved *savedStates, end *End) *End {
	const maxSteps = 8 // each may take a further chain back to an earlier state
	for step := 0; step < maxSteps && end != nil; step++ {
		stuck := s.stuckOnTheWayTo(nodes, saved, end)
		if len(stuck) == 0 {
			return end
		}
		end = s.endAt(nodes, slices.MinFunc(stuck, func(a, b Stuck) int { return cmp.Compare(a.After, b.After) }).After)
	}
	return nil
}

// stuckOnTheWayTo lists the chains that go back for an end, and need a lost batch after the best state that they then have.
func (s *Survey) stuckOnTheWayTo(nodes Nodes, saved *savedStates, end *End) (stuck []Stuck) {
	if !s.mayHaveLostBy(end) {
		return nil
	}
	var suspects []Stuck
	since := end.Last().Slot
	for _, chain := range s.chainsPast(end) {
		if from := saved.nthBest(end, chain, 1); s.hasBatchIn(nodes, chain, s.mayBeLost(), from, end) {
			suspects, since = append(suspects, Stuck{chain, from}), min(since, from)
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	lost := slotsOf(s.lostSince(nodes, since, end))
	for _, c := range suspects {
		if s.hasBatchIn(nodes, c.Chain, lost, c.After, end) {
			next := lost[slices.IndexFunc(lost, func(span wire.LostSpan) bool { return span.Last > c.After })]
			stuck = append(stuck, Stuck{c.Chain, max(c.After, next.First-1)})
		}
	}
	return stuck
}

// chainsPast lists those of an end with an executor that has run further.
func (s *Survey) chainsPast(end *End) (chains []wire.ChainID) {
	for _, v := range s.Survivors {
		if v.ID.Role == wire.RoleExecutor && v.Slot > end.Last().Slot && end.Network.HasChain(v.ID.Chain) {
			chains = append(chains, v.ID.Chain)
		}
	}
	slices.Sort(chains)
	return slices.Compact(chains)
}

// mayBeLost lists the slots that may have a lost batch.
func (s *Survey) mayBeLost() []wire.LostSpan {
	spans := givenUpBy(s.Network.Amendments()...)
	for _, gap := range s.Gaps() {
		if gap.Lacking {
			spans = append(spans, wire.LostSpan{First: gap.After + 1, Last: s.FinalSlot()})
		}
	}
	return slotsOf(spans)
}

// mayHaveLostBy reports whether an end may keep a lost batch.
func (s *Survey) mayHaveLostBy(end *End) bool {
	lost := s.mayBeLost()
	return len(lost) > 0 && lost[0].First <= end.Last().Slot
}

// slotsOf sorts spans, and joins those that touch, whatever their groups.
func slotsOf(spans []wire.LostSpan) (joined []wire.LostSpan) {
	slices.SortFunc(spans, func(a, b wire.LostSpan) int { return cmp.Compare(a.First, b.First) })
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.First <= joined[last].Last+1 {
			joined[last].Last = max(joined[last].Last, span.Last)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// hasBatchIn reports whether a chain has a batch in one of the slots that slotsOf has listed, after a slot and up to an end's last final one.
func (s *Survey) hasBatchIn(nodes Nodes, chain wire.ChainID, slots []wire.LostSpan, after wire.Slot, end *End) bool {
	upTo := end.Final.Header.Slot
	for _, span := range slices.Backward(slots) {
		first := max(span.First, after+1)
		if upTo = min(upTo, span.Last); upTo < first {
			continue
		}
		if upTo = s.lastBatch(nodes, chain, max(after, slots[0].First-1), upTo); upTo >= first {
			return true
		}
	}
	return false
}

// lostSince lists the slots of the first batches after a slot that storage cannot rebuild, and that an end has not given up. A give-up
// that the end undoes proves nothing, since its batches may have come back.
func (s *Survey) lostSince(nodes Nodes, slot wire.Slot, end *End) (spans []wire.LostSpan) {
	last, gaps := end.Last().Slot, s.Gaps()
	for group := range end.Network.GroupCount() {
		after := s.beforeReopened(last)
		if at := slices.IndexFunc(gaps, func(g Gap) bool { return g.Group == group && g.Lacking }); at >= 0 {
			after = min(after, gaps[at].After)
		}
		if after < last {
			spans = append(spans, s.lostAfter(nodes, Gap{Group: group, After: max(after, slot)}, end)...)
		}
	}
	return spans
}

// lostAfter lists the slots of the first batches in a gap that its group cannot rebuild. A node that does not answer counts as
// having its shards and stripes.
func (s *Survey) lostAfter(nodes Nodes, gap Gap, end *End) (spans []wire.LostSpan) {
	told := s.askDebts(nodes, gap, s.End.Last().Slot)
	for b, seats := range told.seats {
		if s.isLost(s.codingOf(gap), seats.Has) && !s.awaitsStripes(told, b.Slot, seats.Has) && end.Network.GivenUp(b.Slot, gap.Group, b.Root) == 0 {
			spans = append(spans, wire.LostSpan{First: b.Slot, Last: b.Slot})
		}
	}
	return spans
}
