package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDoubtDoublesWithEachRelapseAndFades(t *testing.T) {
	var d doubts
	now := time.Unix(1e9, 0)
	missAfter := func(quiet time.Duration) time.Duration {
		now = latest(now, d[1].until).Add(quiet)
		require.False(t, d.knownAt(1, now))
		d.miss(1, now)
		d.miss(1, now) // every voter tells of it
		require.True(t, d.knownAt(1, now))
		require.False(t, d.knownAt(0, now))
		return d[1].until.Sub(now)
	}
	for length := leastDoubt; length < mostDoubt; length *= 2 {
		require.Equal(t, length, missAfter(time.Second))
	}
	require.Equal(t, mostDoubt, missAfter(time.Minute))
	require.Equal(t, leastDoubt, missAfter(time.Hour))
	require.Equal(t, leastDoubt, missAfter(forgiveDoubt*leastDoubt), "a rare hiccup costs little")
}
