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

func TestPausesBesideTwoSlowClocksDoNotAddUp(t *testing.T) {
	c := busyLogWithTwoSlowClocks(t, 4)
	first, later := c.lagAfterPauses(1), c.lagAfterPauses(5)
	require.Less(t, later, 300*ms)
	var broken error
	if later > first+25*ms {
		broken = fmt.Errorf("the log was %v behind after one pause, and %v after six", first, later)
	}
	knownbug.Shows(t, broken)
}

// Clocks that stay fast were right by the log once, and one of them may have missed how it lost its lead.
func TestClocksThatStayFastDoNotRestoreALeadThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.bootWith(10 * time.Minute)
	c.sequencers[0].Kill()
	c.bootAs(c.sequencers[2], 0)
	c.Run(70 * ms) // so that they do not ask for clocks at the same moments
	c.bootAs(c.sequencers[3], 0)
	c.Run(8 * time.Second)
	lead, head := c.logAhead(), c.gateway.follower.Head()
	require.Less(t, lead, 10*time.Minute-time.Second)
	c.start(c.sequencers[0])
	later := c.greatestLead(3 * time.Second)
	require.Less(t, later, 10*time.Minute+100*ms)
	require.Greater(t, c.gateway.follower.Head(), head)
	var broken error
	if later > lead+100*ms {
		broken = fmt.Errorf("the lead went from %v back to %v", lead, later)
	}
	knownbug.Shows(t, broken)
}

// The right clocks see just what two slow ones see when a right one is back, and those must take their peers' ceiling.
func TestAFastClockThatComesBackDoesNotRestoreALeadThatTheLogHasLost(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*sim.Node){
		"alone":                    nil,
		"and a right one restarts": (*sim.Node).Kill,
		"and a right one boots":    (*sim.Node).Crash,
	} {
		t.Run(name, func(t *testing.T) {
			c := idleLogThatLosesItsLead(t, func(_ *cluster, n *sim.Node) { n.Kill() })
			lead, head := c.greatestLead(time.Second), c.gateway.follower.Head()
			back := []*sim.Node{c.sequencers[1]}
			if end != nil {
				end(c.sequencers[2])
				back = append(back, c.sequencers[2])
			}
			c.start(back...)
			later := c.greatestLead(10 * time.Second)
			require.Less(t, later, 20*time.Second+100*ms)
			require.Greater(t, c.gateway.follower.Head(), head+10)
			var broken error
			if later > lead+100*ms {
				broken = fmt.Errorf("the lead went from %v back to %v", lead, later)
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
