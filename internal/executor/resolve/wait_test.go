package resolve_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// longestWait is a leg's, with the default parameters.
const longestWait = 30

// A dead chain's bundle holds 5 of the 9 in key 0, and all of key 3.
func TestACallWaitsOnlyForItsSendersCallsThatItDependsOn(t *testing.T) {
	const room = app.MaxCounter - firstCount
	short := take(0, 6)
	for name, c := range map[string]struct {
		slow, later []op
		waits       bool
	}{
		"other counters":                   {[]op{short}, []op{take(1, 1), add(2, 1)}, false},
		"other keys":                       {[]op{short}, []op{get(1), set(2, 1)}, false},
		"adds to the short counter":        {[]op{short}, []op{add(0, 1)}, false},
		"takes from the short counter":     {[]op{short}, []op{take(0, 1)}, true},
		"room for both":                    {[]op{short, take(1, 4)}, []op{take(1, 5)}, false},
		"room for one":                     {[]op{short, take(1, 5)}, []op{take(1, 5)}, true},
		"room for one Add":                 {[]op{short, add(1, room)}, []op{add(1, 1)}, true},
		"spends what the slow one adds":    {[]op{short, add(1, 5)}, []op{take(1, firstCount+1)}, true},
		"reads what the slow one adds":     {[]op{short, add(1, 5)}, []op{get(1)}, true},
		"counts past a blocked read":       {[]op{get(3), set(1, 1)}, []op{take(2, 1)}, false},
		"adds to what the slow one sets":   {[]op{get(3), set(1, 1)}, []op{add(1, 1)}, true},
		"both use more than counters":      {[]op{get(3)}, []op{get(1)}, true},
		"fails, but may be paid meanwhile": {[]op{get(3)}, []op{take(1, firstCount+1)}, true},
		"the slow one's keys are unknown":  {[]op{short, add(1, 1), get(1)}, []op{add(2, 1)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.cutOff = 2
			s.bundle(1, 2, take(0, 5), set(3, 1))
			slow, later := s.tx(1, c.slow...), s.tx(1, c.later...)
			s.run(1)
			require.NoError(t, s.chains[1].restore(s.slot))
			_, open := s.first().Open(later.id)
			require.Equal(t, c.waits, open)
			s.run(200)
			history := s.chains[1].history
			require.Len(t, history, 3)
			require.Equal(t, c.waits, history[1].ID == slow.id)
		})
	}
}

func TestACallGoesOnOnceTheCallThatItDependsOnHas(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(2, 2, take(0, 5))
	s.bundle(3, 3, take(1, 5))
	s.tx(1, take(0, 5))
	s.tx(1, take(1, 4), take(1, 4))
	last := s.tx(1, take(1, 1))
	s.run(2)
	s.expect(last, wire.Committed, 2)
}

func TestAPaymentDoesNotYieldToItsPayeesWaitingCall(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 2, take(0, 5))
	spends, pays := s.tx(1, take(0, 6)), s.bundle(2, 3, add(0, 2))
	s.run(2)
	s.expect(pays, wire.Committed, 2)
	s.expect(spends, wire.Committed, 2)
}

func TestATakeDoesNotWaitForTheGainsOfLaterBundles(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.send(1, 0, legs{1: {add(0, 5)}, 3: {take(0, 100)}})
	spends := s.tx(2, take(0, firstCount+1))
	s.bundle(3, 2, add(0, 5))
	s.run(2)
	s.expect(spends, wire.Failed, 2)
}

func TestALegsWaitIsBounded(t *testing.T) {
	s := newStory(t)
	s.cutOff = 2
	s.bundle(1, 2, take(0, 5), take(1, 5))
	blocked, waiter := s.bundle(2, 3, take(0, 5)), s.tx(3, take(1, 5))
	behind, yields := s.bundle(3, 3, take(1, 1)), s.bundle(4, 3, take(1, 1))
	s.run(201)
	s.expect(blocked, wire.Conflict, 2+longestWait)
	s.expect(behind, wire.Conflict, 2+longestWait)
	s.expect(yields, wire.Committed, 2+longestWait)
	s.expect(waiter, wire.Committed, 201)
}

// Each caller sends its next bundle when the last has ended. One contended chain decides, and the other holds a key for
// two bundles at a time, or for one if they have the same signer. Either way the queue is 32 rounds long, and no round is idle.
func TestBundlesThroughTwoContendedChainsWaitTheirTurn(t *testing.T) {
	for _, c := range []struct{ signers, perRound int }{{256, 2}, {1, 1}} {
		s := newStory(t, limit(resolve.LegsPerGroup, 2), func(c *resolve.Config) {
			c.Contended, c.HoldsFor = true, []wire.ChainID{1, 2}
		})
		for range 300 {
			for s.made < len(s.chains[1].history)+32*c.perRound {
				s.send(byte(s.made%c.signers), 2, legs{1: {set(0, 1)}, 2: {set(0, 1)}})
			}
			s.run(1)
		}
		history := s.chains[1].history
		require.Greater(t, len(history), 145*c.perRound)
		require.False(t, slices.ContainsFunc(history, func(f final) bool { return f.Reason.Cause != wire.Committed }))
	}
}

func TestAnOverfullQueueGrantsNoHoldTooLateToBeDecided(t *testing.T) {
	s := newStory(t, limit(resolve.LegsPerGroup, 1))
	for range 400 {
		s.send(byte(s.slot), 2, legs{1: {set(0, 1)}, 2: nil})
		s.send(byte(s.slot), 2, legs{1: {set(0, 1)}, 2: nil})
		s.run(1)
	}
	causes := map[wire.Cause]int{}
	for _, f := range s.chains[1].history {
		causes[f.Reason.Cause]++
	}
	require.Zero(t, causes[wire.TimedOut])
	require.Greater(t, causes[wire.Committed], 190, "one in each round of two slots")
}

// The false claims name their other chain as the deciding one, where they fail.
func TestAFloodOfSmallFalseClaimsKeepsNoFundedBundleOut(t *testing.T) {
	s := newStory(t)
	var funded *submission
	for s.slot < 100 {
		for range 8 {
			s.send(byte(1+s.made%200), 2, legs{1: {take(0, 1)}, 2: {take(0, 100)}})
		}
		if s.slot == 20 {
			funded = s.bundle(0, 2, take(0, 2))
		}
		s.run(1)
	}
	s.expect(funded, wire.Committed, 24)
}

// One payment has no yes to show, and the other needs more than the flood frees in a slot.
func TestAFloodOfSmallFalseClaimsKeepsNoOtherPaymentOut(t *testing.T) {
	const sentAt = 33
	for name, c := range map[string]struct {
		claims  int // in a slot
		decider wire.ChainID
		amount  uint64
	}{"whose paying chain decides": {8, 2, 2}, "that needs the whole counter": {16, 0, firstCount}} {
		t.Run(name, func(t *testing.T) {
			ending := func(claims int) map[string]int {
				s := newStory(t)
				flood := func(claims int) {
					for range claims {
						s.send(byte(1+s.made%200), 2, legs{1: {take(0, 1)}, 2: {take(0, 100)}})
					}
					s.run(1)
				}
				flood(claims / 4) // so that the claims do not all end in one slot
				for s.slot < sentAt {
					flood(claims)
				}
				funded := []*submission{s.send(0, c.decider, legs{1: {take(0, c.amount)}, 2: nil})}
				for s.endings(funded)["open"] > 0 && s.slot < sentAt+s.params.Deadline {
					flood(claims)
				}
				return s.endings(funded)
			}
			require.Equal(t, map[string]int{"committed": 1}, ending(0))
			var broken error
			if got := ending(c.claims); got["committed"] == 0 {
				require.Equal(t, map[string]int{"conflict": 1}, got)
				broken = errors.New("claims without funds took the counter in turn until the funded bundle gave up")
			}
			knownbug.Shows(t, broken)
		})
	}
}

// endsOfLongWaits has a key come free in slot 201, after waits of many lengths. The leg's report then takes some slots.
func endsOfLongWaits(t *testing.T, patience wire.Slot, reportSlots int) map[wire.Cause]int {
	causes := map[wire.Cause]int{}
	for waits := 95; waits <= 120; waits++ {
		s := newStory(t, limit(resolve.LegsPerGroup, 1), func(c *resolve.Config) { c.Params.Patience = patience })
		s.cutOff = 2
		s.bundle(1, 2, set(0, 1))
		s.run(200 - waits)
		late := s.send(2, 3, legs{1: {set(0, 2)}, 3: nil})
		s.run(waits + 1)
		slow := s.mail
		s.mail = nil
		s.run(reportSlots - 1)
		s.mail = append(s.mail, slow...)
		s.run(200)
		for _, f := range s.chains[1].history {
			if f.ID == late.id {
				causes[f.Reason.Cause]++
			}
		}
	}
	return causes
}

func TestALongWaitLeavesItsReportTimeThoughThePatienceIsShort(t *testing.T) {
	require.Equal(t, map[wire.Cause]int{wire.Committed: 6, wire.Conflict: 20}, endsOfLongWaits(t, 2, 5))
}

func TestALongWaitAndASlowReportEndAsAConflict(t *testing.T) {
	usual := wire.DefaultParams()
	for _, reportSlots := range []wire.Slot{usual.ReportAge / 3, usual.ReportAge} {
		causes := endsOfLongWaits(t, usual.Patience, int(reportSlots))
		require.Equal(t, 26, causes[wire.Committed]+causes[wire.Conflict], causes)
	}
}

func TestADecidingLegSaysNoIfAnothersWaitHasTakenItsTurn(t *testing.T) {
	mendedSinceFourth(t, func(s *story) bool {
		s.cutOff = 2
		s.bundle(1, 2, set(0, 1))
		s.run(105)
		late := s.send(2, 3, legs{1: {set(0, 2)}, 3: nil})
		s.run(96)
		slow := s.mail
		s.mail = nil
		s.run(30)
		s.mail = append(s.mail, slow...)
		s.run(100)
		return s.endings([]*submission{late})["conflict"] == 1
	}, limit(resolve.LegsPerGroup, 1))
}

// The bundle's other leg waits until slot 201, which leaves the deciding leg less than its longest wait.
func TestADecidingLegThatWaitsPastItsLastTurnSaysNo(t *testing.T) {
	mendedSinceFourth(t, func(s *story) bool {
		s.cutOff = 2
		s.send(1, 0, legs{2: nil, 3: {take(0, firstCount)}})
		s.run(102)
		s.bundle(2, 2, set(0, 1))
		late := s.send(3, 1, legs{1: {set(0, 2)}, 3: {take(0, 1)}})
		s.run(201)
		return s.endings([]*submission{late})["conflict"] == 1
	})
}
