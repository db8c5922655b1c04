package sequencer_test

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// A wrong clock counts as a faulty sequencer. These tests have more faults than the committee bears, so the log's time may be
// wrong. They hold what docs/reference/faults.md says of that. Package gateway has the refusal of calls meanwhile.

func TestTheLogTakesTheRightTimeSoonAfterAllClocksBootedBehind(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.jump(-8 * time.Hour)
	c.start(c.Nodes()...)
	c.awaitReady()
	c.jump(0)
	c.Run(20 * time.Second)
	require.Less(t, c.Now().Sub(c.gateway.follower.Time().Std()), time.Second)
}

// On one machine, or with one source of time, storage's clocks jump too.
func TestAJumpThatStorageSharesIsDoubtedAllTheSame(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	for _, n := range c.Nodes() {
		n.Jump = 30 * time.Minute
	}
	c.Run(time.Second)
	kill(c.sequencers...)
	c.start(c.sequencers...) // so they ask storage again
	c.Run(10 * time.Second)
	require.Less(t, c.logAhead(), time.Second)
}

// The one that boots sees just what a slow clock sees after an outage, so the log can regain a lead that it had lost.
func TestABootBesideFastClocksGivesTheLogNoGreaterLeadThanItHasHad(t *testing.T) {
	for _, apart := range []time.Duration{0, time.Second} {
		t.Run(apart.String(), func(t *testing.T) {
			c := idleLogThatLosesItsLead(t, func(_ *cluster, n *sim.Node) { n.Kill() })
			lead := c.greatestLead(time.Second)
			c.sequencers[2].Crash()
			c.start(c.sequencers[1])
			c.Run(apart)
			c.start(c.sequencers[2])
			later := c.greatestLead(10 * time.Second)
			require.Less(t, later, 20*time.Second+100*ms)
			if apart > 0 { // only then can both fast ones surely give it their ceilings before the next slot
				require.Greater(t, later, lead+100*ms)
			}
		})
	}
}

// The slow ones see just what two right clocks see when a fast one is back, so the log can stay behind.
func TestRestartingOneOfTwoSlowClocksDoesNotPutTheLogAhead(t *testing.T) {
	c := busyLogWithTwoSlowClocks(t, 4)
	c.sequencers[2].Pause()
	c.sequencers[0].Kill()
	c.start(c.sequencers[0])
	lag := c.lagAfterPauses(1)
	require.GreaterOrEqual(t, lag, 100*ms)
	require.Less(t, lag, 10*time.Second, "which is how slow they are")
}

func TestTheLogFallsNoFurtherBehindThanTheSlowClocksThatItNeeds(t *testing.T) {
	forSlowClocks(t, time.Hour, func(t *testing.T, c *cluster) {
		if path.Base(t.Name()) == "two_that_boot" { // they have heard the right clock that is down
			c.requireTime(t, 0)
			return
		}
		ahead := c.logAhead()
		require.Greater(t, ahead, -time.Hour-time.Second)
		require.Less(t, ahead, -500*ms)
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
