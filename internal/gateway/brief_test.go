package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestOnlyItsOwnStorageGroupIsSentABatchsSections(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) {
		grow(&g.Storage, wire.RoleStorage, 8)
		g.Params.StorageGroups = 2
	})
	seen := map[[2]bool]int{}
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && p.Topic == wire.Overview {
			for _, b := range p.Slice.Batches {
				stores := to.ID.Role == wire.RoleStorage
				keeps := stores && to.ID.Index%2 == b.Header.Coding.Group
				require.Equal(t, keeps, len(b.Header.Sections) > 0, "%v", to)
				seen[[2]bool{stores, keeps}]++
			}
		}
		return m
	}
	w.commits(time.Second, w.submit(0, w.sign(time.Minute, add(1), add(2))), w.submit(1, w.sign(time.Minute, add(1))))
	w.Run(time.Second)
	require.Len(t, seen, 3)
}

// Nodes of 0.6.0 drop a brief that a later release sends, so a log that they can still be part of has none on its links.
func TestUntilTheLogLeavesVersion6ItsFollowersGetWholeOverviews(t *testing.T) {
	var old *sim.Node
	w := startShaped(t, sim.SmallShape, func(n *sim.Node) {
		if n.ID.Role == wire.RoleStorage && old == nil {
			old, n.Knows = n, 6
		}
	}, func(g *wire.Genesis) { g.Version = 6 })
	whole := map[wire.Rules][]bool{}
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to.ID.Role == wire.RoleGateway && len(p.Slice.Batches) > 0 {
			rules := wire.Rules(6 + min(p.Header.Registry.Changes, 1))
			whole[rules] = append(whole[rules], len(p.Slice.Batches[0].Header.Sections) > 0)
		}
		return m
	}
	w.commits(time.Second, w.submit(0, w.sign(time.Minute, add(1))))
	old.Kill()
	old.Knows = wire.NewestRules
	require.NoError(t, old.Start())
	w.Run(20 * time.Second) // in which the nodes find each other ready
	w.commits(time.Second, w.submit(0, w.sign(time.Minute, add(1))))
	require.Contains(t, whole[6], true)
	require.NotContains(t, whole[6], false)
	require.Contains(t, whole[7], false)
}

// The brief's proof still holds then. The node would owe a batch of no sections, and never repair it.
func TestAStorageNodeLeavesASequencerThatWithholdsSections(t *testing.T) {
	w := newWorld(t)
	victim, liar, whole := w.Node(w.Network.Storage().Nodes[0]), (*sim.Node)(nil), 0
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to == victim && len(p.Slice.Batches) > 0 {
			if liar == nil || liar == from {
				liar, p.Slice.Batches[0].Header.Sections = from, nil
			} else {
				whole++
			}
		}
		return m
	}
	w.commits(time.Second, w.send(add(1)))
	w.Run(time.Second)
	require.Equal(t, 1, whole)
}
