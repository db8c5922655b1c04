package resolve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestCallsOnADecidingLegAreProvisionalAndRunAgainAfterAMissedReport(t *testing.T) {
	s := newStory(t)
	count := func(state resolve.Store, key string) string {
		value, reason, err := resolve.Query(s.chains[1].config, state, 0, wire.Question{Query: "count", Args: []byte(key)})
		require.NoError(t, err)
		require.Zero(t, reason)
		return string(value)
	}
	bundle := s.send(1, 1, legs{1: {set(0, 3)}, 2: nil})
	s.run(1)
	s.cutOff = 1
	before := s.tx(4, add(0, 1))
	s.run(1)
	s.expect(before, wire.Committed, 2)
	onTop := s.tx(2, add(0, 1))
	s.bundle(3, 3, add(0, 10), set(1, 2))
	s.run(1)
	s.cutOff = 0
	require.NoError(t, s.chains[1].restore(s.slot))
	for _, r := range []replica{s.first(), s.chains[1].sparse} {
		provisional := r.Provisional(r.state)
		require.Equal(t, []string{"10", "14", "2"},
			[]string{count(r.state, "0"), count(provisional, "0"), count(provisional, "1")})
		place, open := r.Open(onTop.id)
		require.True(t, open)
		require.Equal(t, wire.Place{Slot: 3}, place)
	}
	s.run(100)
	s.expect(bundle, wire.Committed, 2+s.params.ReportAge+1)
	s.expect(onTop, wire.Committed, 2+s.params.ReportAge+1)
	require.Equal(t, "14", count(s.first().state, "0"))
	require.Zero(t, s.first().NextTimer(), "an idle chain sleeps")
}

func TestOnlyTransactionsThatDependOnADecidingLegWaitForItsReport(t *testing.T) {
	for name, c := range map[string]struct {
		sender  byte
		leg, tx []op
		waits   bool
	}{
		"other keys":          {2, []op{set(0, 1)}, []op{set(1, 1)}, false},
		"both read":           {2, []op{get(0)}, []op{get(0)}, false},
		"both count":          {2, []op{take(0, 4)}, []op{take(0, 5)}, false},
		"reads its write":     {2, []op{set(0, 1)}, []op{get(0)}, true},
		"writes what it read": {2, []op{get(0)}, []op{add(0, 2)}, true},
		"spends its gain":     {2, []op{add(0, 5)}, []op{take(0, firstCount+1)}, true},
		"fails for its loss":  {2, []op{take(0, 5)}, []op{take(0, 5)}, true},
		"takes from its dip":  {2, []op{take(0, firstCount), add(0, firstCount)}, []op{take(0, 1)}, true},
		"same sender":         {1, []op{set(0, 1)}, []op{set(1, 1)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.send(1, 1, legs{1: c.leg, 2: nil})
			s.cutOff = 1
			s.run(2)
			tx := s.tx(c.sender, c.tx...)
			s.run(1)
			_, open := s.first().Open(tx.id)
			require.Equal(t, c.waits, open)
		})
	}
}

func TestTheStackSeesATransactionThatWentUnderIt(t *testing.T) {
	s := newStory(t)
	s.send(1, 1, legs{1: {add(0, 1)}, 2: nil})
	s.cutOff = 1
	s.run(2)
	s.cutOff = 0
	s.tx(2, add(0, 2))
	s.run(1)
	value, err := s.first().Provisional(s.first().state).Read(keyName(0))
	require.NoError(t, err)
	require.Equal(t, []byte{7: firstCount + 3}, value)
}

func TestAStackedTransactionPassesNoHolder(t *testing.T) {
	s := newStory(t)
	s.send(1, 1, legs{1: {set(0, 1)}, 2: nil})
	s.bundle(2, 3, add(1, 2))
	s.cutOff = 1
	s.run(2)
	s.tx(3, get(0), get(1))
	s.run(1)
	require.Equal(t, 1, s.first().Stats().Waiting)
}
