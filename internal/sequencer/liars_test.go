package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The skipped block may be final somewhere, so a sibling of it must get no vote.
func TestLeaderCannotSkipANotarizedBlock(t *testing.T) {
	c := loaded(t)
	view := c.comingView(0)
	var sibling wire.Proposal
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.View == view && v.Ballot.Kind == wire.Finalize {
			return nil
		}
		if p, ok := m.(*wire.Proposal); ok && p.Block.Header.View == view {
			sibling = *p
			sibling.Block.Header.View++
		} else if ok && p.Block.Header.View == view+1 {
			return &sibling
		}
		return m
	}
	for _, n := range c.sequencers[2:] {
		c.await(time.Second, "the vote to nullify", func() bool { return c.voted(n, view+1, wire.Nullify) })
		require.False(t, c.voted(n, view+1, wire.Notarize))
	}
	c.awaitProgress(time.Second)
}

func TestForgedVotesDecisionsAndHistoryChangeNothing(t *testing.T) {
	c := loaded(t)
	liar, victim := c.sequencers[1], c.sequencers[0]
	c.Distance = func(from, _ *sim.Node) time.Duration { // the liar's word comes first
		if from == liar {
			return 0
		}
		return ms
	}
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if from != liar {
			return m
		}
		switch m := m.(type) {
		case *wire.Vote:
			m.Endorsement.Signature[0]++
		case *wire.Views:
			for i := range m.Decisions {
				m.Decisions[i].Ballot.View += 1000
			}
			m.Decisions = append(m.Decisions, wire.Decision{Ballot: wire.Ballot{Kind: wire.Nullify, View: 1 << 40}})
		case *wire.History:
			for i := range m.Slots {
				m.Slots[i].Block.Header.Time++
			}
		}
		return m
	}
	victim.Wipe()
	c.start(victim)
	for range 100 {
		liar.Do(func() { liar.Core.Receive(victim.ID, &wire.AskHistory{From: 1}) })
		c.Run(2 * ms)
	}
	require.True(t, victim.Core.Ready())
	require.Positive(t, c.metric(victim, "refused_total", "forged history"))
	require.Less(t, c.metric(victim, "view"), 1000.0)
	c.awaitProgress(time.Second)
}
