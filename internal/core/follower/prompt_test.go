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

func TestASourceWhoseVotesComeLastIsLeftInALargeCommittee(t *testing.T) {
	shape := sim.SmallShape
	shape.Sequencers = 22
	w := sim.NewWorld(1, sim.NewNetwork(shape))
	for _, id := range w.Network.Sequencers().Nodes {
		require.NoError(t, w.Add(id, sequencer.Start).Start())
	}
	w.AddEmptyStorage()
	var r reader
	require.NoError(t, w.Add(w.Network.Gateways().Nodes[0], func(cfg node.Config) (node.Core, error) {
		r.Follower = follower.New(cfg, follower.Options{EverySlot: true, Deliver: func(*wire.ProvenSlice) {}})
		return r, nil
	}).Start())
	require.True(t, w.RunUntil(10*time.Second, func() bool { return r.Head() > 2 }))

	// It is still heard in each view, so nobody skips it.
	slow, head := r.Source(), r.Head()
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && from.ID == slow && v.Ballot.Kind == wire.Finalize {
			return nil
		}
		return m
	}
	require.True(t, w.RunUntil(10*time.Second, func() bool { return r.Source() != slow }))
	require.Less(t, r.Head(), head+10)
}
