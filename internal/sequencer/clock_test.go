package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/sim"
)

func (c *cluster) jump(by time.Duration) {
	for _, n := range c.sequencers {
		n.Jump = by
	}
}

// requireTime runs for a second, in which slots must come at full pace, and be dated so far from the true time.
func (c *cluster) requireTime(t *testing.T, ahead time.Duration) {
	t.Helper()
	require.Greater(t, c.slotsIn(time.Second), 85)
	require.WithinDuration(t, c.Now().Add(ahead), c.gateway.follower.Time().Std(), 100*ms)
}

func (c *cluster) restartAll(end func(*sim.Node), after time.Duration) {
	for _, n := range c.sequencers {
		end(n)
	}
	c.Run(after)
	c.start(c.sequencers...)
	c.awaitReady()
	c.Run(2 * time.Second)
}

func TestClocksThatJumpAndReturnLeaveTheLogAlone(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{8 * time.Hour, 10 * time.Second, -10 * time.Second, -8 * time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			c := loaded(t)
			c.jump(by)
			for range 3 {
				c.requireTime(t, 0)
			}
			require.InDelta(t, by.Seconds(), c.metric(c.sequencers[0], "clock_jump_seconds"), 0.001)
			c.jump(0)
			c.requireTime(t, 0)
			require.Zero(t, c.metric(c.sequencers[0], "clock_jump_seconds"))
		})
	}
}

func TestARestartDoesNotLetAJumpIn(t *testing.T) {
	c := loaded(t)
	c.jump(8 * time.Hour)
	c.restartAll((*sim.Node).Kill, time.Second)
	c.requireTime(t, 0)
	c.jump(0)
	c.requireTime(t, 0)
}

func TestAJumpThatLastsIsFollowed(t *testing.T) {
	c := loaded(t)
	c.jump(4 * time.Second)
	c.Run(2 * time.Second)
	c.requireTime(t, 0)
	c.Run(2 * time.Second)
	c.requireTime(t, 4*time.Second)

	c.jump(4*time.Second + 2*time.Minute)
	c.Run(3500 * ms)
	c.requireTime(t, 4*time.Second)
	c.Run(time.Second)
	c.requireTime(t, 4*time.Second+2*time.Minute)
}

func TestALargeJumpOfEveryClockIsFollowedAfterAMinute(t *testing.T) {
	c := loaded(t)
	c.jump(8 * time.Hour)
	c.Node(c.Network.Storage().Nodes[0]).Jump = 8 * time.Hour
	c.restartAll((*sim.Node).Kill, 50*time.Second)
	c.requireTime(t, 0)
	c.Run(10 * time.Second)
	c.requireTime(t, 8*time.Hour)
}

// Otherwise what expired during the outage would run.
func TestTheFirstSlotAfterAnOutageHasThePresentTime(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*sim.Node){"kill": (*sim.Node).Kill, "power cut": (*sim.Node).Crash} {
		t.Run(name, func(t *testing.T) {
			c := loaded(t)
			for _, n := range c.sequencers {
				end(n)
			}
			stopped := c.Now()
			c.Run(time.Minute)
			back := c.Now()
			c.start(c.sequencers...)
			for range 2000 {
				c.Run(ms)
				at := c.gateway.follower.Time().Std()
				require.False(t, at.After(stopped.Add(100*ms)) && at.Before(back.Add(-100*ms)), "a slot is dated %v", at)
			}
			c.requireTime(t, 0)
		})
	}
}

func TestAClockThatIsPutRightIsFollowedAtOnce(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			c := loaded(t)
			n := c.sequencers[1]
			n.Crash()
			n.Jump = wrong
			c.start(n)
			c.Run(2 * time.Second)
			n.Jump = 0
			c.Run(2 * time.Second)
			require.Zero(t, c.metric(n, "clock_jump_seconds"))
			c.requireTime(t, 0)
		})
	}
}

// requireSlewing runs for a while, in which slots must keep coming, and stay ahead of the true time by less and less.
func (c *cluster) requireSlewing(t *testing.T) {
	t.Helper()
	ahead := func() time.Duration { return c.gateway.follower.Time().Std().Sub(c.Now()) }
	before := ahead()
	for range 4 {
		require.Greater(t, c.slotsIn(time.Second), 70)
	}
	require.InDelta(t, 0.75, (before - ahead()).Seconds(), 0.27, "it loses between an eighth and a quarter")
	require.Positive(t, ahead())
}

func (c *cluster) bootWith(jump time.Duration) {
	c.restartAll(func(n *sim.Node) { n.Crash(); n.Jump = jump }, time.Second)
}

func TestTheLogGoesOnAfterAQuorumBootedAhead(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	for name, correct := range map[string]func(*testing.T, *cluster){
		"by a step": func(t *testing.T, c *cluster) {
			c.jump(0)
			for range 8 {
				require.Greater(t, c.slotsIn(time.Second), 70)
			}
		},
		"by a boot": func(_ *testing.T, c *cluster) { c.bootWith(0) },
		"by boots one after another": func(_ *testing.T, c *cluster) {
			for _, n := range c.sequencers {
				n.Crash()
				n.Jump = 0
				c.start(n)
				c.Run(5 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := loaded(t)
			c.bootWith(10 * time.Minute)
			c.requireTime(t, 10*time.Minute)
			correct(t, c)
			c.requireSlewing(t)

			// The others' floors run on through this outage.
			down := c.sequencers[:c.Network.Sequencers().Absent+1]
			for _, n := range down {
				n.Kill()
			}
			c.Run(20 * time.Second)
			c.start(down...)
			c.Run(3 * time.Second)
			c.requireSlewing(t)
		})
	}
}

func TestALogThatIsAheadComesBackToTheTrueTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	c := loaded(t)
	c.bootWith(4 * time.Second)
	c.bootWith(0)
	for range 300 {
		c.Run(100 * ms)
		require.True(t, c.gateway.follower.Time().Std().After(c.Now().Add(-100*ms)), "what has expired would run")
	}
	c.requireTime(t, 0)
}
