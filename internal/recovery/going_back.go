package recovery

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// cutsForGoingBack is for the chains that have run past End, and so need its lost batches again unless they have a saved state
// from after those. A cut cannot be undone, so it is only offered, unless the batches that lead up to End were given up: executors
// have run on long after those, and keep only their last states. Even then a deep one is only offered, since a forfeit may lose less.
func (s *Survey) cutsForGoingBack(nodes Nodes) (cuts []Cut) {
	if s.End == nil || s.Runs {
		return nil
	}
	end, params := s.End.Last(), s.Network.Params
	if !slices.ContainsFunc(s.Survivors, func(v Survivor) bool { return v.ID.Role == wire.RoleExecutor && v.Slot > end.Slot }) {
		return nil
	}
	givenUp := givenUpBy(Undone(s.Network, end.Slot)...)
	safe, spans := end.Slot, slices.Clone(givenUp)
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
	inDoubt := !slices.ContainsFunc(givenUp, func(span wire.LostSpan) bool { return needed < span.First && span.First <= end.Slot })
	for _, slot := range slices.Compact([]wire.Slot{s.beforeReopened(safe), needed}) {
		if slot == 0 || slot == end.Slot {
			continue
		}
		if at := s.endAt(nodes, slot); at != nil {
			deep := at.Last().Time.Add(params.Lifetime()) < end.Time
			cuts = append(cuts, Cut{End: at, Reopens: s.Reopens(at.Last().Slot), undoesWork: inDoubt || slot < needed || deep})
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
