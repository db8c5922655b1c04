package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/testing/sim"
)

// puppets stands in for the first two sequencers, which lead two views in a row.
type puppets struct {
	*cluster
	view wire.View // the first of those
	tip  *ledger.State
}

// takeOver waits until the others expect a block of the first sequencer, and drops all that the two send from then on.
func takeOver(c *cluster) *puppets {
	c.t.Helper()
	p, size := &puppets{cluster: c}, wire.View(len(c.sequencers))
	c.await(10*time.Second, "their turn", func() bool {
		if len(c.gateway.headers) == 0 {
			return false
		}
		p.view = c.gateway.headers[len(c.gateway.headers)-1].View + 1
		return p.view > size && p.view%size == 0
	})
	for _, n := range c.sequencers[:2] {
		c.liars[n.ID] = true
		n.Kill()
	}
	c.Run(20 * ms)
	p.tip = c.stateAfter(c.gateway.headers[len(c.gateway.headers)-1].Hash())
	return p
}

// block makes an empty one, which the nonce tells from its rivals.
func (p *puppets) block(parent *ledger.State, view wire.View, nonce uint64, more bool) (*wire.Proposal, *ledger.State) {
	at := max(wire.TimeOf(p.Now()), parent.Time.Add(p.Network.Params.SlotInterval()))
	blocks := pool.New(p.Network, parent, 0, sig.NewPairs(sim.Key(p.sequencers[0].ID)))
	proposal, _, state := blocks.Build(parent, view, at, []wire.Nonce{{Value: nonce}}, wire.InTurn)
	proposal.Train.More = more
	return proposal, state
}

func (p *puppets) show(proposal *wire.Proposal, to ...*sim.Node) {
	for _, n := range to {
		n.Deliver(p.sequencers[proposal.Block.Header.View-p.view].ID, proposal)
	}
}

func (p *puppets) vote(proposal *wire.Proposal, to ...*sim.Node) {
	ballot := wire.Ballot{Kind: wire.Notarize, View: proposal.Block.Header.View, Block: proposal.Block.Header.Hash()}
	for _, liar := range p.sequencers[:2] {
		signature := sim.Key(liar.ID).Sign(ballot.Digest(p.Network))
		for _, n := range to {
			n.Deliver(liar.ID, &wire.Vote{Ballot: ballot, Endorsement: wire.Endorsement{Index: liar.ID.Index, Signature: signature}})
		}
	}
}

// Three of nine back a train without a vote, and its first block loses to a rival. The six that are left are a quorum, but
// the other three are too few to be followed, so these must give the train's next view up by themselves.
func TestSilentBackersOfALostTrainGiveItsViewsUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 9, func(g *wire.Genesis) { g.SetQuorums(wire.Quorums{Sequencers: sim.ThreeZones.Sequencers}) })
	p := takeOver(c)
	others, misled := c.sequencers[2:6], c.sequencers[6:]
	first, after := p.block(p.tip, p.view, 1, true)
	second, _ := p.block(after, p.view+1, 1, true)
	rival, _ := p.block(p.tip, p.view, 2, false)
	p.show(rival, others...)
	c.await(time.Second, "votes for the rival", func() bool {
		return !slices.ContainsFunc(others, func(n *sim.Node) bool { return !c.voted(n, p.view, wire.Notarize) })
	})
	c.Run(ms)
	p.show(first, misled...)
	p.show(second, misled...)
	c.Run(ms)
	p.vote(rival, c.sequencers[2:]...)
	c.Run(2 * ms)
	for _, n := range misled {
		require.False(t, c.voted(n, p.view+1, wire.Notarize))
	}
	others[0].Kill()

	c.gateway.sending = true
	c.awaitProgress(30 * time.Second)
}

// A vote for a train's last block may have notarized it, and so the first. No restart may free the key for a rival of that.
func TestAVoteForATrainOutlastsARestartInItsSilentViews(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	p := takeOver(c)
	honest := c.sequencers[2:]
	first, after := p.block(p.tip, p.view, 1, true)
	second, _ := p.block(after, p.view+1, 1, false)
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.View >= p.view { // so that the view stays open
			return nil
		}
		return m
	}
	p.show(first, honest...)
	p.show(second, honest...)
	c.await(time.Second, "the train's votes", func() bool {
		return !slices.ContainsFunc(honest, func(n *sim.Node) bool { return !c.voted(n, p.view+1, wire.Notarize) })
	})
	c.restart(honest...)
	c.awaitSigning(10*time.Second, honest...)
	rival, _ := p.block(p.tip, p.view, 2, false)
	p.show(rival, honest...)
	c.Run(time.Second)
	for _, n := range honest {
		require.False(t, c.voted(n, p.view, wire.Notarize))
	}

	c.tamper, c.gateway.sending = nil, true
	c.awaitProgress(10 * time.Second)
}
