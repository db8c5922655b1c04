package sequencer_test

import (
	"errors"
	"fmt"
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

// The slow ones see just what two right clocks see when a fast one is back, which must not restore a lost lead.
func TestTheLogRegainsItsTimeBesideTwoSlowClocksWhenARightOneIsBack(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"of four": 4, "of seven, with one down": 7} {
		t.Run(name, func(t *testing.T) {
			lag := busyLogWithTwoSlowClocks(t, size).lagAfterPauses(2)
			require.Greater(t, lag, -100*ms)
			var broken error
			if lag >= 100*ms {
				broken = fmt.Errorf("the log stays %v behind", lag)
			}
			knownbug.Shows(t, broken)
		})
	}
}

// The slow ones see just what right clocks see beside fast ones, which they must not follow. Gateways refuse slots that old.
func TestTheLogKeepsItsTimeWhenItNeedsSlowClocksThatNothingCorrects(t *testing.T) {
	forSlowClocks(t, time.Hour, func(t *testing.T, c *cluster) {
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
