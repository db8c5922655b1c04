package sequencer_test

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// A wrong clock counts as a faulty sequencer. These tests have more faults than the committee bears, so the log's time may be
// wrong. They hold the bounds that remain.

func TestTheLogTakesTheRightTimeAMinuteAfterAllClocksBootedBehind(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.jump(-8 * time.Hour)
	c.start(c.Nodes()...)
	c.awaitReady()
	c.jump(0)
	c.Run(61 * time.Second)
	require.Less(t, c.Now().Sub(c.gateway.follower.Time().Std()), time.Second)
}

// The one that boots sees just what a slow clock sees after an outage, so the log can regain a lead that it had lost.
func TestABootBesideFastClocksGivesTheLogNoGreaterLeadThanItHasHad(t *testing.T) {
	c := idleLogThatLosesItsLead(t, func(_ *cluster, n *sim.Node) { n.Kill() })
	c.Run(time.Second)
	c.sequencers[2].Crash()
	c.start(c.sequencers[1], c.sequencers[2])
	require.Less(t, c.greatestLead(10*time.Second), 20*time.Second+100*ms)
}

// The slow ones see just what two right clocks see when a fast one is back, so the log can stay behind.
func TestRestartingOneOfTwoSlowClocksDoesNotPutTheLogAhead(t *testing.T) {
	c := busyLogWithTwoSlowClocks(t, 4)
	c.sequencers[2].Pause()
	c.sequencers[0].Kill()
	c.start(c.sequencers[0])
	require.Greater(t, c.lagAfterPauses(1), -100*ms)
}

func TestTheLogFallsNoFurtherBehindThanTheSlowClocksThatItNeeds(t *testing.T) {
	forSlowClocks(t, time.Hour, func(t *testing.T, c *cluster) {
		if path.Base(t.Name()) == "two_that_boot" { // they have heard the right clock that is down
			c.requireTime(t, 0)
			return
		}
		ahead := c.logAhead()
		require.Less(t, ahead, 100*ms)
		require.Greater(t, ahead, -time.Hour-time.Second)
	})
}

func TestAQuestionAboutClocksThatSpansTheirStepDatesNoSlotBack(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.jump(2 * time.Minute)
	first := c.Now().Add(300 * ms)
	var oldest time.Duration
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok {
			oldest = max(oldest, c.Now().Sub(p.Block.Header.Time.Std()))
		} else if _, ok := m.(*wire.Head); ok && c.Now().Before(first) { // which holds up the first slot
			return nil
		}
		return m
	}
	provoke := func() {
		for i, n := range c.sequencers { // a question with a far time makes each ask in turn
			n.Deliver(c.sequencers[(i+1)%4].ID, new(wire.AskClock))
		}
	}
	c.start(c.Nodes()...)
	c.Run(20 * ms)
	provoke()
	c.jump(0)
	provoke()
	c.awaitReady()
	require.Less(t, oldest, time.Second)
}
