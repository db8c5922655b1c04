package resolve_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// The first call stands aside, and the second waits in its sender's line. Either leaves room for the third, but not both.
func TestALaterCallLeavesRoomForAllOfItsSendersEarlierOnes(t *testing.T) {
	for _, kind := range []func(*resolve.Config){func(*resolve.Config) {}, contended} {
		for _, change := range []op{take(0, 4), add(0, app.MaxCounter/5*2)} {
			s := newStory(t, kind)
			s.bundle(2, 2, set(1, 1))
			subs := []*submission{s.send(1, 1, legs{1: {change}, 3: nil}), s.tx(1, change, get(1))}
			last := s.tx(1, change)
			s.late(2, 4)
			s.run(4)
			require.Equal(t, map[string]int{"committed": 2}, s.endings(subs))
			require.Equal(t, map[string]int{"failed": 1}, s.endings([]*submission{last}))
		}
	}
}

// The first call waits for a price, which is 1 in its rehearsal and 7 by its turn.
func TestAWaitingTransactionThatComesToNeedMoreLosesNoFundsToALaterOne(t *testing.T) {
	for _, kind := range []func(*resolve.Config){func(*resolve.Config) {}, contended} {
		s := newStory(t, kind)
		s.bundle(2, 2, set(1, 1))
		s.tx(3, set(1, 7))
		earlier, later := s.tx(1, get(1), op{Do: "pay"}), s.tx(1, take(0, 4))
		s.run(1)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.run(1)
		s.expect(later, wire.Committed, 1)
		s.expect(earlier, wire.Conflict, 2)
	}
}

// The first call waits for a price, which is 1 in its rehearsal and 4 by its turn. The last fits beside the claims of the
// first two, but the first then takes what was left for the second.
func TestAMiddleCallLosesNoFundsToALaterOneWhenTheFirstTakesMore(t *testing.T) {
	for _, kind := range []func(*resolve.Config){func(*resolve.Config) {}, contended} {
		s := newStory(t, kind)
		s.bundle(2, 2, set(1, 1))
		s.tx(3, set(1, 4))
		first, middle, last := s.tx(1, get(1), op{Do: "pay"}), s.tx(1, take(0, 3), get(1)), s.tx(1, take(0, 5))
		s.run(2)
		s.expect(last, wire.Committed, 1)
		s.expect(first, wire.Committed, 2)
		s.expect(middle, wire.Conflict, 2)
	}
}

// The leg's forecast takes 1 from key 0. By its turn a stranger has changed key 1, and it adds 5.
func TestATakeWaitsForALegThatMayYetAddToItsCounter(t *testing.T) {
	for _, kind := range []func(*resolve.Config){func(*resolve.Config) {}, contended} {
		s := newStory(t, kind)
		s.tx(2, set(1, 1))
		subs := []*submission{s.send(1, 1, legs{1: {get(1), {Do: "trade"}}, 2: nil}), s.bundle(1, 3, take(0, firstCount+5))}
		s.tx(2, set(1, 5))
		s.run(6)
		require.Equal(t, map[string]int{"committed": 2}, s.endings(subs))
	}
}

// With the most of its amount the leg would take more than it adds.
func TestATakeWaitsForALegWhoseOpenAmountMayLeaveMore(t *testing.T) {
	s := newStory(t)
	s.sendOpen(1, 1, 0, 20, op{takeAmount, 0, 0}, add(0, 16))
	later := s.tx(1, take(0, firstCount+1))
	s.run(3)
	s.expect(later, wire.Committed, 3)
}

// The holder takes 1 from key 0. After the stranger's bundle it would add 5, for lack of which the later call has failed.
func TestAHolderComesToAddNothingThatALaterCallHasLacked(t *testing.T) {
	s := newStory(t)
	s.tx(2, set(1, 1))
	leg, later := s.bundle(1, 2, get(1), op{Do: "trade"}), s.tx(1, take(0, firstCount+5))
	s.bundle(2, 3, set(1, 5))
	s.late(2, 4)
	s.run(4)
	s.expect(later, wire.Failed, 1)
	s.expect(leg, wire.Committed, 5)
	require.EqualValues(t, firstCount-1, s.count(0))
}

// Some calls pay or earn a price that a stranger changes after their rehearsals. Their N is what it comes to.
func TestNoCallLosesRoomToALaterOneWhenPricesMove(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1903, 2065, 4598} // in these the middle call is passed while it stands aside, and then joins the line
	const firstTrades = 1 << 20
	for seed := range uint64(300) {
		seeds = append(seeds, seed, firstTrades+seed)
	}
	for _, seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		s, price := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = seed%2 == 0, []wire.ChainID{1, 2, 3, 4} }), 1+r.Uint64N(5)
		s.bundle(2, 2, set(1, 1))
		s.tx(3, set(1, price))
		var subs []*submission
		for range 3 + r.IntN(3) {
			plain := take(0, 1+r.Uint64N(4))
			ops := [][]op{{get(1), {"pay", 0, price}}, {plain, get(1)}, {plain}}[r.IntN(3)]
			if seed >= firstTrades && r.IntN(3) == 0 {
				ops = [][]op{{get(1), {"trade", 0, price}}, {take(0, firstCount+r.Uint64N(3))}}[r.IntN(2)]
			}
			if r.IntN(2) == 0 {
				subs = append(subs, s.send(1, []wire.ChainID{0, 1, 3}[r.IntN(3)], legs{1: ops, 3: nil}))
			} else {
				subs = append(subs, s.tx(1, ops...))
			}
		}
		s.late(wire.ChainID(2+r.IntN(2)), 2+r.IntN(4))
		require.NoError(t, s.chains[1].restore(s.slot))
		s.run(longestWait)
		s.requireRoomInOrder(subs, seed)
	}
}

// Both of the first two calls are watched for further keys. The leg comes to set key 2, to which the transaction has added.
func TestUnderTheFourthRulesATransactionAbortsNoLegThatItOvertakesOnAContendedChain(t *testing.T) {
	s := newStory(t, contended)
	s.under(fourthRules)
	s.bundle(2, 2, set(3, 1))
	leg := s.send(1, 1, legs{1: {{"hop", 0, 4}}, 3: nil})
	waiting, later := s.tx(1, get(3)), s.tx(1, add(2, 1))
	s.tx(3, set(0, 2))
	s.late(2, 5)
	s.run(4)
	s.expect(later, wire.Committed, 1)
	require.Equal(t, map[string]int{"committed": 2}, s.endings([]*submission{leg, waiting}))
}

// If the leg committed, it would undo its sender's later call. So it ends as on any other chain.
func TestOnAContendedChainATransactionAbortsOnlyALegThatStraysOntoItsKey(t *testing.T) {
	for added, want := range map[int]wire.Cause{2: wire.Conflict, 4: wire.Committed} {
		for _, isContended := range []bool{true, false} {
			s := newStory(t, func(c *resolve.Config) { c.Contended = isContended })
			s.bundle(2, 2, set(3, 1))
			leg := s.send(1, 1, legs{1: {{"hop", 0, 4}}, 3: nil})
			waiting, later := s.tx(1, get(3)), s.tx(1, add(added, 1))
			s.tx(3, set(0, 2))
			s.late(2, 5)
			s.run(4)
			s.expect(later, wire.Committed, 1)
			s.expect(leg, want, 3)
			require.True(t, s.committed(waiting))
		}
	}
}

// sendChanges has one sender change key 0 in every kind of call, some of which wait for strangers' keys.
func (s *story) sendChanges(r *rand.Rand, onlyLegs bool) (subs []*submission) {
	for range 8 {
		s.bundle(2, wire.ChainID(2+r.IntN(3)), set(1+r.IntN(3), 1))
		ops := []op{take(0, 1+r.Uint64N(4))}
		if r.IntN(4) == 0 {
			ops[0].Do = "add"
		}
		if other := 1 + r.IntN(3); r.IntN(2) == 0 {
			ops = append(ops, []op{get(other), set(other, 1), add(other, 1)}[r.IntN(3)])
		}
		if other := wire.ChainID(2 + r.IntN(3)); onlyLegs || r.IntN(3) > 0 {
			subs = append(subs, s.send(1, []wire.ChainID{0, 1, other}[r.IntN(3)], legs{1: ops, other: nil}))
		} else {
			subs = append(subs, s.tx(1, ops...))
		}
		if r.IntN(4) == 0 {
			s.late(wire.ChainID(1+r.IntN(4)), 2+r.IntN(3))
		}
	}
	s.run(2 * longestWait)
	return subs
}

// requireRoomInOrder requires that a Take fails only if the calls before it left too little. Where transactions may overtake
// legs, a leg may also fail once a later transaction has taken first, and a transaction may lack what a leg had yet to add.
func (s *story) requireRoomInOrder(subs []*submission, seed uint64) {
	c := s.chains[1]
	ended := func(sub *submission) int {
		return slices.IndexFunc(c.history, func(f final) bool { return f.ID == sub.id })
	}
	overtook := func(tx, leg int) bool {
		return c.config.Contended && tx > leg && len(subs[tx].scripts) == 1 && len(subs[leg].scripts) > 1 &&
			ended(subs[tx]) < ended(subs[leg])
	}
	changeOf := func(sub *submission) op {
		ops := sub.scripts[1].Ops
		change := ops[slices.IndexFunc(ops, func(o op) bool { return o.Key == 0 })]
		if change.Do == "trade" && change.N > 1 {
			return add(0, change.N)
		}
		return change
	}
	for i, sub := range subs {
		if c.history[ended(sub)].Reason.Name != app.ErrInsufficient.Code {
			continue
		}
		count, excused := int64(firstCount), false
		for j, other := range subs {
			switch change := changeOf(other); {
			case c.history[ended(other)].Reason.Cause != wire.Committed:
			case change.Do == "add" && j < i && !overtook(i, j):
				count += int64(change.N)
			case change.Do != "add" && j < i:
				count -= int64(change.N)
			case change.Do != "add" && overtook(j, i):
				excused = true
			}
		}
		require.True(s.t, excused || count < int64(changeOf(sub).N), "seed %d, call %d", seed, i)
	}
}

// On a contended chain the sender has no transactions, so nothing may overtake.
func TestNoTakeFailsThatItsSendersEarlierCallsLeftRoomFor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		hot := seed%3 == 0
		s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = hot, []wire.ChainID{1, 2, 3, 4} })
		s.requireRoomInOrder(s.sendChanges(rand.New(rand.NewPCG(seed, 0)), hot), seed)
	}
}

func TestOnAContendedChainOnlyALegLosesRoomAndOnlyToATransaction(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		s := newStory(t, contended)
		s.requireRoomInOrder(s.sendChanges(rand.New(rand.NewPCG(seed, 0)), false), seed)
	}
}

// A stranger holds key 1, so the sender's transactions that read it wait, among deciding legs that wait for their turn.
func TestOnAContendedChainNoTransactionLosesRoomToALaterOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newStory(t, contended)
		s.bundle(2, 2, set(1, 1))
		var subs []*submission
		for range 5 {
			ops := []op{take(0, 1+r.Uint64N(4)), get(1)}[:1+r.IntN(2)]
			if r.IntN(3) == 0 {
				subs = append(subs, s.send(1, 1, legs{1: ops, 3: nil}))
			} else {
				subs = append(subs, s.tx(1, ops...))
			}
		}
		s.late(2, 2+r.IntN(4))
		s.run(10)
		s.requireRoomInOrder(subs, seed)
	}
}

// The leg's forecast fails at key 1, which holds 10 until a stranger changes it, and so misses the change of key 0.
func TestALegThatOutrunsItsForecastLosesNoRoomToALaterCall(t *testing.T) {
	const half = app.MaxCounter / 2
	for _, c := range []struct{ leg, later op }{
		{take(0, 6), take(0, 6)}, {add(0, half), add(0, half)}, {add(0, 6), take(0, firstCount+6)},
	} {
		s := newStory(t)
		s.tx(2, add(1, 1))
		leg := s.send(1, 1, legs{1: {get(1), c.leg}, 2: nil})
		s.tx(1, c.later)
		s.tx(2, add(1, 1))
		s.run(3)
		s.expect(leg, wire.Conflict, 3)
	}
}

func TestALegThatAStrangerLeftShortStillFails(t *testing.T) {
	s := newStory(t)
	leg := s.send(1, 1, legs{1: {get(1), take(0, 6)}, 2: nil})
	s.tx(1, take(0, 1))
	s.tx(2, take(0, 6))
	s.run(3)
	s.expect(leg, wire.Failed, 3)
}

// The first call waits for key 0. With 9 there it would set key 1, but a stranger leaves 2, and then it sets key 2.
func TestAWaitingCallTakesNoCounterThatALaterCallHasChanged(t *testing.T) {
	for changed, want := range map[int]wire.Cause{2: wire.Conflict, 3: wire.Committed} {
		s := newStory(t)
		s.bundle(2, 2, set(0, 9))
		s.tx(3, set(0, 2))
		earlier, later := s.tx(1, op{"hop", 0, 4}), s.tx(1, add(changed, 1))
		s.run(1)
		require.NoError(t, s.chains[1].restore(s.slot))
		s.run(1)
		s.expect(later, wire.Committed, 1)
		s.expect(earlier, want, 2)
		require.EqualValues(t, firstCount+1, s.count(changed))
	}
}

// The leg reads 9 from key 0, and so sets key 1. After the other bundle it would set key 2.
func TestAHolderTakesNoCounterThatALaterCallHasChanged(t *testing.T) {
	s := newStory(t)
	leg := s.bundle(1, 2, op{"hop", 0, 4})
	s.tx(1, add(2, 1))
	s.bundle(2, 3, set(0, 2))
	s.late(2, 4)
	s.run(4)
	s.expect(leg, wire.Committed, 5)
	require.EqualValues(t, firstCount+1, s.count(2))
}
