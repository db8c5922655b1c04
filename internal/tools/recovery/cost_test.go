package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

var first, second, both = []wire.ChainID{1}, []wire.ChainID{2}, []wire.ChainID{1, 2}

type costs map[wire.Slot]recovery.Cost

func (s *stage) costs() costs {
	all := costs{}
	for _, cut := range s.survey().Cuts {
		all[cut.Last().Slot] = cut.Cost
	}
	return all
}

// stand has a chain's executors stand at a slot, and wait there if the log is longer.
func (s *stage) stand(chain wire.ChainID, slot, end wire.Slot) {
	for _, id := range s.network.Executors(chain).Nodes {
		l := s.nodes[s.network.Member(id)]
		l.Slot, l.Complete, l.Owed = slot, slot, uint64(end-min(slot, end))
	}
}

// The first chain waits after slot 300. The second has run a later batch, and saved its state.
func TestAPlanUndoesNoSavedWorkJustAfterALostBatch(t *testing.T) {
	for fed, kept := range map[wire.Slot]int{300: 300, 301: undecided, 390: undecided} {
		s := newStageOf(t, 2)
		s.restore(800)
		s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 500 })
		for chain, slot := range map[wire.ChainID]wire.Slot{1: 300, 2: 800} {
			s.stand(chain, slot, 800)
			s.save(chain, 250, slot)
		}
		s.fed = fed
		require.Equal(t, kept, s.kept(recovery.Wishes{}), fed)
		if kept == undecided {
			require.Equal(t, costs{300: {Undoes: second}, 800: {Waits: first}}, s.costs())
			require.Equal(t, undecided, s.kept(recovery.Wishes{LoseAfter: 30}), "a mistyped slot chooses nothing")
			require.Equal(t, 800, s.kept(recovery.Wishes{LoseAfter: 800}))
		}
		require.Equal(t, 300, s.kept(recovery.Wishes{LoseAfter: 300}))
	}
}

// The first chain waits after slot 300, and the second would have to go back there. Each calls for an end at that slot.
func TestTwoReasonsForOneEndHideNoneOfItsCost(t *testing.T) {
	s := newStageOf(t, 2)
	s.restore(800)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 500 })
	s.stand(1, 300, 800)
	s.save(1, 300)
	s.save(2, 300)
	delete(s.saved, s.network.Executors(2).Nodes[0]) // it may have a later state
	s.fed = 310
	require.Equal(t, undecided, s.kept(recovery.Wishes{}))
	require.Equal(t, costs{300: {Undoes: second}, 800: {Waits: both}}, s.costs())
}

// The log's last block is not final. The first chain needs its lost batch, and the second has saved its effects.
func TestAPlanUndoesNoSavedWorkOfAnUnfinishedBlock(t *testing.T) {
	s := newStageOf(t, 2)
	s.tail, s.unheld = new(s.restoreWithTail(1, 2)), 12
	s.save(1, 400)
	s.save(2, 400)
	require.Equal(t, 500, s.kept(recovery.Wishes{}))
	s.save(2, 400, 501)
	require.Equal(t, undecided, s.kept(recovery.Wishes{}))
	require.Equal(t, costs{500: {Undoes: second}, 501: {Waits: first}}, s.costs())
}
