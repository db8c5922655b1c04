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

func TestAClockThatIsOnlyALittleSlowKeepsUpWhileItIsNeeded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.bootAs(c.sequencers[0], -300*ms)
	c.gateway.sending = true
	c.sequencers[1].Kill()
	c.Run(5 * time.Second)
	c.requireTime(t, 0)
}
