package sequencer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sequencer"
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

func TestTheLogKeepsItsPaceWhenItNeedsTwoSlowClocks(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 7)
	c.sequencers[0].Skew, c.sequencers[1].Skew = -time.Second, -time.Second
	c.start(c.Nodes()...)
	c.sequencers[2].Kill()
	c.gateway.sending = true
	c.Run(3 * time.Second)
	var broken error
	if slots := c.slotsIn(time.Second); slots <= 80 {
		broken = fmt.Errorf("%d slots in a second", slots)
	}
	knownbug.Shows(t, broken)
}
