package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestDoubtDoublesWithEachRelapseAndFades(t *testing.T) {
	var d doubts
	liar := wire.Hinter{Gateway: 1}
	now := time.Unix(1e9, 0)
	missAfter := func(quiet time.Duration) time.Duration {
		now = latest(now, d.of[liar].until).Add(quiet)
		require.False(t, d.knownAt(liar, now))
		d.miss(liar, now)
		d.miss(liar, now) // every voter tells of it
		require.True(t, d.knownAt(liar, now))
		require.False(t, d.knownAt(wire.Hinter{}, now) || d.all.covers(now))
		return d.of[liar].until.Sub(now)
	}
	for length := leastDoubt; length < mostDoubt; length *= 2 {
		require.Equal(t, length, missAfter(time.Second))
	}
	require.Equal(t, mostDoubt, missAfter(time.Minute))
	require.Equal(t, leastDoubt, missAfter(time.Hour))
	require.Equal(t, leastDoubt, missAfter(forgiveDoubt*leastDoubt), "a rare hiccup costs little")
}

func TestLiarsWhoTakeTurnsCostNoMoreThanOne(t *testing.T) {
	var d doubts
	began := time.Unix(1e9, 0)
	misses := 0
	for now := began; now.Sub(began) < 5*time.Minute; now = now.Add(100 * time.Millisecond) {
		if liar := (wire.Hinter{Chain: wire.ChainID(1 + misses%40)}); !d.knownAt(liar, now) && !d.all.covers(now) {
			d.miss(liar, now)
			misses++
		}
	}
	require.Less(t, misses, 15)
}
