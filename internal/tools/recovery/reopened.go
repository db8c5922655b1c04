package recovery

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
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
