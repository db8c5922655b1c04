package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// sent counts the messages of one type over a second.
func sent[M wire.Message](c *cluster) (count int) {
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(M); ok {
			count++
		}
		return m
	}
	c.Run(time.Second)
	c.tamper = nil
	return count
}

func TestInputGoesOnlyToTheNextLeaders(t *testing.T) {
	c := loaded(t)
	const batches = 40 // in a second
	require.Less(t, sent[*wire.Certificate](c), 4*batches)
	require.Less(t, sent[*wire.RelayedShares](c), batches/4)
	require.LessOrEqual(t, sent[*wire.Follow](c), 3, "one for each follower")

	c.sequencers[4].Kill()
	c.Run(500 * ms)
	for range 20 {
		c.Run(10 * ms)
		require.NotContains(t, c.gateway.follower.Leaders(), c.sequencers[4].ID)
		sent := c.gateway.sent
		c.await(2*c.Network.Params.SlotInterval(), "a live leader to order it", func() bool { return c.gateway.ordered >= sent })
	}

	c.start(c.sequencers[4])
	c.awaitReady()
	c.Run(2 * time.Second)
	require.Less(t, sent[*wire.Certificate](c), 4*batches)
}

func TestALazyFollowerGetsSlicesTogetherAndLeavesADeadSequencer(t *testing.T) {
	c := loaded(t)
	var lazy standIn
	delivered := 0
	reader := c.Add(c.Network.Storage().Nodes[0], func(cfg node.Config) (node.Core, error) {
		lazy.follower = follower.New(cfg, follower.Options{Deliver: func(p *wire.ProvenSlice) {
			delivered += len(p.Slice.Batches)
		}})
		lazy.follower.SetLazy(true)
		return lazy, nil
	})
	c.start(reader)
	c.Run(300 * ms)
	writes, last := 0, c.Elapsed()
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		if to == reader && c.Elapsed() != last {
			writes, last = writes+1, c.Elapsed()
		}
		return m
	}
	c.Run(time.Second)
	require.InDelta(t, 15, writes, 4)

	c.Node(lazy.follower.Source()).Kill()
	goal := c.gateway.sent + 1
	c.await(2*time.Second, "slices from another sequencer", func() bool { return delivered >= goal })

	c.gateway.sending = false
	c.await(time.Second, "the last batch", func() bool { return c.gateway.ordered == c.gateway.sent })
	c.await(200*ms, "its slice", func() bool { return delivered == c.gateway.sent })
}
