package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/testing/sim"
)

// Two liars never vote. In each of its views one shows a valid block to four of the five others, who spend their
// votes of the next views on its descendants. None of those can be notarized, and the view after them is the liar's
// again. Terms of six views bring that about by themselves; with others the liars would have to time it.
func TestBaitedVotesAheadCannotStopTheLog(t *testing.T) {
	t.Parallel()
	const term, baiter = 6, 1
	c := newCluster(t, 1, 7, func(g *wire.Genesis) { g.Params.ReportAge = 8 * term })
	c.gateway.sending = true
	c.spreadOut()
	liar := c.sequencers[baiter]
	c.liars[c.sequencers[0].ID], c.liars[liar.ID] = true, true

	// The attack starts from a log that stands still, so that the liar knows what to build on.
	var baited wire.View
	var bait *wire.Proposal
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		p, proposes := m.(*wire.Proposal)
		isBait := proposes && bait != nil && p.Block.Header.Hash() == bait.Block.Header.Hash()
		if (c.liars[from.ID] && !isBait) || (proposes && baited == 0) {
			return nil
		}
		return m
	}
	c.Run(3 * time.Second)
	tip := c.stateAfter(c.gateway.headers[len(c.gateway.headers)-1].Hash())
	baits := pool.New(c.Network, tip, baiter, sig.NewPairs(sim.Key(liar.ID)))
	stuck := c.gateway.ordered

	resumed := c.RunUntil(time.Minute, func() bool {
		view := wire.View(c.metric(c.sequencers[2], "view"))
		if next := view + 1; next%7 == baiter && next > baited {
			baited = next
			bait, _, _ = baits.Build(tip, next, wire.TimeOf(c.Now()), nil, wire.InTurn)
			leads := map[wire.View]bool{(next + 1) % 7: true}
			for _, holder := range []wire.View{next / term, next/term + 1} {
				if holder %= 7; holder <= baiter {
					holder += 3 // its deputy
				}
				leads[holder] = true
			}
			spared := wire.View(2)
			for leads[spared] {
				spared++
			}
			for _, n := range c.sequencers[2:] {
				if n.ID.Index != uint8(spared) {
					liar.Send(bait, n.ID)
				}
			}
		}
		return bait != nil && c.gateway.ordered > stuck
	})
	require.NotNil(t, bait)
	require.True(t, resumed, "no slot in %d views", baited-tip.View)
}

// stateAfter rebuilds the state after a block.
func (c *cluster) stateAfter(hash sig.Hash) *ledger.State {
	block := c.blocks[hash]
	if block == nil {
		return ledger.Genesis(c.Network)
	}
	_, state, err := ledger.Apply(c.Network, c.stateAfter(block.Header.Parent), block)
	require.NoError(c.t, err)
	return state
}
