package recovery

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// An end of the log reopens the given-up batches that it keeps, if it loses the change that gave them up.

// Reopens reports whether an end at this slot does.
func (s *Survey) Reopens(slot wire.Slot) bool { return s.beforeReopened(slot) < slot }

// beforeReopened returns the last slot up to a cut that reopens nothing.
func (s *Survey) beforeReopened(cut wire.Slot) wire.Slot {
	for _, a := range slices.Backward(s.Network.Amendments()) {
		if a.Slot > cut {
			for _, span := range givenUpBy(a) {
				cut = min(cut, span.First-1)
			}
		}
	}
	return cut
}

func givenUpBy(amendments ...wire.Amendment) (spans []wire.LostSpan) {
	for _, a := range amendments {
		if l := a.Change.Loss; l != nil {
			spans = append(spans, l.Spans...)
			for _, b := range l.Batches {
				spans = append(spans, wire.LostSpan{First: b.Slot, Last: b.Slot})
			}
		}
	}
	return spans
}

// cutsForGoingBack is for the chains that have run past End, and so will need the batches that it reopens. None can be expected to
// have a state from after those that lead up to End. Earlier ones may be far older than their states, so that cut is only offered.
func (s *Survey) cutsForGoingBack(nodes Nodes) (cuts []Cut) {
	if s.End == nil || s.Runs {
		return nil
	}
	end := s.End.Last().Slot
	if !slices.ContainsFunc(s.Survivors, func(v Survivor) bool { return v.ID.Role == wire.RoleExecutor && v.Slot > end }) {
		return nil
	}
	needed, spans := end, givenUpBy(Undone(s.Network, end)...)
	slices.SortFunc(spans, func(a, b wire.LostSpan) int { return cmp.Compare(b.Last, a.Last) })
	for _, span := range spans {
		if span.Last+s.Network.Params.Deadline >= needed {
			needed = min(needed, span.First-1)
		}
	}
	for _, slot := range slices.Compact([]wire.Slot{s.beforeReopened(end), needed}) {
		if slot == 0 || slot == end {
			continue
		}
		if at := s.endAt(nodes, slot); at != nil {
			cuts = append(cuts, Cut{End: at, Reopens: s.Reopens(at.Last().Slot), undoesWork: slot < needed})
		}
	}
	return cuts
}
