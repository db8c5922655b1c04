package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/harborline/internal/knownbug"
)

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
