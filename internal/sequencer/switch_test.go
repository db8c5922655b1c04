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

// newOutdated returns the sequencers of a network with the legacy rules, as they are about to start.
func newOutdated(t *testing.T) *cluster {
	t.Parallel()
	return layOutCluster(t, 1, 4, func(g *wire.Genesis) { g.Version = uint8(wire.LegacyRules) })
}

// unswitched returns the empty block that release 0.1.0 would have proposed in place of a switch.
func unswitched(block wire.Block) wire.Block {
	block.Body.Changes, block.Header.Registry = nil, wire.RegistryRef{}
	block.Header.Body = block.Body.Digest()
	return block
}

func (c *cluster) requireSwitchIn(slot wire.Slot) {
	c.t.Helper()
	c.gateway.sending = true
	c.awaitProgress(10 * time.Second)
	for _, n := range c.sequencers {
		n.Kill()
	}
	c.start(c.sequencers...)
	c.awaitProgress(10 * time.Second)
	require.Equal(c.t, []wire.Amendment{{Slot: slot, Change: wire.SwitchTo(wire.RollingRules)}},
		c.gateway.cfg.Network.Amendments())
}

func TestNoNewBlockIsNotarizedUnderOldRules(t *testing.T) {
	c := newOutdated(t)
	offered := map[sig.Hash]bool{}
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if m.Block.Header.View <= 3 {
				old := &wire.Proposal{Block: unswitched(m.Block)}
				_, _, err := ledger.Apply(c.Network, ledger.Genesis(c.Network), &old.Block)
				require.NoError(t, err)
				offered[old.Block.Header.Hash()] = true
				return old
			}
		case *wire.Vote:
			require.False(t, offered[m.Ballot.Block])
		}
		return m
	}
	c.start(c.Nodes()...)
	c.awaitReady()
	require.NotEmpty(t, offered)
	c.requireSwitchIn(1)
}

func TestABlockThatAnOldReleaseNotarizedBecomesFinalBeforeTheSwitch(t *testing.T) {
	c := newOutdated(t)
	genesis := ledger.Genesis(c.Network)
	proposal, _, _ := pool.New(c.Network, genesis, 0, nil).Build(genesis, 1, wire.TimeOf(c.Now()), nil, wire.InTurn)
	old := unswitched(proposal.Block)
	notarized := wire.Decision{Ballot: wire.Ballot{Kind: wire.Notarize, View: 1, Block: old.Header.Hash()}}
	for _, id := range c.Network.Sequencers().Nodes[:3] {
		signature := sim.Key(id).Sign(notarized.Ballot.Digest(c.Network))
		notarized.Votes = append(notarized.Votes, wire.Endorsement{Index: id.Index, Signature: signature})
	}
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if views, ok := m.(*wire.Views); ok && views.Slot == 0 { // as if the sender had them in its journal
			views.Decisions, views.Blocks = append(views.Decisions, notarized), append(views.Blocks, old)
		}
		return m
	}
	c.start(c.Nodes()...)
	c.awaitReady()
	c.requireSwitchIn(2)
	require.Equal(t, old.Header.Hash(), c.slots[1])
}
