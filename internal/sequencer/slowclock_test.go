package sequencer_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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
	require.Greater(t, c.slotsIn(time.Second), 80)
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

// forSlowClocks stages each way in which a quorum needs clocks that are slow by so much, and cannot follow their peers.
// Sequencer 2 is down in each.
func forSlowClocks(t *testing.T, by time.Duration, check func(*testing.T, *cluster)) {
	t.Parallel()
	fromTheFirstSlot := func(size, slow int) func(*testing.T) *cluster {
		return func(t *testing.T) *cluster {
			c := layOutCluster(t, 1, size)
			for _, n := range c.sequencers[:slow] {
				n.Skew = -by
			}
			c.start(c.Nodes()...)
			c.sequencers[2].Kill()
			return c
		}
	}
	for name, stage := range map[string]func(*testing.T) *cluster{
		"one from the first slot": fromTheFirstSlot(4, 1),
		"two from the first slot": fromTheFirstSlot(7, 2),
		"two that boot": func(t *testing.T) *cluster {
			c := newCluster(t, 1, 4)
			c.bootAs(c.sequencers[0], -by)
			c.bootAs(c.sequencers[1], -by)
			c.sequencers[2].Kill()
			c.Run(6 * time.Second)
			return c
		},
		"two that boot while a right one is down": func(t *testing.T) *cluster {
			c := newCluster(t, 1, 4)
			c.sequencers[2].Kill()
			c.bootAs(c.sequencers[0], -by)
			c.bootAs(c.sequencers[1], -by)
			c.Run(6 * time.Second)
			return c
		},
		"one that boots in the same outage as another": func(t *testing.T) *cluster {
			c := newCluster(t, 1, 4)
			for _, n := range c.sequencers[:3] {
				n.Crash()
			}
			c.sequencers[0].Jump = -by
			c.Run(10 * time.Second)
			c.start(c.sequencers[:2]...)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := stage(t)
			c.gateway.sending = true
			c.Run(3 * time.Second)
			check(t, c)
		})
	}
}

func TestTheLogKeepsItsPaceByTheSlowClocksThatItNeeds(t *testing.T) {
	for _, by := range []time.Duration{time.Second, time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			forSlowClocks(t, by, func(t *testing.T, c *cluster) {
				require.Greater(t, c.slotsIn(time.Second), 80)
				require.Less(t, -c.logAhead(), by+100*ms)
				require.Less(t, c.logAhead(), 100*ms)
			})
		})
	}
}

func TestTheLogTakesTheRightTimeOnceItNeedsNoSlowClock(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.sequencers[0].Skew = -time.Hour
	c.start(c.Nodes()...)
	c.sequencers[2].Kill()
	c.gateway.sending = true
	c.Run(2 * time.Second)
	c.start(c.sequencers[2])
	c.Run(time.Second)
	c.requireTime(t, 0)
}

func TestALiarThatIsNotNeededDoesNotDateTheLogBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	lies := 0
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from != c.sequencers[0] {
			return m
		}
		switch m := m.(type) {
		case *wire.AskClock:
			return &wire.AskClock{}
		case *wire.ClockReading:
			lies++
			return &wire.ClockReading{Slot: m.Slot, BehindMicros: math.MaxUint64}
		}
		return m
	}
	c.bootAs(c.sequencers[0], -time.Hour) // so that it asks
	c.requireTime(t, 0)
	require.Positive(t, lies)
}

// busyLogWithTwoSlowClocks has the right time, and needs each right clock to keep it.
func busyLogWithTwoSlowClocks(t *testing.T, size int) *cluster {
	t.Parallel()
	c := newCluster(t, 1, size)
	c.bootAs(c.sequencers[0], -10*time.Second)
	c.Run(70 * ms) // so that they do not ask for clocks at the same moments
	c.bootAs(c.sequencers[1], -10*time.Second)
	for _, n := range c.sequencers[c.Network.Sequencers().Quorum+1:] {
		n.Kill()
	}
	c.gateway.sending = true
	return c
}

// lagAfterPauses pauses a right clock's sequencer so many times, and returns how far the log's time is then behind.
func (c *cluster) lagAfterPauses(times int) time.Duration {
	for range times {
		c.sequencers[2].Pause()
		c.Run(3 * time.Second)
		c.sequencers[2].Resume()
		c.Run(2 * time.Second)
	}
	return -c.greatestLead(200 * ms)
}

func TestTheLogRegainsItsTimeBesideTwoSlowClocksWhenARightOneIsBack(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"of four": 4, "of seven, with one down": 7} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, busyLogWithTwoSlowClocks(t, size).lagAfterPauses(2).Abs(), 100*ms)
		})
	}
}
