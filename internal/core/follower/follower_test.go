package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

type reader struct{ *follower.Follower }

func (reader) EndTurn() time.Time { return time.Time{} }
func (reader) Ready() bool        { return true }
func (reader) Close() error       { return nil }

func (r reader) Receive(from wire.NodeID, m wire.Message) {
	if p, ok := m.(*wire.ProvenSlice); ok {
		r.Follower.Receive(from, p)
	}
}

// Such a sequencer is never silent, sends only true slices, and falls no further behind.
func TestSequencerThatStaysBehindIsLeft(t *testing.T) {
	const lag = 4 * time.Second
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	follow := func(id wire.NodeID, deliver func(*wire.ProvenSlice)) (r reader) {
		require.NoError(t, w.Add(id, func(cfg node.Config) (node.Core, error) {
			r.Follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: deliver})
			return r, nil
		}).Start())
		return r
	}
	var victim reader
	var liar wire.NodeID
	follow(w.Network.Storage().Nodes[1], func(p *wire.ProvenSlice) {
		w.After(lag, func() {
			if victim.Follower != nil {
				victim.Receive(liar, p)
			}
		})
	})
	w.Run(lag + time.Second)

	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if from.ID == liar && to.ID.Role == wire.RoleGateway {
			return nil
		}
		return m
	}
	victim = follow(w.Network.Gateways().Nodes[0], func(*wire.ProvenSlice) {})
	liar = victim.Source()
	w.Run(3 * time.Second)
	require.NotEqual(t, liar, victim.Source())
	require.WithinDuration(t, w.Now(), victim.Time().Std(), time.Second/2)

	honest := victim.Source()
	require.False(t, w.RunUntil(10*time.Second, func() bool { return victim.Source() != honest }))
}

func TestSequencerThatIsSkippedIsLeftUntilItHasLongLedAgain(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var r reader
	require.NoError(t, w.Add(w.Network.Gateways().Nodes[0], func(cfg node.Config) (node.Core, error) {
		r.Follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: func(*wire.ProvenSlice) {}})
		return r, nil
	}).Start())
	w.Run(2 * time.Second)
	first := r.Source()
	loseProposals := func(of func(wire.NodeID) bool) {
		w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Proposal); ok && of(from.ID) {
				return nil
			}
			return m
		}
	}
	moved := func() bool { return r.Source() != first }

	loseProposals(func(id wire.NodeID) bool { return id.Index == first.Index+1 })
	require.False(t, w.RunUntil(5*time.Second, moved), "another's views are no reason")
	w.Filter = nil
	w.Run(20 * time.Second)

	loseProposals(func(id wire.NodeID) bool { return id == first })
	require.True(t, w.RunUntil(5*time.Second, moved))
	w.Filter = nil
	require.False(t, w.RunUntil(9*time.Second, func() bool { return !moved() }))
	require.True(t, w.RunUntil(5*time.Second, func() bool { return !moved() }))
}
