package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// smallestLarge is the first size past 19 that bears one more fault.
const smallestLarge = 22

func largeAndLoaded(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 1, smallestLarge)
	c.gateway.sending = true
	c.Run(300 * ms)
	return c
}

func TestALargeCommitteeVotesThroughItsLeaders(t *testing.T) {
	c := largeAndLoaded(t)
	c.sequencers[5].Crash()
	c.Run(600 * ms)
	var messages int
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.Vote, *wire.Gathered:
			messages++
		}
		return m
	}
	slots := len(c.slots)
	require.Less(t, c.longestGap(time.Second), 40*ms, "the absent member is passed over, though few hear each vote")
	slots = len(c.slots) - slots
	require.Greater(t, slots, 2*smallestLarge)
	require.LessOrEqual(t, messages, 4*smallestLarge*slots)
}

func TestLeadersThatMishandleVotesOnlyCostTime(t *testing.T) {
	lies := map[string]func(to *sim.Node, g *wire.Gathered) wire.Message{
		"withheld": func(*sim.Node, *wire.Gathered) wire.Message { return nil },
		"shown to some": func(to *sim.Node, g *wire.Gathered) wire.Message {
			if to.ID.Index%2 == 0 {
				return nil
			}
			return g
		},
		"of another block": func(_ *sim.Node, g *wire.Gathered) wire.Message {
			g.Ballot.Block[0] ^= 1
			return g
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			c := largeAndLoaded(t)
			c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
				if g, ok := m.(*wire.Gathered); ok {
					return lie(to, new(*g))
				}
				return m
			}
			for range 2 {
				c.awaitProgress(2 * time.Second)
			}
			require.Positive(t, c.metric(c.sequencers[0], "spread_votes_total"))

			// As many as may lie, in a row.
			c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
				if g, ok := m.(*wire.Gathered); ok && int(from.ID.Index) < c.Network.Sequencers().Liars {
					return lie(to, new(*g))
				}
				return m
			}
			c.Run(time.Second)
			require.Less(t, c.longestGap(2*time.Second), 250*ms)
			c.awaitProgress(500 * ms)
		})
	}
}
