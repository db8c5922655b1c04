package resolve_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// With the default parameters, a bundle of slot 1 is withdrawn from in these slots. The log answers in the next.
const silentTurn, stalledTurn = 17, 51

func newCastingStory(t *testing.T, edits ...func(*resolve.Config)) *story {
	s := newStory(t, edits...)
	s.casts = true
	return s
}

// mendedByWithdrawals is mendedSinceFourth for a promise that holds from version 6 on.
func mendedByWithdrawals(t *testing.T, held func(*story) bool, edits ...func(*resolve.Config)) {
	for _, rules := range pinned.Versions[wire.Rules]() {
		t.Run(fmt.Sprint(rules), func(t *testing.T) {
			s := newCastingStory(t, edits...)
			s.under(rules)
			s.digests = pinned.Sum(t, rules)
			require.Equal(t, rules.Since6(), held(s))
		})
	}
}

// withdrawals counts those on their way to the log.
func (s *story) withdrawals() (count int) {
	for _, r := range s.mail {
		count += len(r.Withdrawals)
	}
	return count
}

// expectEverywhere checks that all a bundle's chains give it one ending.
func (s *story) expectEverywhere(sub *submission, cause wire.Cause, slot wire.Slot) final {
	s.t.Helper()
	want := s.expect(sub, cause, slot)
	for _, id := range sub.header.Chains() {
		require.True(s.t, slices.ContainsFunc(s.chains[id].history, func(f final) bool {
			return f.ID == sub.id && f.slot == slot && f.Reason == want.Reason && f.Culprit == want.Culprit
		}), "chain %d", id)
	}
	return want
}

func TestAFalseClaimBesideASilentChainKeepsNoFundedBundleOut(t *testing.T) {
	mendedByWithdrawals(t, func(s *story) bool {
		s.cutOff = 3
		s.send(1, 2, legs{1: {take(0, firstCount)}, 2: {take(0, 100)}, 3: nil})
		funded := s.bundle(2, 2, take(0, 1))
		s.run(int(s.params.Deadline) + 5)
		return s.committed(funded)
	})
}

// Chain 1 has a pool, 3 decides, and 2 is dead. Bundles that do not touch it come every ten slots.
func TestADeadChainsBundlesAbortNoOthersAtAPool(t *testing.T) {
	for name, later := range map[string]int{"sent at once": 0, "that keep coming": 10} {
		t.Run(name, func(t *testing.T) {
			mendedByWithdrawals(t, func(s *story) bool {
				s.cutOff = 2
				doom := func(count int) {
					for range count {
						s.send(byte(1+s.made%99), 3, legs{1: {set(0, 1)}, 2: nil, 3: nil})
					}
				}
				doom(resolve.DefaultLimits()[resolve.LegsPerGroup])
				var others []*submission
				for ; s.slot < s.params.Deadline; s.run(10) {
					others = append(others, s.send(byte(100+len(others)), 3, legs{1: {set(0, 2)}, 3: nil, 4: nil}))
					doom(later)
				}
				s.run(20)
				prompt := s.endings(others)["committed"] == 20
				s.run(20) // the pinned sums cover these slots too
				return prompt
			})
		})
	}
}

func TestAParkedLegHoldsUpItsSenderOnlyUntilTheOtherChainIsOverdue(t *testing.T) {
	mendedByWithdrawals(t, func(s *story) bool {
		s.cutOff = 2
		s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
		later := s.tx(1, set(0, 2))
		s.run(silentTurn + 1)
		return s.endings([]*submission{later})["committed"] == 1
	})
}

func TestAWithdrawalEndsTheBundleOnAllItsChains(t *testing.T) {
	s := newCastingStory(t)
	s.cutOff = 2
	stuck, waiter := s.send(1, 3, legs{1: {set(0, 1)}, 2: nil, 3: nil}), s.tx(2, get(0))
	s.run(silentTurn)
	require.NoError(t, s.chains[1].restore(s.slot))
	s.run(1)
	end := s.expectEverywhere(stuck, wire.TimedOut, silentTurn+1)
	require.Equal(t, wire.Withdrawn, end.Reason)
	require.EqualValues(t, 2, end.Culprit)
	s.expect(waiter, wire.Committed, silentTurn+1)
}

func TestTheLogsOrderDecidesBetweenAWithdrawalAndTheLastYes(t *testing.T) {
	for name, c := range map[string]struct {
		yesLands wire.Slot
		decider  wire.ChainID
		cause    wire.Cause
		slot     wire.Slot
	}{
		"the yes is in the same block":     {silentTurn + 1, 0, wire.Committed, silentTurn + 1},
		"it leaves the deciding leg alone": {silentTurn + 1, 3, wire.Committed, silentTurn + 2},
		"the yes comes a slot later":       {silentTurn + 2, 0, wire.TimedOut, silentTurn + 1},
		"the deciding leg then never runs": {silentTurn + 2, 3, wire.TimedOut, silentTurn + 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCastingStory(t)
			s.cutOff = 2
			bundle := s.send(1, c.decider, legs{1: {set(0, 1)}, 2: {set(0, 1)}, 3: {set(0, 1)}})
			s.tx(2, get(0))
			s.run(int(c.yesLands) - 1)
			s.cutOff, s.mail = 0, append(s.mail, *s.chains[2].dense.Unconfirmed()[0])
			s.run(5)
			s.expectEverywhere(bundle, c.cause, c.slot)
			require.NoError(t, s.chains[2].stopped)
		})
	}
}

func TestNoChainWithdrawsWithoutNeedOrFromADecidingLeg(t *testing.T) {
	for name, send := range map[string]func(*story) *submission{
		"no call waits": func(s *story) *submission { return s.bundle(1, 2, set(0, 1)) },
		"only the deciding leg is missing": func(s *story) *submission {
			defer s.tx(2, get(0))
			return s.send(1, 2, legs{1: {set(0, 1)}, 2: nil, 3: nil})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCastingStory(t)
			s.cutOff = 2
			stuck := send(s)
			for range s.params.Deadline + 1 {
				s.run(1)
				require.Zero(t, s.withdrawals())
			}
			s.expect(stuck, wire.TimedOut, s.params.Deadline+1)
		})
	}
}

// Chain 2 reports, but its leg waits for a bundle whose deciding chain is dead.
func TestALegThatOnlyWaitsKeepsItsWholeWait(t *testing.T) {
	s := newCastingStory(t, func(c *resolve.Config) { c.Limits[resolve.LegsPerGroup] = 1 })
	s.cutOff = 3
	s.send(1, 3, legs{2: {set(0, 1)}, 3: nil})
	slow := s.send(2, 0, legs{1: {set(0, 1)}, 2: {set(0, 2)}})
	s.tx(3, get(0))
	s.run(silentTurn)
	require.Equal(t, 1, s.withdrawals())
	s.run(stalledTurn)
	s.expectEverywhere(slow, wire.Conflict, 2+longestWait)
}

// Chain 2 reports, but a gateway has kept the leg from it.
func TestAChainThatReportsButNeverVotesHoldsNoKeyForLong(t *testing.T) {
	s := newCastingStory(t)
	stuck := s.bundle(1, 2, set(0, 1))
	s.pending[0].garbled = 2
	waiter := s.tx(2, get(0))
	sent := 0
	for range stalledTurn + 1 {
		s.run(1)
		sent += s.withdrawals()
	}
	require.Equal(t, wire.WithdrawalsPerLeg, sent)
	s.expect(stuck, wire.TimedOut, stalledTurn+1)
	s.expect(waiter, wire.Committed, stalledTurn+1)
}

func TestAWithdrawalThatMissesTheLogIsRepeated(t *testing.T) {
	s := newCastingStory(t)
	s.cutOff = 2
	stuck := s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
	s.tx(1, set(0, 2))
	s.run(silentTurn)
	require.Equal(t, 1, s.withdrawals())
	s.mail = nil
	s.run(int(s.params.ReportAge) + 1)
	s.expect(stuck, wire.TimedOut, silentTurn+s.params.ReportAge+1)
}
