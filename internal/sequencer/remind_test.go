package sequencer_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/sequencer/consensus"
	"harborline.example/harborline/internal/testing/sim"
)

func TestOnlyAChainThatOwesAnOldReportIsHurried(t *testing.T) {
	c := loaded(t)
	hurriedAt := map[wire.NodeID][]wire.Slot{}
	senders := map[wire.NodeID]bool{}
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, hurry := m.(*wire.Hurry); hurry && from.ID.Role == wire.RoleSequencer {
			senders[from.ID] = true
			hurriedAt[to.ID] = append(hurriedAt[to.ID], c.gateway.follower.Head())
		}
		return m
	}
	mute := c.Add(c.Network.Executors(2).Nodes[0], newExecutor).ID // it never starts
	c.Run(3 * time.Second)
	require.Len(t, hurriedAt, 1)
	age := c.Network.Params.ReportAge
	require.LessOrEqual(t, hurriedAt[mute][0], c.gateway.headers[0].Slot+age*2/3)
	require.Len(t, senders, c.Network.Sequencers().Absent+1)
	require.InDelta(t, int(age/4), int(hurriedAt[mute][len(senders)]-hurriedAt[mute][0]), 2)
}

// listedOnly fails a test where a real link would panic.
type listedOnly struct {
	node.Env
	t       *testing.T
	network *wire.Network
}

func (l listedOnly) Send(m wire.Message, to ...wire.NodeID) {
	for _, id := range to {
		require.True(l.t, id.Role != wire.RoleExecutor || l.network.HasChain(id.Chain), "a %T for an unknown chain", m)
	}
	l.Env.Send(m, to...)
}

func TestASequencerThatStepsInHurriesNoChainWhoseRegistrationItHasNotSeenFinal(t *testing.T) {
	t.Parallel()
	for seat := range 4 {
		c := layOutCluster(t, 1, 4, governed)
		nodes := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *sim.Node) bool { return n == c.sequencers[seat] })
		late := c.Add(c.sequencers[seat].ID, func(cfg node.Config) (node.Core, error) {
			cfg.Env = listedOnly{cfg.Env, t, cfg.Network}
			return sequencer.Start(cfg)
		})
		c.sequencers[seat] = late
		c.start(append(nodes, late)...)
		c.awaitReady()
		last := wire.View(math.MaxUint64) // that the late one hears of: the first with work for the new chain
		c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
			if to != late {
				return m
			} else if p, ok := m.(*wire.Proposal); ok && p.Block.Header.View <= last {
				if slices.ContainsFunc(p.Block.Body.Batches, func(b wire.CertifiedBatch) bool { return b.Header.Sections[0].Chain == 3 }) {
					last = p.Block.Header.View
				}
				return m
			} else if v, ok := m.(*wire.Vote); ok && v.Ballot.Kind != wire.Finalize && v.Ballot.View <= last {
				return m
			}
			return nil
		}
		change := &wire.SignedChange{Change: wire.Change{Expiry: wire.TimeOf(c.Now().Add(time.Hour))}}
		change.Change.Chain = *sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 1, Gateways: 2, Chains: 3, Executors: 3}).Chain(3)
		change.Change.Chain.App, change.Change.Chain.Owner = "payments", admin.Public()
		for i := range change.Change.Chain.Executors {
			change.Change.Chain.Executors[i].Address = fmt.Sprint("executor:", 7400+i)
		}
		change.Approve(c.Network, admin)
		for i := range uint8(3) {
			change.Approve(c.Network, sim.Key(wire.NodeID{Role: wire.RoleExecutor, Chain: 3, Index: i}))
		}
		require.NoError(t, c.Network.Allows(change, 1, wire.TimeOf(c.Now())))
		g := c.gateway
		g.sending = true
		g.cfg.Send(change, c.Network.Sequencers().Nodes...)
		c.await(5*time.Second, "the chain", func() bool { return g.cfg.Network.HasChain(3) })
		work := certify(g.cfg.Network, wire.BatchHeader{
			Lane: g.lane, Sequence: uint64(g.sent), LastSlot: g.follower.Head() + c.Network.Params.BatchLife,
			Sections: []wire.SectionRef{{Chain: 3, Length: 100}},
		})
		g.pending, g.sent = append(g.pending, work), g.sent+1
		g.cfg.Send(work, c.Network.Sequencers().Nodes...)
		c.Run(time.Second)
		late.Core.(consensus.Host).SteppingIn()
		c.tamper = nil
		c.await(5*time.Second, "the late one", func() bool { return late.Learnt().HasChain(3) })
	}
}
