package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// Each deciding leg adds a price to counters of its own, and the price rises after the forecasts.
func TestRunsPastTheirForecastsCostNoMoreInALongerLine(t *testing.T) {
	t.Parallel()
	const count, counters = 400, 30
	s := newStory(t, contended)
	s.tx(2, set(1, 2))
	var subs []*submission
	for i := range count {
		ops := []op{get(1)}
		for j := range counters {
			ops = append(ops, op{Do: "trade", Key: 100 + counters*i + j})
		}
		subs = append(subs, s.send(1, 1, legs{1: ops, 3: nil}))
	}
	s.bundle(1, 4, add(0, 1))
	s.bundle(2, 2, set(1, 5))
	s.late(2, 4)
	require.NoError(t, s.chains[1].restore(s.slot))
	s.run(4)
	require.Equal(t, map[string]int{"committed": count}, s.endings(subs))
	require.NotZero(t, s.first().Stats().Compared)
	require.Less(t, s.first().Stats().Compared, uint64(count*1024))
}

// The price changes before the legs' turn, so none waits. Only the last leg has a list of later calls' uses.
func TestARunPastItsForecastIsComparedOnlyWithLegsThatHaveAList(t *testing.T) {
	t.Parallel()
	const count = 400
	s := newStory(t)
	s.tx(2, set(1, 2))
	var subs []*submission
	for i := range count {
		subs = append(subs, s.send(1, 1, legs{1: {get(1), {Do: "trade", Key: 100 + i}}, 3: nil}))
	}
	s.tx(1, add(0, 1))
	s.tx(2, set(1, 5))
	s.run(4)
	require.Equal(t, map[string]int{"committed": count}, s.endings(subs))
	require.NotZero(t, s.first().Stats().Compared)
	require.LessOrEqual(t, s.first().Stats().Compared, uint64(count))
}

// The first leg squeezes the last 200 through one counter. The second then takes what was left for the third in another.
func TestALegIsSqueezedHoweverManyLaterOnesAlreadyAre(t *testing.T) {
	s := newStory(t)
	s.tx(2, set(1, 2))
	decide := func(ops ...op) *submission { return s.send(1, 1, legs{1: ops, 3: nil}) }
	decide(get(1), op{Do: "trade", Key: 100})
	decide(get(1), op{Do: "pay"})
	middle := decide(take(0, 3))
	for range 200 {
		decide(add(100, 1), add(0, 0))
	}
	last := s.tx(1, take(0, 4))
	s.tx(2, set(1, 4))
	s.run(4)
	s.expect(last, wire.Committed, 1)
	require.Equal(t, map[string]int{"conflict": 1}, s.endings([]*submission{middle}))
}

func TestAWaitingCallIsNarrowedOnceHoweverManyPassIt(t *testing.T) {
	const waiting = 20
	s := newStory(t)
	s.cutOff = 2
	s.bundle(2, 2, set(1, 1))
	for i := range waiting {
		s.tx(1, get(1), add(100+i, 1))
	}
	var subs []*submission
	for range 50 {
		subs = append(subs, s.tx(1, add(0, 1)))
	}
	s.run(1)
	require.Equal(t, map[string]int{"committed": 50}, s.endings(subs))
	require.EqualValues(t, 2*waiting, s.first().Stats().Compared)
}

// The last call passes a waiting one, and shares all its counters with 128 legs that stand aside.
func TestARunWithManyCountersIsComparedWithABoundedNumberOfForecasts(t *testing.T) {
	s := newStory(t, contended)
	s.cutOff = 2
	s.bundle(2, 2, add(5, 100))
	var ops []op
	for i := range 100 {
		ops = append(ops, add(100+i, 1))
	}
	for range 128 {
		s.send(1, 1, legs{1: ops, 2: nil})
	}
	s.tx(1, take(5, 50))
	last := s.tx(1, ops...)
	s.run(1)
	s.expect(last, wire.Committed, 1)
	require.EqualValues(t, 128*(32+1), s.first().Stats().Compared, "each is also marked as squeezed, once")
}

// Of 9, two legs hold 1 and 3, and a transaction takes the rest. When their report misses the log, the first comes to pay 4.
func TestALegLosesNoFundsToALaterCallWhenItsReportIsMissed(t *testing.T) {
	for _, payer := range []byte{1, 3} {
		s := newStory(t)
		s.tx(2, set(1, 1))
		s.cutOff = 1
		s.send(4, 0, legs{1: {set(2, 1)}, 3: {take(0, 100)}})
		s.tx(2, add(2, 1), set(1, 4)) // it waits for the bundle above, and then for the payer
		subs := []*submission{s.bundle(payer, 2, get(1), op{Do: "pay"}), s.bundle(1, 2, take(0, 3)), s.tx(1, take(0, 5))}
		s.late(3, int(s.params.ReportAge)-2)
		s.run(2)
		s.cutOff = 0
		s.run(10)
		require.Equal(t, map[string]int{"conflict": 1}, s.endings(subs[1:2]), "payer %d", payer)
		require.Equal(t, map[string]int{"committed": 2, "conflict": 1}, s.endings(subs))
	}
}

// Of 9, her leg holds 1, her transaction waits with 3, and her later one takes 5. The leg's report is missed, and it comes to pay 4.
func TestAWaitingTransactionLosesNoFundsWhenALegsReportIsMissed(t *testing.T) {
	for _, hot := range []bool{false, true} {
		s := newStory(t, func(c *resolve.Config) { c.Contended, c.HoldsFor = hot, []wire.ChainID{1, 2, 3, 4} })
		s.tx(2, set(1, 1))
		s.cutOff = 1
		s.send(4, 0, legs{1: {set(2, 1)}, 3: {take(0, 100)}})
		s.tx(2, add(2, 1), set(1, 4))
		s.bundle(1, 2, get(1), op{Do: "pay"})
		s.bundle(5, 2, set(3, 1))
		middle, last := s.tx(1, take(0, 3), get(3)), s.tx(1, take(0, 5))
		s.late(3, int(s.params.ReportAge)-2)
		s.run(2)
		s.cutOff = 0
		s.run(10)
		require.Equal(t, map[string]int{"committed": 1}, s.endings([]*submission{last}), "contended: %t", hot)
		require.Equal(t, map[string]int{"conflict": 1}, s.endings([]*submission{middle}), "contended: %t", hot)
	}
}
