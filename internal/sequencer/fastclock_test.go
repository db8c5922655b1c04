package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (c *cluster) logAhead() time.Duration { return c.gateway.follower.Time().Std().Sub(c.Now()) }

// requireNoFurtherAhead runs for a while, in which slots must come, and none be further ahead of the true time than most.
func (c *cluster) requireNoFurtherAhead(t *testing.T, most time.Duration) {
	t.Helper()
	head := c.gateway.follower.Head()
	for range 30 {
		c.Run(100 * ms)
		require.LessOrEqual(t, c.logAhead(), most)
	}
	require.Greater(t, c.gateway.follower.Head(), head)
}

// bootAs boots a sequencer with a wall clock that is off.
func (c *cluster) bootAs(n *sim.Node, off time.Duration) {
	n.Crash()
	n.Jump = off
	c.start(n)
	c.Run(2 * time.Second)
}

func muteRightClocks(from, _ *sim.Node, m wire.Message) wire.Message {
	if _, tells := m.(*wire.ClockReading); tells && from.Jump == 0 {
		return nil
	}
	return m
}

func TestFastClocksShortOfAQuorumDoNotMoveTheLog(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 7} {
		for name, stage := range map[string]func(c *cluster, right []*sim.Node){
			"all answer": func(*cluster, []*sim.Node) {},
			"one right clock is left": func(_ *cluster, right []*sim.Node) {
				for _, n := range right[1:] {
					n.Kill()
				}
			},
			"right clocks do not answer": func(c *cluster, _ []*sim.Node) { c.tamper = muteRightClocks },
			"far apart, and right clocks do not answer": func(c *cluster, _ []*sim.Node) {
				c.Apart = func(_, _ wire.NodeID) time.Duration { return 20 * ms }
				c.tamper = muteRightClocks
			},
			"one clock is a little behind the log": func(c *cluster, right []*sim.Node) { c.bootAs(right[0], -150*ms) },
			"one clock is far behind the log":      func(c *cluster, right []*sim.Node) { c.bootAs(right[0], -time.Hour) },
		} {
			t.Run(fmt.Sprint(size, "/", name), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 1, size)
				fast := c.Network.Sequencers().Quorum - 1
				for _, n := range c.sequencers[:fast] {
					c.bootAs(n, time.Hour)
				}
				stage(c, c.sequencers[fast:])
				c.gateway.sending = true
				c.requireNoFurtherAhead(t, 100*ms)
			})
		}
	}
}

// Liars can name any time, so they could push the log on in steps that each look harmless.
func TestFalseReadingsDoNotPushTheLogOnBitByBit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.bootAs(c.sequencers[0], time.Hour)
	c.bootAs(c.sequencers[1], time.Hour)
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, tells := m.(*wire.ClockReading); tells && from.Jump > 0 {
			lie := *r
			if lie.Time = wire.TimeOf(c.Now().Add(max(c.logAhead(), 0) + 200*ms)); from == c.sequencers[0] {
				lie.Ceiling = lie.Time // only one of four may lie, and no clock moves a ceiling
			}
			return &lie
		}
		return m
	}
	c.bootAs(c.sequencers[2], -time.Minute)
	c.requireNoFurtherAhead(t, 100*ms)
}

func TestFastClocksShortOfAQuorumDoNotRestoreALeadThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.bootWith(10 * time.Minute)
	c.bootWith(0)
	c.Run(8 * time.Second)
	lead := c.logAhead()
	c.bootAs(c.sequencers[0], time.Hour)
	c.bootAs(c.sequencers[1], time.Hour)
	c.requireNoFurtherAhead(t, lead)
}

// Clocks that stay fast were right by the log once, and one of them may have missed how it lost its lead.
func TestClocksThatStayFastDoNotRestoreALeadThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.bootWith(10 * time.Minute)
	c.sequencers[0].Kill()
	c.bootAs(c.sequencers[2], 0)
	c.bootAs(c.sequencers[3], 0)
	c.Run(8 * time.Second)
	lead := c.logAhead()
	require.Less(t, lead, 10*time.Minute-time.Second)
	c.start(c.sequencers[0])
	c.requireNoFurtherAhead(t, lead+100*ms)
}

// idleLogThatLosesItsLead has four sequencers that booted 20 s ahead. The first stays so, and the last two are put right.
func idleLogThatLosesItsLead(t *testing.T, second func(*cluster, *sim.Node)) *cluster {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.bootWith(20 * time.Second)
	second(c, c.sequencers[1])
	for _, n := range c.sequencers[2:] {
		c.Run(70 * ms) // so that they do not ask for clocks at the same moments
		c.bootAs(n, 0)
	}
	c.await(time.Minute, "the log to lose some of its lead", func() bool { return c.logAhead() < 18*time.Second })
	return c
}

// greatestLead runs for a while.
func (c *cluster) greatestLead(d time.Duration) time.Duration {
	lead := c.logAhead()
	for range d / (10 * ms) {
		c.Run(10 * ms)
		lead = max(lead, c.logAhead())
	}
	return lead
}

// An idle log makes few slots, so a clock that stays fast has the ceiling of the old lead for long.
func TestPeersCeilingsDoNotRestoreALeadThatAnIdleLogHasLost(t *testing.T) {
	putRight := func(c *cluster, n *sim.Node) { c.bootAs(n, 0) }
	kill := func(_ *cluster, n *sim.Node) { n.Kill() }
	for name, stage := range map[string]struct{ before, after func(*cluster, *sim.Node) }{
		"a second boots fast": {putRight, func(c *cluster, n *sim.Node) {
			n.Crash()
			n.Jump = time.Hour
			c.start(n)
		}},
		"a second comes back": {kill, func(c *cluster, n *sim.Node) { c.start(n) }},
		"a second comes back, and a right one restarts": {kill, func(c *cluster, n *sim.Node) {
			c.sequencers[2].Kill()
			c.start(n, c.sequencers[2])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := idleLogThatLosesItsLead(t, stage.before)
			lead, head := c.greatestLead(time.Second), c.gateway.follower.Head()
			stage.after(c, c.sequencers[1])
			require.LessOrEqual(t, c.greatestLead(10*time.Second), lead+100*ms)
			require.Greater(t, c.gateway.follower.Head(), head+10)
		})
	}
}

func TestFastClocksShortOfAQuorumDoNotMoveALogThatHasStood(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*sim.Node){"kill": (*sim.Node).Kill, "power cut": (*sim.Node).Crash} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 4)
			c.bootAs(c.sequencers[0], time.Hour)
			c.bootAs(c.sequencers[1], time.Hour)
			c.sequencers[2].Kill()
			end(c.sequencers[3])
			c.Run(20 * time.Second)
			c.sequencers[3].Jump = -10 * time.Second
			c.start(c.sequencers[3])
			c.requireNoFurtherAhead(t, 100*ms)
		})
	}
}

// One right clock counts the fast one that is away, and the other has forgotten it. So the log loses some of its lead.
func TestAFastClockThatWasAwayDoesNotRestoreALeadThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.bootWith(20 * time.Second)
	for _, n := range c.sequencers[2:] {
		c.Run(70 * ms)
		c.bootAs(n, 0)
	}
	c.sequencers[0].Kill()
	c.sequencers[3].Kill()
	c.start(c.sequencers[3])
	c.await(time.Minute, "the log to lose some of its lead", func() bool { return c.greatestLead(time.Second) < 19*time.Second })
	lead, head := c.greatestLead(time.Second), c.gateway.follower.Head()
	c.start(c.sequencers[0])
	require.LessOrEqual(t, c.greatestLead(5*time.Second), lead+100*ms)
	require.Greater(t, c.gateway.follower.Head(), head+10)
}

func TestTheLogLosesItsLeadThoughAFastClockStaysAway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.bootWith(20 * time.Second)
	c.bootAs(c.sequencers[2], 0)
	c.bootAs(c.sequencers[3], 0)
	c.sequencers[0].Kill()
	c.sequencers[1].Jump = 0
	c.await(30*time.Second, "the log to lose some of its lead", func() bool { return c.greatestLead(time.Second) < 19*time.Second })
}
