package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/tools/recovery"
)

// undecided stands for the last slot of a plan that suggests no end.
const undecided = -1

func (s *stage) kept(w recovery.Wishes) int {
	p := s.plan(w)
	if !p.Undecided {
		return int(p.Era.Kept.Last().Slot)
	}
	require.Equal(s, s.survey().End.Last().Slot, p.Era.Kept.Last().Slot, "such a plan cuts nothing")
	return undecided
}

// restoreWithTail has the log end with the notarized slot 501, which has one batch for these chains. It returns that slot's body.
func (s *stage) restoreWithTail(chains ...wire.ChainID) wire.Body {
	s.restore(500)
	batch := wire.BatchHeader{Coding: s.network.CodingFor(0)}
	for _, chain := range chains {
		batch.Sections = append(batch.Sections, wire.SectionRef{Chain: chain})
	}
	body := wire.Body{Batches: []wire.CertifiedBatch{{Header: batch}}}
	end, block := s.end(500), s.header(501)
	block.Parent, block.Body = end.Final.Header.Hash(), body.Digest()
	end.Tail, end.Notarization = []wire.BlockHeader{block}, s.votes(wire.Notarize, &block)
	s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { l.Tip = end })
	return body
}

func TestAPlanKeepsNoUnfinishedBlockWhoseBatchStorageHasDeleted(t *testing.T) {
	s := newStage(t)
	body := s.restoreWithTail(1)
	s.tail, s.unheld = &body, 8
	require.Equal(t, 501, s.kept(recovery.Wishes{}), "four shards rebuild it")
	s.tail, s.unheld = &wire.Body{Batches: body.Batches, Nonces: []wire.Nonce{{Value: 1}}}, 9
	require.Equal(t, 501, s.kept(recovery.Wishes{}), "that is not the block's body")
	s.tail = &body
	require.Equal(t, 501, s.kept(recovery.Wishes{LoseAfter: 501}))
	require.Equal(t, 500, s.kept(recovery.Wishes{}))
	require.NoError(t, s.begin(s.plan(recovery.Wishes{})))
}

// So it is if the archives of two storage groups end far apart.
func TestAPlanNamesAnEndWithoutTheSlotsThatNoChainCanRun(t *testing.T) {
	s := newStageOf(t, 2)
	s.restore(lastSlot)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 100, 40 })
	for chain, slot := range map[wire.ChainID]wire.Slot{1: 100, 2: 600} {
		for _, id := range s.network.Executors(chain).Nodes {
			l := s.nodes[s.network.Member(id)]
			l.Slot, l.Complete, l.Owed = slot, slot, 1
		}
	}
	require.Equal(t, undecided, s.kept(recovery.Wishes{}))
	require.Equal(t, costs{100: {Undoes: second}, 600: {Waits: first}, lastSlot: {Waits: both}}, s.costs())
	require.Equal(t, 100, s.kept(recovery.Wishes{LoseAfter: 100}))
	require.Equal(t, lastSlot, s.kept(recovery.Wishes{LoseAfter: lastSlot}))
	require.NoError(t, s.begin(s.plan(recovery.Wishes{LoseAfter: 600})))
}

func TestARunningLogCanGoBackToBeforeAGivenUpBatchThatAChainStillNeeds(t *testing.T) {
	for _, loss := range []wire.Loss{{Spans: []wire.LostSpan{{First: 301, Last: 400}}}, {Batches: []wire.LostBatch{{Slot: 301}}}} {
		s := newStage(t)
		amended := s.network.Amended(wire.Amendment{Slot: 2 * lastSlot, Change: wire.Change{Revision: 1, Loss: &loss}})
		header := s.header(2 * lastSlot)
		header.Registry = amended.Registry()
		require.NoError(t, s.network.Learn(&wire.ProvenRegistry{
			Header: header, Finality: s.votes(wire.Finalize, &header), Amendments: amended.Amendments(),
		}))
		s.onWait = func() { s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, l.Slot+1) }) }
		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 290, 299, 1 })
		_, err := s.survey().Plan(recovery.Wishes{LoseAfter: 299})
		require.ErrorIs(t, err, recovery.ErrNeedless, "the chain is only slow")

		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Complete = 300 })
		require.True(t, s.plan(recovery.Wishes{}).Era.Lossless)
		require.Equal(t, 300, s.kept(recovery.Wishes{LoseAfter: 300}))
		s.onWait = func() {} // the pause
		require.NoError(t, s.begin(s.plan(recovery.Wishes{LoseAfter: 300})))
	}
}

func TestGoingBackPastGiveUpsFirstNamesTheSlotBeforeAllTheirBatches(t *testing.T) {
	s := newStage(t)
	amended := s.network
	for _, a := range []wire.Amendment{
		{Slot: 50, Change: wire.Change{Revision: 1, Loss: &wire.Loss{Batches: []wire.LostBatch{{Slot: 20}}}}}, // it is kept
		{Slot: 250, Change: wire.Change{Revision: 2, Loss: &wire.Loss{Batches: []wire.LostBatch{{Slot: 101}}}}},
		{Slot: 2 * lastSlot, Change: wire.Change{Revision: 3, Loss: &wire.Loss{Spans: []wire.LostSpan{{First: 201, Last: 400}}}}},
	} {
		amended = amended.Amended(a)
	}
	header := s.header(2 * lastSlot)
	header.Registry = amended.Registry()
	require.NoError(t, s.network.Learn(&wire.ProvenRegistry{
		Header: header, Finality: s.votes(wire.Finalize, &header), Amendments: amended.Amendments(),
	}))
	s.onWait = func() { s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, l.Slot+1) }) }
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 290, 300, 1 })
	cuts := s.survey().Cuts
	require.Len(t, cuts, 3)
	require.EqualValues(t, 100, cuts[0].Last().Slot)
	require.False(t, cuts[0].Reopens)
	require.Equal(t, recovery.Cost{Undoes: first}, cuts[0].Cost)
	require.Equal(t, recovery.Cost{Waits: first}, cuts[2].Cost)
	require.True(t, cuts[1].Reopens)
	require.Equal(t, 100, s.kept(recovery.Wishes{LoseAfter: 100}))
	require.Equal(t, 300, s.kept(recovery.Wishes{LoseAfter: 300}))
	require.True(t, s.plan(recovery.Wishes{}).Era.Lossless)
}

// A restarted executor tells of all that its saved state covers as work, also of a scheduled call.
func TestOnlyABatchInTheLogMakesAPlanKeepAChainsWork(t *testing.T) {
	s := newStageOf(t, 2)
	s.restore(lastSlot)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 100, 40 })
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 100, 100, 1 })
	for fed, kept := range map[wire.Slot]int{50: 100, 100: 100, 101: undecided, 900: undecided} {
		s.fed = fed
		require.Equal(t, kept, s.kept(recovery.Wishes{}), fed)
	}
}

// No chain waits yet, and storage owes nothing. The chains need those batches only once they have gone back.
func TestARestoreThatLosesAGiveUpNamesTheEndBeforeTheBatchesThatNoChainCouldRunAgain(t *testing.T) {
	for _, c := range []struct {
		lost  []wire.LostSpan
		cuts  []int
		kept  int
		saved wire.Slot
	}{
		{[]wire.LostSpan{{First: 601, Last: 700}, {First: 750, Last: 900}}, []int{600, 800}, undecided, 500},
		{[]wire.LostSpan{{First: 601, Last: 700}, {First: 750, Last: 900}}, []int{600, 749, 800}, undecided, 720},
		{[]wire.LostSpan{{First: 601, Last: 700}, {First: 750, Last: 900}}, []int{600, 770, 800}, undecided, 770},
		{[]wire.LostSpan{{First: 601, Last: 700}}, []int{600, 800}, 800, 700},
		{[]wire.LostSpan{{First: 11, Last: 20}, {First: 601, Last: 900}}, []int{10, 600, 800}, undecided, 500},
		{[]wire.LostSpan{{First: 11, Last: 20}}, []int{10, 800}, 800, 500},
		{[]wire.LostSpan{{First: 11, Last: 900}}, []int{10, 800}, undecided, 0}, // a forfeit may lose far less
		{[]wire.LostSpan{{First: 801, Last: 900}}, nil, 800, 0},
	} {
		s := newStage(t)
		amended := s.network.Amended(wire.Amendment{Slot: lastSlot, Change: wire.Change{Revision: 1, Loss: &wire.Loss{Spans: c.lost}}})
		header := s.header(lastSlot)
		header.Registry = amended.Registry()
		require.NoError(t, s.network.Learn(&wire.ProvenRegistry{
			Header: header, Finality: s.votes(wire.Finalize, &header), Amendments: amended.Amendments(),
		}))
		s.restore(800)
		s.save(1, c.saved)
		require.Equal(t, 800, s.kept(recovery.Wishes{}), "restored storage has those batches again")
		s.waived = c.lost
		require.Equal(t, c.kept, s.kept(recovery.Wishes{}))
		require.Len(t, s.survey().Cuts, len(c.cuts))
		for _, end := range append(c.cuts, 800) {
			require.Equal(t, end, s.kept(recovery.Wishes{LoseAfter: wire.Slot(end)}))
			require.NoError(t, s.survey().Fits(s.plan(recovery.Wishes{LoseAfter: wire.Slot(end)}).Recovery))
		}
		if c.kept == undecided {
			require.Equal(t, recovery.Cost{Undoes: first}, s.costs()[wire.Slot(c.cuts[len(c.cuts)-2])])
			require.Equal(t, recovery.Cost{Waits: first}, s.costs()[800])
		}

		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete = 800, 800 })
		require.Equal(t, 800, s.kept(recovery.Wishes{}), "restored executors have come that far, and need not go back")
	}
}

// Executors may have saved a state at the very end, as after a backup of a stopped network.
func TestARestoreOnlyOffersAnEndBeforeLostBatchesThatChainsMayNotNeed(t *testing.T) {
	for lacking, offered := range map[int]int{8: 800, 9: 600} {
		s := newStage(t)
		s.restore(800)
		s.each(wire.RoleStorage, 0, lacking, func(l *wire.LogState) { l.Complete, l.Owed = 600, 300 })
		s.save(1, 800)
		require.Equal(t, 800, s.kept(recovery.Wishes{}))
		require.Equal(t, offered, s.kept(recovery.Wishes{LoseAfter: 600}))
	}
}

func TestAPlanKeepsAnUnfinishedBlockWhoseStateTheChainHasSaved(t *testing.T) {
	s := newStage(t)
	s.tail, s.unheld = new(s.restoreWithTail(1)), 12
	s.save(1, 400, 501)
	require.Equal(t, 501, s.kept(recovery.Wishes{}))
	s.save(1, 400, 502)
	require.Equal(t, 500, s.kept(recovery.Wishes{}))
}

// So it is if executors were stopped under load, each at another slot, and all storage is lost.
func TestAPlanDropsNoStateThatCannotBeMadeAgain(t *testing.T) {
	for name, ahead := range map[string]int{"one executor": 1, "another chain": 3} {
		s := newStageOf(t, 2)
		s.restore(510)
		s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 510, 100, 410 })
		seats := slices.Concat(s.network.Executors(1).Nodes, s.network.Executors(2).Nodes)
		for i, id := range seats {
			l, slot := s.nodes[s.network.Member(id)], wire.Slot(500)
			if i < ahead {
				slot = 505
			}
			l.Slot, l.Complete, l.Owed, s.saved[id] = slot, slot, 1, []wire.Slot{300, slot}
		}
		require.Equal(t, undecided, s.kept(recovery.Wishes{}), name)
		require.Equal(t, recovery.Cost{Undoes: first, Waits: first}, s.costs()[500], name)
		require.Equal(t, 500, s.kept(recovery.Wishes{LoseAfter: 500}), name)
		s.save(1, 500, 505)
		require.Equal(t, recovery.Cost{Undoes: first}, s.costs()[500], name)
		for _, id := range seats[:3] {
			delete(s.nodes, s.network.Member(id))
		}
		require.Equal(t, undecided, s.kept(recovery.Wishes{}), "stopped executors may have any state")
	}
}

func TestAPlanNamesTheEndAtWhichTheSavedStatesLetEveryChainComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		first, second []wire.Slot
		fed           wire.Slot
		kept          int // the last end at which no chain waits
	}{
		"both have the end":                  {first: []wire.Slot{800}, second: []wire.Slot{800}, kept: 800},
		"neither has a late state":           {first: []wire.Slot{300, 900}, kept: 500},
		"the second needs no lost batch":     {first: []wire.Slot{700}, fed: 400, kept: 700},
		"the first takes the second back":    {first: []wire.Slot{650, 700}, second: []wire.Slot{650, 750}, kept: 650},
		"the second could keep far more":     {second: []wire.Slot{800}, kept: 500},
		"a quiet chain's old state will do ": {first: []wire.Slot{800}, second: []wire.Slot{400}, fed: 400, kept: 800},
	} {
		s := newStageOf(t, 2)
		s.restore(800)
		s.each(wire.RoleStorage, 0, 9, func(l *wire.LogState) { l.Complete, l.Owed = 500, 400 })
		s.save(1, c.first...)
		s.save(2, c.second...)
		s.fed, s.busy = c.fed, s.now.Add(15*time.Second)
		plan := s.plan(recovery.Wishes{LoseAfter: wire.Slot(c.kept)})
		require.EqualValues(t, c.kept, plan.Era.Kept.Last().Slot, name)
		require.Equal(t, s.now, plan.Era.Time, name)
		require.NoError(t, s.survey().Fits(plan.Recovery), name)
		require.Empty(t, s.costs()[wire.Slot(c.kept)].Waits, name)
		require.Equal(t, c.kept < 800, s.kept(recovery.Wishes{}) == undecided, name)
		require.Equal(t, 800, s.kept(recovery.Wishes{LoseAfter: 800}), name)

		delete(s.saved, s.seats(wire.RoleExecutor)[0])
		require.Contains(t, []int{800, undecided}, s.kept(recovery.Wishes{}), "%s, but a silent executor may have a later state", name)
	}
}

func TestAPlanCountsBothShardsOfANodeInASmallGroup(t *testing.T) {
	for _, c := range []struct{ size, lacking, lost int }{{4, 3, 0}, {4, 4, 1}, {7, 5, 0}, {7, 6, 1}} {
		s := newStageWith(t, 1, c.size)
		s.tail, s.unheld = new(s.restoreWithTail(1)), c.lacking
		require.Equal(t, 501-c.lost, s.kept(recovery.Wishes{}), c)

		s.restore(501)
		s.save(1)
		s.each(wire.RoleStorage, 0, c.lacking, func(l *wire.LogState) { l.Complete, l.Owed = 500, 1 })
		require.Len(t, s.costs()[501].Waits, c.lost, c)
	}
}

func TestAChainThatIsRunningGivenUpBatchesAgainIsNotStuck(t *testing.T) {
	s := newStage(t)
	loss := &wire.Loss{Spans: []wire.LostSpan{{First: 1, Last: 800}}}
	amended := s.network.Amended(wire.Amendment{Slot: lastSlot, Change: wire.Change{Revision: 1, Loss: loss}})
	header := s.header(lastSlot)
	header.Registry = amended.Registry()
	require.NoError(t, s.network.Learn(&wire.ProvenRegistry{
		Header: header, Finality: s.votes(wire.Finalize, &header), Amendments: amended.Amendments(),
	}))
	s.restore(800)
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 0, 0, 800 })
	s.onWait = func() {
		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) {
			l.Slot = min(l.Slot+50, 800)
			l.Complete, l.Owed = l.Slot, uint64(800-l.Slot)
		})
	}
	require.Equal(t, 800, s.kept(recovery.Wishes{}))
}

func TestAPlanKeepsBatchesThatSilentStorageNodesMayHave(t *testing.T) {
	for _, c := range []struct{ size, silent, kept int }{{4, 0, 300}, {4, 1, undecided}, {12, 3, 300}} {
		s := newStageWith(t, 1, c.size)
		s.restore(lastSlot)
		s.each(wire.RoleStorage, 0, c.size, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 300, 300, 1 })
		s.lose(wire.RoleStorage, 0, c.silent)
		require.Equal(t, c.kept, s.kept(recovery.Wishes{}), c)
		require.Equal(t, 300, s.kept(recovery.Wishes{LoseAfter: 300}), c)
	}
}

func TestAPlanKeepsBatchesOfAPackThatSilentStorageNodesMayComplete(t *testing.T) {
	for _, c := range []struct {
		silent, stripes, shards int // shards: so many more nodes have those, and so name no stripe
		kept                    bool
	}{{0, 6, 0, false}, {1, 5, 0, false}, {1, 6, 0, true}, {3, 4, 0, true}, {1, 4, 2, true}, {0, 4, 2, false}} {
		s := newStage(t)
		s.restore(800)
		s.each(wire.RoleStorage, c.silent+c.shards, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
		s.lose(wire.RoleStorage, 0, c.silent)
		s.stripes = c.stripes
		s.save(1, 250)
		require.Equal(t, c.kept, len(s.costs()[800].Waits) == 0, "for a chain that goes back: %v", c)

		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 300, 300, 1 })
		require.Equal(t, c.kept, s.kept(recovery.Wishes{}) != 300, "for a chain that waits: %v", c)
	}
}

// The first chain can come back to slot 300 at best. The second has its last batch in the slot fed.
func TestAPlanUndoesNoLaterWorkThatAnotherChainMayHaveSaved(t *testing.T) {
	for name, c := range map[string]struct {
		silent          int
		ran, saved, fed wire.Slot
		waiting         bool // the first chain has not run past the lost batches
		kept            int
	}{
		"its executors are down":              {silent: 3, fed: 700, kept: undecided},
		"they are down, and the first waits":  {silent: 3, fed: 700, waiting: true, kept: undecided},
		"one is down, and two were restored":  {silent: 1, ran: 300, fed: 700, kept: undecided},
		"one is down, and the first waits":    {silent: 1, ran: 300, fed: 700, waiting: true, kept: undecided},
		"it needs a later lost batch":         {ran: lastSlot, saved: 700, fed: 750, kept: undecided},
		"they are down, but it had no work":   {silent: 3, fed: 200, waiting: true, kept: 300},
		"it needs one, and keeps little more": {ran: lastSlot, saved: 400, fed: 750, kept: undecided},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageOf(t, 2)
			s.restore(800)
			s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 500 })
			if c.waiting {
				s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 300, 300, 1 })
			}
			s.save(1, 250)
			s.save(2, c.saved)
			s.fed = c.fed
			for seat, id := range s.network.Executors(2).Nodes {
				l := s.nodes[s.network.Member(id)]
				if l.Slot, l.Complete = c.ran, c.ran; seat < c.silent {
					delete(s.nodes, s.network.Member(id))
				}
			}
			require.Equal(t, c.kept, s.kept(recovery.Wishes{}))
			require.Equal(t, 300, s.kept(recovery.Wishes{LoseAfter: 300}))
		})
	}
}

// The second chain waits after slot 500. The first has no state between the first lost batch and that slot.
func TestAPlanNamesAnEndThatTheChainsPastAStuckOneCanComeBackTo(t *testing.T) {
	s := newStageOf(t, 2)
	s.restore(800)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 500 })
	for chain, slot := range map[wire.ChainID]wire.Slot{1: 800, 2: 500} {
		for _, id := range s.network.Executors(chain).Nodes {
			l := s.nodes[s.network.Member(id)]
			l.Slot, l.Complete, l.Owed = slot, slot, uint64(800-slot)
		}
		s.save(chain, 250, slot)
	}
	require.Equal(t, undecided, s.kept(recovery.Wishes{}))
	require.Equal(t, 500, s.kept(recovery.Wishes{LoseAfter: 500}))
	require.Equal(t, 300, s.kept(recovery.Wishes{LoseAfter: 300}))
	require.NoError(t, s.begin(s.plan(recovery.Wishes{LoseAfter: 300})))
}
