package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sequencer"
)

// A node finds its copy only by dialling its own address. Here the two reach their peers, and not each other.
// They count as one liar, and the cluster checks that no slot has two blocks.
func TestTwoCopiesOfASequencerThatCannotMeetBothSignAndSplitNoLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	first := c.sequencers[0]
	c.liars[first.ID] = true
	second := c.Add(first.ID, sequencer.Start)
	c.start(second)
	c.Run(10 * time.Second)
	require.EqualValues(t, 2, c.metric(first, "signing")+c.metric(second, "signing"))
	c.gateway.sending = true
	c.Run(time.Second)
	c.awaitProgress(2 * time.Second)
	require.True(t, first.Up() && second.Up())
}

// Its links lag by different amounts, so it asks for what is still on its way, and the answers use up the room to spare.
func TestASequencerGetsBackInStepOnALineWithLittleToSpare(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs for 17 simulated seconds")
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
	lag := func() float64 { return float64(c.gateway.follower.Head()) - c.metric(victim, "slot") }
	c.Run(5 * time.Second)
	for range 7 {
		require.Less(t, lag(), 50.0)
		c.Run(time.Second)
	}
	require.LessOrEqual(t, lag(), 10.0)
}
