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

// Its links lag by different amounts, so it asks for what is still on its way, and the answers can use up the room to spare.
func TestASequencerAlwaysGetsBackInStepOnALineWithLittleToSpare(t *testing.T) {
	var broken error
	if lag := lagOnAThinLine(t, 6); lag > 10 {
		broken = fmt.Errorf("it is %v slots behind", lag)
	}
	knownbug.Shows(t, broken)
}
