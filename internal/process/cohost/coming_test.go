package cohost

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestOnlyAHeavyLoadGetsEarlyChecksAndWorkers(t *testing.T) {
	var c coming
	first, second := &seat{away: true}, &seat{away: true}
	half := &wire.Push{Entries: earlyEntries / 2}
	for range 3 {
		c.pushed(first, half, true)
		require.Zero(t, c.ordered())
	}
	require.False(t, first.woken, "pushes of different slots do not add up")

	c.pushed(first, half, true)
	c.pushed(second, half, true)
	require.True(t, first.woken && second.woken)

	c.pushed(first, &wire.Push{Entries: math.MaxUint32}, false)
	require.Equal(t, maxWorkers, c.ordered())

	for range 10 * earlyEntries {
		c.pushed(first, new(wire.Push), true)
		require.Less(t, len(c.seats), earlyEntries, "a gateway that announces nothing fills no memory")
	}
}
