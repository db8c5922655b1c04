package recovery

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// cutsForGoingBack is for the chains that have run past End, and so need its lost batches again unless they have a saved state
// from after those. It offers an end before all lost batches, and one before the last run of them, since executors may be silent
// or wrong. A cut cannot be undone, so a plan takes by itself only the one that their saved states call for.
func (s *Survey) cutsForGoingBack(nodes Nodes, saved *savedStates) (cuts []Cut) {
	if s.End == nil || s.Runs || len(s.chainsPast(s.End)) == 0 {
		return nil
	}
	end := s.End.Last().Slot
	safe, spans := end, append(givenUpBy(Undone(s.Network, end)...), s.lostSince(nodes, 0, s.End)...)
	for _, gap := range s.Gaps() {
		if gap.Lacking {
			safe = min(safe, gap.After)
		}
	}
	if safe = s.beforeReopened(safe); safe == end {
		return nil
	}
	slices.SortFunc(spans, func(a, b wire.LostSpan) int { return cmp.Compare(b.Last, a.Last) })
	likely := end
	for _, span := range spans {
		if span.Last+s.Network.Params.Deadline >= likely {
			likely = min(likely, span.First-1)
		}
	}
	for _, slot := range slices.Compact([]wire.Slot{safe, likely}) {
		if slot == 0 || slot == end {
			continue
		}
		if at := s.endAt(nodes, slot); at != nil {
			cuts = append(cuts, Cut{End: at, Reopens: s.Reopens(at.Last().Slot), undoesWork: true})
		}
	}
	return append(cuts, s.cutForSaved(nodes, saved, s.End)...)
}

// cutForSaved returns the last end to which each chain can come back, unless that is the latest. It is only offered if a silent
// executor may have a later state, if another chain could keep work from well after it, or if it is deep, since a forfeit may lose less.
func (s *Survey) cutForSaved(nodes Nodes, saved *savedStates, latest *End) []Cut {
	const maxSteps = 8 // each may take a further chain back to an earlier state
	end, params, inDoubt := latest, s.Network.Params, false
	var needy []Stuck // at the latest end
	for step := range maxSteps {
		stuck := s.stuckOnTheWayTo(nodes, saved, end)
		switch {
		case len(stuck) == 0 && step == 0:
			return nil
		case len(stuck) == 0:
			last := end.Last()
			undoes := inDoubt || last.Time.Add(params.Lifetime()) < s.End.Last().Time ||
				s.lastKeptWork(nodes, saved, last.Slot, needy) > last.Slot+params.Deadline || saved.dropsAny(end)
			return []Cut{{End: end, Reopens: s.Reopens(last.Slot), undoesWork: undoes}}
		case step == 0:
			needy = stuck
		}
		first := slices.MinFunc(stuck, func(a, b Stuck) int { return cmp.Compare(a.After, b.After) })
		if first.After == 0 {
			return nil
		}
		inDoubt = inDoubt || slices.Contains(saved.at(end, first.Chain), nil)
		if end = s.endAt(nodes, first.After); end == nil {
			return nil
		}
	}
	return nil
}

// lastKeptWork is lastWork for what the chains may keep without a cut. The needy ones come back only as far as their next lost batch,
// but a silent executor may have any state.
func (s *Survey) lastKeptWork(nodes Nodes, saved *savedStates, cut wire.Slot, needy []Stuck) wire.Slot {
	reached := s.reached(nodes, saved, cut)
	for _, c := range needy {
		if !slices.Contains(saved.at(s.End, c.Chain), nil) {
			reached[c.Chain] = min(reached[c.Chain], c.After)
		}
	}
	return s.lastWork(nodes, cut, reached)
}

// stuckOnTheWayTo lists the chains that go back for an end, and need a lost batch after the best state that they then have.
func (s *Survey) stuckOnTheWayTo(nodes Nodes, saved *savedStates, end *End) (stuck []Stuck) {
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
// having its shards.
func (s *Survey) lostAfter(nodes Nodes, gap Gap, end *End) (spans []wire.LostSpan) {
	const maxLists = 32
	n, lacking := s.End.Network, map[wire.LostBatch]wire.MemberSet{}
	group := n.Group(gap.Group)
	for _, node := range s.running(wire.RoleStorage) {
		for from, lists := gap.After+1, 0; lists < maxLists && slices.Contains(group.Nodes, node.ID); lists++ {
			debts, ok := nodes.Ask([]Node{node}, &wire.AskLacked{AskDebts: wire.AskDebts{From: from}})[0].(*wire.Debts)
			if !ok {
				break
			}
			for _, b := range debts.Batches {
				seats := lacking[b]
				seats.Add(node.ID.Index)
				lacking[b] = seats
			}
			if from = max(from, debts.Through+1); debts.Through != 0 && (!debts.More || from > s.End.Last().Slot) {
				break
			}
		}
	}
	for b, seats := range lacking {
		if s.isLost(s.codingOf(gap), seats.Has) && end.Network.GivenUp(b.Slot, gap.Group, b.Root) == 0 {
			spans = append(spans, wire.LostSpan{First: b.Slot, Last: b.Slot})
		}
	}
	return spans
}
