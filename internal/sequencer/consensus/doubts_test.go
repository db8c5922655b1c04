package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestDoubtDoublesWithEachRelapseAndFades(t *testing.T) {
	var d doubts
	liar := wire.Hinter{Gateway: 1}
	now := time.Unix(1e9, 0)
	missAfter := func(quiet time.Duration) time.Duration {
		now = latest(now, d.of[liar].Until).Add(quiet)
		require.False(t, d.knownAt(liar, now))
		d.miss(liar, now)
		d.miss(liar, now) // every voter tells of it
		require.True(t, d.knownAt(liar, now))
		require.False(t, d.knownAt(wire.Hinter{}, now) || d.all.Covers(now))
		return d.of[liar].Until.Sub(now)
	}
	for length := timing.LeastDoubt; length < timing.MostDoubt; length *= 2 {
		require.Equal(t, length, missAfter(time.Second))
	}
	require.Equal(t, timing.MostDoubt, missAfter(time.Minute))
	require.Equal(t, timing.LeastDoubt, missAfter(time.Hour))
	require.Equal(t, timing.LeastDoubt, missAfter(timing.ForgiveDoubt*timing.LeastDoubt), "a rare hiccup costs little")
}

func TestLiarsWhoTakeTurnsCostNoMoreThanOne(t *testing.T) {
	var d doubts
	began := time.Unix(1e9, 0)
	misses := 0
	for now := began; now.Sub(began) < 5*time.Minute; now = now.Add(100 * time.Millisecond) {
		if liar := (wire.Hinter{Chain: wire.ChainID(1 + misses%40)}); !d.knownAt(liar, now) && !d.all.Covers(now) {
			d.miss(liar, now)
			misses++
		}
	}
	require.Less(t, misses, 15)
}
