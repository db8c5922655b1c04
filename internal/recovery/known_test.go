package recovery_test

import (
	"fmt"
	"testing"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/recovery"
	"harborline.example/harborline/internal/wire"
)

// The first chain waits after slot 300. The second has run a batch of slot 390, and saved its state.
func TestAPlanUndoesNoSavedWorkJustAfterALostBatch(t *testing.T) {
	s := newStageOf(t, 2)
	s.restore(800)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 500 })
	for chain, slot := range map[wire.ChainID]wire.Slot{1: 300, 2: 800} {
		for _, id := range s.network.Executors(chain).Nodes {
			l := s.nodes[s.network.Member(id)]
			l.Slot, l.Complete, l.Owed = slot, slot, uint64(800-slot)
		}
		s.save(chain, 250, slot)
	}
	s.fed = 390
	var broken error
	if kept := s.kept(recovery.Wishes{}); kept < 390 {
		broken = fmt.Errorf("the plan ends at slot %d", kept)
	}
	knownbug.Shows(t, broken)
}
