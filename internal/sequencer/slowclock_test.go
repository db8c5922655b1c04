package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLogKeepsItsPaceAndTimeWhenItNeedsTheVoteOfASlowClock(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	slow := c.sequencers[0]
	slow.Skew = -time.Hour
	c.start(c.Nodes()...)
	c.awaitReady()
	c.gateway.sending = true
	c.Run(time.Second)
	c.sequencers[1].Kill()
	for range 2 {
		c.Run(4 * time.Second)
		require.Greater(t, c.slotsIn(time.Second), 80)
		require.Less(t, c.Now().Sub(c.gateway.follower.Time().Std()).Abs(), 100*ms)
		slow.Kill()
		c.Run(6 * time.Second) // by when the others date their blocks too far ahead for it to wait
		c.start(slow)
	}
}

func TestTheLogKeepsItsPaceWhenItNeedsASlowClockFromTheFirstSlot(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-400 * ms, -time.Second, -time.Hour} {
		c := layOutCluster(t, 1, 4)
		c.sequencers[0].Skew = skew
		c.start(c.Nodes()...)
		c.sequencers[1].Kill()
		c.gateway.sending = true
		c.Run(3 * time.Second)
		require.Greater(t, c.slotsIn(time.Second), 80, skew)
		require.WithinDuration(t, c.Now(), c.gateway.follower.Time().Std(), 100*ms, skew)
	}
}

// A liar can do no more here than a second fast clock does.
func TestFastClocksShortOfAQuorumDoNotMoveTheLog(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.sequencers[0].Skew, c.sequencers[1].Skew = time.Hour, time.Hour
	c.start(c.Nodes()...)
	c.gateway.sending = true
	c.Run(5 * time.Second)
	require.WithinDuration(t, c.Now(), c.gateway.follower.Time().Std(), time.Second)
}
