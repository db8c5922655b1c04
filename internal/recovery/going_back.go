package recovery

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// cutsForGoingBack is for the chains that have run past End, and so will need its lost batches again. None can be expected to
// have a state from after those that lead up to End. Earlier ones may be far older than their states, so that cut is only offered.
// So is a deep one, since a forfeit may lose less.
func (s *Survey) cutsForGoingBack(nodes Nodes) (cuts []Cut) {
	if s.End == nil || s.Runs {
		return nil
	}
	end, params := s.End.Last(), s.Network.Params
	if !slices.ContainsFunc(s.Survivors, func(v Survivor) bool { return v.ID.Role == wire.RoleExecutor && v.Slot > end.Slot }) {
		return nil
	}
	safe, spans := end.Slot, givenUpBy(Undone(s.Network, end.Slot)...)
	for _, gap := range s.Gaps() {
		if gap.Lacking {
			safe, spans = min(safe, gap.After), append(spans, s.lostAfter(nodes, gap)...)
		}
	}
	slices.SortFunc(spans, func(a, b wire.LostSpan) int { return cmp.Compare(b.Last, a.Last) })
	needed := end.Slot
	for _, span := range spans {
		if span.Last+params.Deadline >= needed {
			needed = min(needed, span.First-1)
		}
	}
	for _, slot := range slices.Compact([]wire.Slot{s.beforeReopened(safe), needed}) {
		if slot == 0 || slot == end.Slot {
			continue
		}
		if at := s.endAt(nodes, slot); at != nil {
			deep := at.Last().Time.Add(params.Lifetime()) < end.Time
			cuts = append(cuts, Cut{End: at, Reopens: s.Reopens(at.Last().Slot), undoesWork: slot < needed || deep})
		}
	}
	return cuts
}

// lostAfter lists the slots of the first batches in a gap that its group cannot rebuild. A node that does not answer counts as
// having its shards.
func (s *Survey) lostAfter(nodes Nodes, gap Gap) (spans []wire.LostSpan) {
	const maxLists = 32
	n, lacking := s.End.Network, map[wire.LostBatch]wire.MemberSet{}
	group := n.Group(gap.Group)
	for _, node := range s.running(wire.RoleStorage) {
		for from, lists := gap.After+1, 0; lists < maxLists && slices.Contains(group.Nodes, node.ID); lists++ {
			debts, ok := nodes.Ask([]Node{node}, &wire.AskDebts{From: from})[0].(*wire.Debts)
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
		if group.Size()-seats.Count() <= group.Faults() {
			spans = append(spans, wire.LostSpan{First: b.Slot, Last: b.Slot})
		}
	}
	return spans
}
