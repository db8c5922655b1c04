package sequencer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sequencer"
)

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
