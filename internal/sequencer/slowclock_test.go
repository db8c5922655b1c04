package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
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

func TestTheLogKeepsItsPaceWhenANeededSequencerBootsWithASlowClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.sequencers[1].Kill()
	c.Run(time.Second)
	c.sequencers[0].Crash()
	c.Run(time.Second)
	c.bootAs(c.sequencers[0], -time.Hour)
	c.Run(3 * time.Second)
	require.NoError(t, c.slowPace())
	c.requireTime(t, 0)
}

// A clock that is set back by less than the outage is still ahead of the last slot. Peers that have booted cannot say how
// long the log has stood.
func TestTheLogKeepsItsTimeWhenANeededClockIsSetBackWhileItsSequencerIsDown(t *testing.T) {
	t.Parallel()
	kill, crash := (*sim.Node).Kill, (*sim.Node).Crash
	for name, ends := range map[string]struct{ slow, peers func(*sim.Node) }{
		"it restarts":                     {kill, nil},
		"it boots":                        {crash, nil},
		"it restarts, and its peers boot": {kill, crash},
		"it boots, and its peers restart": {crash, kill},
	} {
		for _, by := range []time.Duration{2 * time.Minute, 8 * time.Second} {
			t.Run(name+"/"+by.String(), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 1, 4)
				slow, peers := c.sequencers[0], c.sequencers[2:]
				c.gateway.sending = true
				c.sequencers[1].Kill()
				c.Run(time.Second)
				ends.slow(slow)
				slow.Jump = -by
				c.Run(20 * time.Second)
				if ends.peers != nil {
					for _, n := range peers {
						ends.peers(n)
					}
					c.start(peers...)
				}
				c.start(slow)
				c.Run(4 * time.Second)
				c.requireTime(t, 0)
			})
		}
	}
}
