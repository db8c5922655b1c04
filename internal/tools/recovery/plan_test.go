package recovery_test

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/recovery"
)

func TestThreeLostSequencersLoseNothingAndOneSurvivorsNotarizedBlockIsKept(t *testing.T) {
	s := newStage(t)
	seats := s.lose(wire.RoleSequencer, 4, 7)
	s.each(wire.RoleSequencer, 2, 3, func(l *wire.LogState) {
		next := s.header(lastSlot + 1)
		next.Parent = l.Tip.Final.Header.Hash()
		l.Tip.Tail, l.Tip.Notarization, l.Notarized = []wire.BlockHeader{next}, s.votes(wire.Notarize, &next), next.View
	})
	require.Equal(t, []recovery.Shortage{{Needed: 1, Of: s.seats(wire.RoleSequencer)[4:]}}, s.plan(recovery.Wishes{}).Shortages)

	p := s.plan(recovery.Wishes{Seats: seats})
	require.True(t, p.Era.Lossless)
	require.EqualValues(t, lastSlot+1, p.Era.Kept.Last().Slot)
	require.NoError(t, s.begin(p))
	require.Equal(t, seats[2].Key, s.network.Sequencers().Members[6].Key)

	_, err := s.survey().Plan(recovery.Wishes{Seats: seats})
	require.ErrorIs(t, err, recovery.ErrBegun, "the same command begins no second era")
	_, err = s.survey().Plan(recovery.Wishes{})
	require.ErrorIs(t, err, recovery.ErrBegun)
}

func TestAMistypedKeyIsMendedByAnotherRecoveryThatKeepsTheOtherSeats(t *testing.T) {
	s := newStage(t)
	seats := s.lose(wire.RoleSequencer, 4, 7)
	require.NoError(t, s.begin(s.plan(recovery.Wishes{Seats: seats})))
	seats[0].Key[0]++
	p := s.plan(recovery.Wishes{Seats: seats[:1]})
	require.True(t, p.Era.Lossless)
	require.Equal(t, seats, recovery.Seats(&p.Era))
	require.NoError(t, s.begin(p))
}

func TestAPlanKeepsASequencerWithTheEarlierSlots(t *testing.T) {
	s := newStage(t)
	seats := s.lose(wire.RoleSequencer, 4, 7)
	s.each(wire.RoleSequencer, 1, 4, func(l *wire.LogState) { l.Lacks = true })
	whole := s.network.Entry(s.seats(wire.RoleSequencer)[0])
	whole.Key[0], whole.Address = whole.Key[0]+1, newAddress(whole.ID())
	_, err := s.survey().Plan(recovery.Wishes{Seats: append(seats, whole)})
	require.ErrorContains(t, err, "all the earlier slots")
	require.True(t, s.plan(recovery.Wishes{Seats: seats}).Era.Lossless)
}

func TestLiarsNeitherLengthenAPlanNorMakeItLoseSlots(t *testing.T) {
	s := newStage(t)
	seats := s.lose(wire.RoleSequencer, 5, 7)
	s.each(wire.RoleSequencer, 0, 2, func(l *wire.LogState) {
		s.hold(l, 2*lastSlot)
		l.Tip.Final.Finality.Votes = l.Tip.Final.Finality.Votes[:2]
	})
	s.each(wire.RoleStorage, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 2*lastSlot, 1, 5 })
	s.each(wire.RoleExecutor, 0, 1, func(l *wire.LogState) { l.Complete, l.Owed = 1, 1 })
	p := s.plan(recovery.Wishes{Seats: seats})
	require.True(t, p.Era.Lossless)
	require.EqualValues(t, lastSlot, p.Era.Kept.Last().Slot)
	require.Empty(t, s.survey().Gaps())
}

func TestAPlanAdmitsToALossUnlessEnoughWholeSequencersAndStorageDenyIt(t *testing.T) {
	for name, harm := range map[string]func(*stage){
		"two are whole": func(s *stage) { s.each(wire.RoleSequencer, 2, 7, func(l *wire.LogState) { l.Whole = false }) },
		"they know of a block that none has": func(s *stage) {
			s.each(wire.RoleSequencer, 2, 7, func(l *wire.LogState) { l.Notarized++ })
		},
		"their disks are old": func(s *stage) { s.each(wire.RoleStorage, 0, 4, func(l *wire.LogState) { l.Slot++ }) },
		"storage's are too":   func(s *stage) { s.each(wire.RoleExecutor, 0, 2, func(l *wire.LogState) { l.Slot++ }) },
	} {
		s := newStage(t)
		harm(s)
		p := s.plan(recovery.Wishes{})
		require.False(t, p.Era.Lossless, name)
		require.Equal(t, s.now, p.Era.LostUntil, name)
	}
}

func TestOneProofOfALaterSlotMakesAPlanAdmitToALoss(t *testing.T) {
	for _, role := range []wire.Role{wire.RoleExecutor, wire.RoleGateway} {
		s := newStage(t)
		isLossless := func(slot wire.Slot, votes int) bool {
			final := s.end(slot).Final
			final.Finality.Votes = final.Finality.Votes[:votes]
			s.each(role, 0, 1, func(l *wire.LogState) { l.Finalization = final.Finality.Decision(&final.Header) })
			return s.plan(recovery.Wishes{}).Era.Lossless
		}
		require.True(t, isLossless(lastSlot, 5))
		require.True(t, isLossless(lastSlot+1, 4), "that is no quorum")
		require.False(t, isLossless(lastSlot+1, 5))
	}
}

func TestNoPlanIsDatedByClocksThatTheSequencersOrTheAdminsContradict(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	survey := s.survey()
	for _, off := range []time.Duration{-time.Minute, time.Minute} {
		_, err := survey.Plan(recovery.Wishes{Clock: s.now.Add(off)})
		require.ErrorIs(t, err, recovery.ErrClocks)
	}
	for _, v := range survey.Survivors {
		if v.ID.Role == wire.RoleStorage {
			v.Clock = v.Clock.Add(time.Hour)
		}
	}
	_, err := survey.Plan(recovery.Wishes{Clock: s.now.Add(time.Hour)})
	require.ErrorIs(t, err, recovery.ErrClocks)
}

func TestAPlanCoversALostLogThatWasAheadOfTheClocksIfStorageConfirmsThat(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	ahead := s.now.Add(time.Hour)
	s.each(wire.RoleStorage, 0, 3, func(l *wire.LogState) { l.Time = ahead })
	until := s.plan(recovery.Wishes{}).Era.LostUntil
	require.Equal(t, s.now, until)
	s.each(wire.RoleStorage, 3, 4, func(l *wire.LogState) { l.Time = ahead.Add(-time.Second) })
	require.Equal(t, ahead, s.plan(recovery.Wishes{}).Era.LostUntil)
}

func TestASurveyTakesNoNodeIntoTheEraOfADrill(t *testing.T) {
	s := newStage(t)
	drill := sim.Recovered(s.network, wire.Era{Kept: *s.end(500), LostUntil: timeOf(600)})
	s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { l.Time = timeOf(lastSlot) })
	survey, err := recovery.Take(drill, s, recovery.Leads{}, time.Minute)
	require.NoError(t, err)
	require.Equal(t, s.network.ID, s.network.Era())
	_, err = survey.Plan(recovery.Wishes{})
	require.ErrorIs(t, err, wire.ErrOverrun)
}

func TestTheOperatorsWordCannotEndALostLogBeforeASlotThatANodeHasRead(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	s.each(wire.RoleGateway, 0, 1, func(l *wire.LogState) { l.Time = timeOf(lastSlot) })
	require.Equal(t, timeOf(lastSlot), s.plan(recovery.Wishes{StoppedAt: timeOf(600)}).Era.LostUntil)
	require.Equal(t, timeOf(1200), s.plan(recovery.Wishes{StoppedAt: timeOf(1200)}).Era.LostUntil)
	_, err := s.survey().Plan(recovery.Wishes{StoppedAt: timeOf(9000)})
	require.ErrorContains(t, err, "in the future")
}

func TestARunningLogIsRecoveredOnlyIfNoChangeCanMendIt(t *testing.T) {
	s := newStage(t)
	s.onWait = func() { s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, l.Slot+1) }) }
	seats := s.lose(wire.RoleStorage, 0, 3)
	_, err := s.survey().Plan(recovery.Wishes{Seats: seats})
	require.ErrorIs(t, err, recovery.ErrNeedless)

	p := s.plan(recovery.Wishes{Seats: append(seats, s.lose(wire.RoleStorage, 3, 4)...)})
	require.ErrorIs(t, s.begin(p), recovery.ErrStale, "it has not been paused")
	require.Zero(t, s.asked)
}

func TestDeadNodesAreReplacedByARecoveryIfTooManyOthersLackTheirPast(t *testing.T) {
	s := newStage(t)
	s.onWait = func() { s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, l.Slot+1) }) }
	s.each(wire.RoleStorage, 1, 6, func(l *wire.LogState) { l.Lacks = true })
	_, err := s.survey().Plan(recovery.Wishes{})
	require.ErrorIs(t, err, recovery.ErrNeedless, "no seat needs another node")

	p := s.plan(recovery.Wishes{Seats: s.lose(wire.RoleStorage, 0, 1)})
	require.True(t, p.Era.Lossless)
}

func TestSequencersThatStartOneByOneDoNotPassForARunningLog(t *testing.T) {
	for _, restored := range []bool{false, true} {
		s, started := newStage(t), 4
		if restored {
			s.restore(lastSlot)
		}
		s.each(wire.RoleSequencer, started, 7, func(l *wire.LogState) { l.Tip = nil })
		s.onWait = func() {
			started = min(started+1, 7)
			from := started - 1
			if restored { // the others fetch its slots
				from = 0
			}
			s.each(wire.RoleSequencer, from, started, func(l *wire.LogState) { s.hold(l, lastSlot+wire.Slot(started)) })
		}
		survey := s.survey()
		require.False(t, survey.Runs)
		require.EqualValues(t, lastSlot+7, survey.FinalSlot())
	}
}

func TestALogRunsThoughOnlyRestoredSequencersShowIt(t *testing.T) {
	s := newStage(t)
	s.restore(lastSlot)
	s.onWait = func() { s.each(wire.RoleSequencer, 0, 7, func(l *wire.LogState) { s.hold(l, l.Slot+1) }) }
	require.True(t, s.survey().Runs)
}

func TestAPlanThatLosesSlotsEndsBeforeABatchThatAChainNeedsAndNobodyHas(t *testing.T) {
	s := newStage(t)
	s.each(wire.RoleStorage, 0, 9, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Complete, l.Owed = 100, 1 })
	s.onWait = func() {
		s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) {
			l.Complete = min(l.Complete+20, 400)
			l.Slot = l.Complete
		})
	}
	require.EqualValues(t, lastSlot, s.plan(recovery.Wishes{}).Era.Kept.Last().Slot, "whole sequencers lose nothing unasked")
	require.False(t, s.plan(recovery.Wishes{LoseAfter: 400}).Era.Lossless)

	s.restore(lastSlot)
	require.EqualValues(t, lastSlot, s.plan(recovery.Wishes{LoseAfter: lastSlot}).Era.Kept.Last().Slot)
	require.EqualValues(t, 400, s.plan(recovery.Wishes{LoseAfter: 40}).Era.Kept.Last().Slot, "a mistyped slot changes no plan")
	p := s.plan(recovery.Wishes{})
	require.EqualValues(t, 400, p.Era.Kept.Last().Slot)
	require.NoError(t, s.begin(p))
}

func TestNoPlanUndoesAChainsSurvivingStateUnasked(t *testing.T) {
	s := newStageOf(t, 2)
	s.restore(lastSlot)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 5, 40 })
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 0, 5, 1 })
	require.Equal(t, undecided, s.kept(recovery.Wishes{}))
	require.EqualValues(t, 5, s.plan(recovery.Wishes{LoseAfter: 5}).Era.Kept.Last().Slot)

	for _, id := range s.network.Executors(2).Nodes {
		s.nodes[s.network.Member(id)].Slot = 4 // its last with work
	}
	require.EqualValues(t, 5, s.plan(recovery.Wishes{}).Era.Kept.Last().Slot)
}

func TestAnIdleChainKeepsNoSlotsThatTheOthersCannotRun(t *testing.T) {
	s := newStageOf(t, 2)
	s.idle = 2
	s.restore(lastSlot)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Slot, l.Complete, l.Owed = 300, 300, 1 })
	require.EqualValues(t, 300, s.plan(recovery.Wishes{}).Era.Kept.Last().Slot)
}

func TestALostBatchShortensAPlanOnlyIfAChainWaitsForIt(t *testing.T) {
	s := newStage(t)
	s.restore(lastSlot)
	s.each(wire.RoleStorage, 0, 12, func(l *wire.LogState) { l.Complete, l.Owed = lastSlot-1, 1 })
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Complete = 0 }) // it has never had work
	require.EqualValues(t, lastSlot, s.plan(recovery.Wishes{}).Era.Kept.Last().Slot)
	s.each(wire.RoleExecutor, 0, 3, func(l *wire.LogState) { l.Owed = 1 })
	require.EqualValues(t, lastSlot-1, s.plan(recovery.Wishes{}).Era.Kept.Last().Slot)
}

func TestNoSequencerIsAskedToRenounceForAStaleOrUnsignedPlan(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	s.each(wire.RoleSequencer, 6, 7, func(l *wire.LogState) { s.hold(l, lastSlot) })
	all := maps.Clone(s.nodes)
	s.lose(wire.RoleSequencer, 6, 7)
	unsigned, p := s.plan(recovery.Wishes{}), s.plan(recovery.Wishes{})
	unsigned.Approvals = nil
	require.ErrorIs(t, s.begin(unsigned), wire.ErrApproval)
	s.nodes = all
	require.ErrorIs(t, s.begin(p), recovery.ErrStale, "the one with more of the log is back")
	require.Zero(t, s.asked)
}

func TestALosslessEraDoesNotBeginWithTwoRenunciations(t *testing.T) {
	s := newStage(t)
	p := s.plan(recovery.Wishes{Seats: s.lose(wire.RoleSequencer, 4, 7)})
	s.refuses[s.seats(wire.RoleSequencer)[0]], s.refuses[s.seats(wire.RoleSequencer)[1]] = true, true
	require.ErrorContains(t, s.begin(p), "sequencer:1: no")
	require.Empty(t, s.network.Eras())
	delete(s.refuses, s.seats(wire.RoleSequencer)[0])
	require.NoError(t, s.begin(p))
}

func TestWhatARecoveryHasGivenUpIsNotKeptByTheNext(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	require.NoError(t, s.begin(s.plan(recovery.Wishes{})))
	s.each(wire.RoleSequencer, 6, 7, func(l *wire.LogState) { s.hold(l, lastSlot) })
	require.EqualValues(t, 500, s.plan(recovery.Wishes{}).Era.Kept.Last().Slot)
}

func TestANodeThatGotItsSeatInALostSlotKeepsIt(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	seat := s.lose(wire.RoleStorage, 3, 4)[0]
	amended := s.network.Amended(wire.Amendment{Slot: 600, Change: wire.Change{Revision: 1, Seat: &seat}})
	header := s.header(600)
	header.Registry = amended.Registry()
	require.NoError(t, s.network.Learn(&wire.ProvenRegistry{
		Header: header, Finality: s.votes(wire.Finalize, &header), Amendments: amended.Amendments(),
	}))
	s.nodes[seat.Member] = &wire.LogState{Era: s.network.ID, Slot: lastSlot, Complete: lastSlot}
	require.Len(t, recovery.Undone(s.network, 500), 1)
	require.NoError(t, s.begin(s.plan(recovery.Wishes{})))
	require.Equal(t, seat, s.network.Entry(seat.ID()))
}

func TestRestoredNodesAreFoundAtNewAddresses(t *testing.T) {
	s := newStage(t)
	s.restore(500)
	var w recovery.Wishes
	var moved []recovery.Node
	for _, id := range s.seats(wire.RoleSequencer) {
		seat := s.network.Entry(id)
		state := s.nodes[seat.Member]
		delete(s.nodes, seat.Member)
		seat.Address = newAddress(id)
		s.nodes[seat.Member], w.Seats, moved = state, append(w.Seats, seat), append(moved, recovery.Node{ID: id, Member: seat.Member})
	}
	_, err := s.survey().Plan(w)
	require.ErrorIs(t, err, recovery.ErrNoLog)
	p, err := s.survey(moved...).Plan(w)
	require.NoError(t, err)
	require.Equal(t, w.Seats, recovery.Seats(&p.Era))
}

func TestNoPlanRetiresNodesThatHaveComeBackWithWhatTheOthersLack(t *testing.T) {
	for name, harm := range map[string]func(*stage) []wire.SeatChange{
		"too few storage nodes stay": func(s *stage) []wire.SeatChange { return s.lose(wire.RoleStorage, 3, 12) },
		"those that stay lack batches": func(s *stage) []wire.SeatChange {
			s.each(wire.RoleStorage, 0, 6, func(l *wire.LogState) { l.Complete, l.Owed = 300, 40 })
			return s.lose(wire.RoleStorage, 9, 12)
		},
		"the sequencers that stay lack old slots": func(s *stage) []wire.SeatChange {
			s.each(wire.RoleSequencer, 0, 4, func(l *wire.LogState) { l.Lacks = true })
			return s.lose(wire.RoleSequencer, 4, 7)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			all := maps.Clone(s.nodes)
			wishes := recovery.Wishes{Seats: harm(s)}
			p := s.plan(wishes)
			require.NoError(t, s.survey().Fits(p.Recovery))
			s.nodes = all
			require.ErrorIs(t, s.begin(p), recovery.ErrStale)
			require.Zero(t, s.asked)
			_, err := s.survey().Plan(wishes)
			require.ErrorContains(t, err, "replace those later")
		})
	}
}

func TestAStorageNodeThatTheOthersCanDoWithoutIsReplacedThoughItAnswers(t *testing.T) {
	s := newStage(t)
	all := maps.Clone(s.nodes)
	seats := s.lose(wire.RoleStorage, 9, 12)
	s.nodes = all
	require.NoError(t, s.begin(s.plan(recovery.Wishes{Seats: seats})))
}

func TestARecordThatNoSurveyWouldGiveBeginsNoEra(t *testing.T) {
	for name, edit := range map[string]func(*wire.Era){
		"its date":     func(e *wire.Era) { e.Time = math.MaxUint64 },
		"its wait":     func(e *wire.Era) { e.LostUntil = e.Time.Add(time.Hour) },
		"dropped eras": func(e *wire.Era) { e.Dropped = []wire.DroppedEra{{Shared: 1}} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			p := s.plan(recovery.Wishes{})
			edit(&p.Era)
			p.Approvals = nil
			p.Approve(s.network, sim.AdminKey)
			require.ErrorIs(t, s.begin(p), recovery.ErrStale)
			require.Zero(t, s.asked)
		})
	}
}
