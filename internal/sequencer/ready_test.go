package sequencer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// requireUnfitButServing holds a sequencer to being neither ready nor fit, and to telling its newest slot all the same.
func (c *cluster) requireUnfitButServing(n *sim.Node) {
	c.t.Helper()
	require.False(c.t, n.Core.Ready())
	c.gateway.answers = nil
	c.gateway.cfg.Send(&wire.AskFitness{}, n.ID)
	c.gateway.cfg.Send(&wire.AskSlice{}, n.ID)
	c.Run(50 * ms)
	require.Len(c.t, c.gateway.answers, 2)
	require.Contains(c.t, c.gateway.answers, &wire.Fitness{Knows: wire.NewestRules})
}

func TestASequencerThatIsCutOffIsNotReady(t *testing.T) {
	c := loaded(t)
	victim := c.sequencers[3]
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID.Role == to.ID.Role && (from == victim || to == victim) {
			return nil
		}
		return m
	}
	c.Run(follower.Lately(c.Network.Params) + 100*ms)
	c.requireUnfitButServing(victim)
	c.tamper = nil
	c.awaitReady()
}

func TestASequencerWhoseDiskHangsIsNotReady(t *testing.T) {
	c := loaded(t)
	victim := c.sequencers[3]
	victim.WorkTime = 1000 * disklog.StallAfter
	c.Run(disklog.StallAfter + 100*ms)
	require.InDelta(t, c.metric(c.sequencers[0], "slot"), c.metric(victim, "slot"), 2, "it follows from memory")
	c.requireUnfitButServing(victim)
}
