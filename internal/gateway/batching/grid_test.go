package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheGridPassesOverLateReadingsButFollowsClocks(t *testing.T) {
	g, now := grid{offsets: map[uint8]readings{}}, time.Unix(1000, 0)
	read := func(offset, length time.Duration) time.Duration {
		for until := now.Add(length); now.Before(until); now = now.Add(100 * time.Millisecond) {
			g.setOffset(0, reading{offset, now}, time.Time{}, 1)
		}
		return g.offset
	}
	const ms = time.Millisecond
	require.Equal(t, 50*ms, read(50*ms, time.Second))
	require.Equal(t, 50*ms, read(46*ms, 200*ms), "the loop was busy")
	require.Equal(t, 20*ms, read(20*ms, 300*ms), "a clock was set")
}
