package sequencer_test

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/sim"
)

// Gateways refuse slots that are hours old, so nothing commits until the log has the right time.
func TestTheLogTakesTheRightTimeSoonAfterAllClocksBootedBehind(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.jump(-8 * time.Hour)
	c.start(c.Nodes()...)
	c.awaitReady()
	c.jump(0)
	age := func() time.Duration { return c.Now().Sub(c.gateway.follower.Time().Std()) }
	c.Run(20 * time.Second)
	var broken error
	if age() > time.Second {
		broken = fmt.Errorf("20 s after the clocks were put right, slots are dated %v ago", age())
	}
	c.Run(41 * time.Second)
	require.Less(t, age(), time.Second)
	knownbug.Shows(t, broken)
}

// A node finds its copy only by dialling its own address. Here the two reach their peers, and not each other.
func TestOneOfTwoCopiesOfASequencerStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	first := c.sequencers[0]
	c.liars[first.ID] = true
	second := c.Add(first.ID, sequencer.Start)
	c.start(second)
	c.Run(10 * time.Second)
	var broken error
	if first.Up() && second.Up() && c.metric(first, "signing")+c.metric(second, "signing") == 2 {
		broken = errors.New("two processes sign with one key")
	}
	knownbug.Shows(t, broken)
}

// The one that boots sees just what a slow clock sees after an outage, which must take its peers' ceiling.
func TestAMachineThatBootsDoesNotRestoreALeadThatTheLogHasLost(t *testing.T) {
	c := idleLogThatLosesItsLead(t, func(_ *cluster, n *sim.Node) { n.Kill() })
	lead := c.greatestLead(time.Second)
	c.sequencers[2].Crash()
	c.start(c.sequencers[1], c.sequencers[2])
	later := c.greatestLead(10 * time.Second)
	require.Less(t, later, 20*time.Second+100*ms)
	var broken error
	if later > lead+100*ms {
		broken = fmt.Errorf("the lead went from %v back to %v", lead, later)
	}
	knownbug.Shows(t, broken)
}

// The slow ones then see just what two right clocks see when a fast one is back, which must not restore a lost lead.
func TestTheLogRegainsItsTimeIfOneOfTwoSlowClocksRestartedWhileARightOneWasAway(t *testing.T) {
	c := busyLogWithTwoSlowClocks(t, 4)
	c.sequencers[2].Pause()
	c.sequencers[0].Kill()
	c.start(c.sequencers[0])
	lag := c.lagAfterPauses(1)
	require.Greater(t, lag, -100*ms)
	var broken error
	if lag >= 100*ms {
		broken = fmt.Errorf("the log stays %v behind", lag)
	}
	knownbug.Shows(t, broken)
}

// The slow ones see just what right clocks see beside fast ones, which they must not follow. Gateways refuse slots that old.
func TestTheLogKeepsItsTimeWhenItNeedsSlowClocksThatNothingCorrects(t *testing.T) {
	forSlowClocks(t, time.Hour, func(t *testing.T, c *cluster) {
		if path.Base(t.Name()) == "two_that_boot" { // they have heard the right clock that is down
			c.requireTime(t, 0)
			return
		}
		var broken error
		if behind := -c.logAhead(); behind > 500*ms {
			broken = fmt.Errorf("slots are dated %v ago", behind)
		}
		knownbug.Shows(t, broken)
	})
}

// Its links lag by different amounts, so it asks for what is still on its way, and the answers use up the room to spare.
func TestASequencerGetsBackInStepOnALineWithLittleToSpare(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs for 13 simulated seconds")
	}
	c := newCluster(t, 1, 7)
	c.gateway.sending = true
	victim := c.sequencers[0]
	c.Run(2 * time.Second)
	before := victim.Received
	c.Run(time.Second)
	needed := victim.Received - before
	victim.Kill()
	c.Run(2 * time.Second)
	victim.Bandwidth = needed + needed/10
	c.start(victim)
	c.Run(8 * time.Second)
	var broken error
	if lag := float64(c.gateway.follower.Head()) - c.metric(victim, "slot"); lag > 10 {
		broken = fmt.Errorf("it is %v slots behind", lag)
	}
	knownbug.Shows(t, broken)
}
