package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestASendersLaterLegJoinsNoGroupWithItsEarlierOne(t *testing.T) {
	for _, contended := range []bool{false, true} {
		s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = contended, []wire.ChainID{1, 2, 3} })
		subs := twoLegsOnOneKey(s)
		s.expect(subs[0], wire.Committed, 5)
		s.expect(subs[1], wire.Committed, 6)
		require.EqualValues(t, 2, s.count(0))
	}
}

func TestTwoLegsOfASenderDoNotMeetThroughAGroupsOtherKey(t *testing.T) {
	s := newStory(t)
	s.bundle(2, 3, set(1, 1))
	first, second := s.bundle(1, 2, set(0, 1)), s.bundle(1, 3, set(1, 2), set(0, 2))
	s.late(2, 4)
	s.run(4)
	s.expect(first, wire.Committed, 5)
	s.expect(second, wire.Committed, 6)
}

func TestADecidingLegKeepsItsPlaceInItsSendersLine(t *testing.T) {
	s := newStory(t)
	subs := aDecidingLegAndATransaction(s)
	s.expect(subs[0], wire.Committed, 3)
	s.expect(subs[1], wire.Failed, 3)
}

func TestADecidingLegHoldsUpOnlyWhatDependsOnItAndOnlyUntilItsLastTurn(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.send(1, 1, legs{1: {take(0, 8)}, 2: nil})
	free, dependent := s.tx(1, take(1, 5)), s.tx(1, take(0, 5))
	s.run(130)
	s.expect(free, wire.Committed, 1)
	s.expect(dependent, wire.Committed, 2+s.params.Deadline-s.params.ReportAge)
}

func TestADecidingLegClaimsTheMostOfAnAmountThatItDoesNotKnowYet(t *testing.T) {
	for _, ops := range [][]op{{{takeAmount, 0, 0}}, {{readAmount, 0, 0}, take(0, 9)}} {
		s := newStory(t)
		bundle, later := s.sendOpen(1, 1, 0, 9, ops...), s.tx(1, take(0, 5))
		s.run(3)
		s.expect(bundle, wire.Committed, 3)
		s.expect(later, wire.Failed, 3)
	}
}

func TestANoThatMissesTheLogStaysANo(t *testing.T) {
	s := newStory(t)
	subs := aNoThatMissesTheLog(s)
	require.Equal(t, "insufficient", s.expect(subs[0], wire.Failed, 2+s.params.ReportAge).Reason.Name)
	require.EqualValues(t, 2, s.count(0))
}

func TestANoThatRestedOnUndoneWorkIsWorthRetrying(t *testing.T) {
	s := newStory(t)
	s.cutOff = 1
	s.send(1, 1, legs{1: {take(0, 8)}, 2: nil})
	s.run(2)
	short := s.bundle(2, 3, take(0, 5))
	s.run(int(s.params.ReportAge) - 1)
	s.cutOff = 0
	s.run(3)
	s.expect(short, wire.Conflict, 3+s.params.ReportAge)
}

// The leg reads 9 from key 0, and so sets key 1. With 10 or 2 there it would set key 2.
func TestAnOvertakenLegKeepsToItsKeys(t *testing.T) {
	overtaken := func(t *testing.T) (*story, *submission) {
		s := newStory(t)
		leg := s.bundle(1, 2, op{"hop", 0, 4})
		s.tx(1, set(2, 7))
		return s, leg
	}
	t.Run("in a group", func(t *testing.T) {
		s, leg := overtaken(t)
		s.bundle(2, 3, set(0, 2))
		s.late(2, 4)
		s.run(4)
		s.expect(leg, wire.Committed, 5)
		require.EqualValues(t, 7, s.count(2))
	})
	t.Run("after a missed report", func(t *testing.T) {
		s, leg := overtaken(t)
		s.cutOff = 1
		s.run(int(s.params.ReportAge))
		s.cutOff = 0
		s.run(2)
		s.expect(leg, wire.Conflict, 2+s.params.ReportAge)
	})
}

// The leg reads 9 from key 0, and so sets key 1. With 2 there it would set key 2, for whose 10 the later call has failed.
func TestALegThatAFailedCallHasOvertakenKeepsToItsKeys(t *testing.T) {
	for _, failing := range []op{get(2), take(2, 11)} {
		s := newStory(t)
		s.tx(2, set(2, 10))
		leg, later := s.bundle(1, 2, op{"hop", 0, 4}), s.tx(1, failing)
		s.bundle(2, 3, set(0, 2))
		s.late(2, 4)
		s.run(4)
		s.expect(later, wire.Failed, 1)
		s.expect(leg, wire.Committed, 5)
		require.EqualValues(t, 10, s.count(2))
	}
}

// The leg's forecast sets key 2, but it comes to hold key 3. A later call adds to key 2, and then a stranger's bundle would
// have the leg set that after all.
func TestAHolderDoesNotGoBackToAKeyOfItsOldForecast(t *testing.T) {
	s := newStory(t, contended, limit(resolve.LegsPerGroup, 2))
	s.bundle(2, 2, set(1, 2))
	s.tx(3, set(1, 3))
	leg := s.bundle(1, 3, op{"hop", 1, 4})
	s.bundle(1, 4, add(0, 1)) // which has it make that forecast
	s.run(1)
	kept := s.keepBack(3)
	s.run(1)
	later := s.bundle(1, 4, add(2, 1))
	s.run(2)
	s.bundle(4, 2, set(1, 2))
	s.run(3)
	s.mail = append(s.mail, kept...)
	s.run(4)
	require.Equal(t, map[string]int{"committed": 2}, s.endings([]*submission{leg, later}))
	require.EqualValues(t, firstCount+1, s.count(2))
}

func TestATakeDoesNotFailAfterTheCreditThatCoversIt(t *testing.T) {
	s := newStory(t)
	subs := aTakeAndALaterCredit(s)
	s.expect(subs[2], wire.Committed, 4)
	s.expect(subs[1], wire.Committed, 4)
}

func TestADecidingLegIsNotRehearsedDuringAMigration(t *testing.T) {
	s := newHarshStory(t, wire.NewestRules)
	s.cutOff = 2
	s.bundle(1, 2, add(0, 1)) // which keeps the migration from ending
	s.run(1)
	versions(2)(s)
	runs := s.first().Stats().Runs
	s.send(2, 1, legs{1: {get(1)}, 3: nil})
	s.run(1)
	require.True(t, s.first().Migrating())
	require.Equal(t, runs, s.first().Stats().Runs)
}

func TestThousandsOfASendersDecidingLegsHoldUpNoneOfItsOtherBundles(t *testing.T) {
	s := newStory(t)
	var subs []*submission
	for i := range 3000 {
		subs = append(subs, s.send(1, wire.ChainID(1+i%2), legs{1: {add(0, 1)}, 2: {add(0, 1)}}))
	}
	s.run(3)
	require.Equal(t, map[string]int{"committed": 3000}, s.endings(subs))
}

func TestADeadChainHoldsUpNoCallOfItsSendersOnOtherKeys(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.send(1, 1, legs{1: {set(0, 1), take(3, 1)}, 2: nil})
	s.send(1, 1, legs{1: {set(0, 1), {"send", 2, 0}}, 2: nil}) // whose rehearsal fails
	deciding, holding := s.send(1, 1, legs{1: {set(1, 1)}, 3: nil}), s.bundle(1, 3, get(4), add(3, 1))
	plain := s.tx(1, set(2, 1))
	s.run(3)
	s.expect(plain, wire.Committed, 1)
	s.expect(holding, wire.Committed, 2)
	s.expect(deciding, wire.Committed, 3)
}

func TestATakeWaitsForWhatItsSendersDecidingLegAdds(t *testing.T) {
	s := newStory(t)
	s.send(1, 1, legs{1: {add(0, 5)}, 2: nil})
	later := s.tx(1, take(0, firstCount+5))
	s.run(3)
	s.expect(later, wire.Committed, 3)
}

// The leg reads 9 from key 0, and so would set key 1, as it does with 1 there. With 2 it sets key 2, and with 3 key 3.
func TestADecidingLegTakesNoKeyThatALaterCallHasUsed(t *testing.T) {
	for changed, want := range map[uint64]wire.Cause{1: wire.Committed, 2: wire.Conflict, 3: wire.Committed} {
		s := newStory(t)
		leg := s.send(1, 1, legs{1: {{"hop", 0, 4}}, 2: nil})
		s.send(1, 1, legs{1: {get(5)}, 2: {take(0, 100)}}) // which keeps the later call's keys at first, and then aborts
		s.tx(1, set(2, 7))
		s.tx(2, set(0, changed))
		s.run(1)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.run(2)
		s.expect(leg, want, 3)
		require.EqualValues(t, 7, s.count(2))
	}
}

func TestOnAContendedChainATransactionFollowsItsSendersBundle(t *testing.T) {
	for name, send := range map[string]func(*story) *submission{
		"that waits for its turn": func(s *story) *submission { return s.send(1, 1, legs{1: {set(0, 1)}, 2: nil}) },
		"that waits for a key": func(s *story) *submission {
			s.bundle(2, 2, set(1, 1))
			return s.bundle(1, 3, set(1, 2), set(0, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			mendedSinceFourth(t, func(s *story) bool {
				order, cancel, unrelated := send(s), s.tx(1, set(0, 2)), s.tx(1, add(3, 1))
				s.run(5)
				s.expect(unrelated, wire.Committed, 1)
				return s.committed(order) && s.committed(cancel) && s.rank(order) < s.rank(cancel)
			}, contended, limit(resolve.LegsPerGroup, 1))
		})
	}
}

// The leg reads 9 from key 0, and so would set key 1. By its turn that is 2, so it sets key 2.
func TestOnAContendedChainAnOrderAbortsNoEarlierTradeOfItsSender(t *testing.T) {
	s := newStory(t, func(c *resolve.Config) { c.Contended = true })
	subs := []*submission{s.send(1, 1, legs{1: {{"hop", 0, 4}}, 2: nil}), s.tx(1, set(2, 7))}
	s.tx(2, set(0, 2))
	s.run(3)
	require.Equal(t, map[string]int{"committed": 2}, s.endings(subs))
	require.EqualValues(t, 7, s.count(2))
}
