package cohost

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// Seats that have each left another sequencer cannot all agree on one. They must still come to rest, whichever source is first with a slot.
func TestScatteredSeatsSettleOnFewSources(t *testing.T) {
	const sequencers = 7
	var all sources
	seats, random := make([]uint8, 60), rand.New(rand.NewPCG(1, 2))
	shunned := make([]wire.MemberSet, len(seats))
	for i := range seats {
		seats[i] = uint8(i % sequencers)
		shunned[i].Add(uint8((i + 1) % sequencers))
	}
	bring := func(slot wire.Slot) (moves int, used wire.MemberSet) {
		for _, i := range random.Perm(len(seats)) {
			if chosen := all.choose(source{sequencer: seats[i], slot: slot}, shunned[i]); chosen != seats[i] {
				seats[i], moves = chosen, moves+1
			}
			used.Add(seats[i])
		}
		return moves, used
	}
	bring(1)
	for slot := wire.Slot(2); slot < 100; slot++ {
		moves, used := bring(slot)
		require.Zero(t, moves)
		require.Equal(t, 2, used.Count())
	}
}

func TestNoSeatIsSentToASourceThatHasFallenSilent(t *testing.T) {
	var all sources
	require.EqualValues(t, 3, all.choose(source{sequencer: 3, slot: 10}, wire.MemberSet{}))
	require.EqualValues(t, 3, all.choose(source{sequencer: 5, slot: 11}, wire.MemberSet{}))
	require.EqualValues(t, 5, all.choose(source{sequencer: 5, slot: 20}, wire.MemberSet{}))
	require.EqualValues(t, 5, all.choose(source{sequencer: 3, slot: 20}, wire.MemberSet{}), "it has lost its place")
}
