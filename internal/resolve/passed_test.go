package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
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
