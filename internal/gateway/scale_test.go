package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// grow gives a genesis so many nodes of a role.
func grow(members *[]wire.Member, role wire.Role, size int) {
	for i := len(*members); i < size; i++ {
		*members = append(*members, wire.Member{Key: sim.Key(wire.NodeID{Role: role, Index: uint8(i)}).Public()})
	}
}

func TestAStorageGroupKeepsItsGatewaysBatchesAlone(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) {
		grow(&g.Storage, wire.RoleStorage, 11)
		g.Params.StorageGroups = 2
	})
	stores := map[[2]uint8]bool{}
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.Store:
			stores[[2]uint8{from.ID.Index, to.ID.Index % 2}] = true
		case *wire.Push:
			return nil // so that executors fetch
		}
		return m
	}
	bundle := func(via int) *attempt { return w.submit(via, w.sign(time.Minute, add(1), add(2))) }
	w.commits(time.Second, bundle(0), bundle(1))
	require.Equal(t, map[[2]uint8]bool{{0, 0}: true, {1, 1}: true}, stores)

	wiped := w.Node(w.Network.Group(1).Nodes[2])
	wiped.Wipe()
	require.NoError(t, wiped.Start())
	w.outliveBatches()
	w.awaitReady()

	w.isolate(w.Network.Group(0), true)
	stuck := bundle(0)
	w.commits(time.Second, bundle(1))
	require.Empty(t, stuck.stages())
	w.isolate(w.Network.Group(0), false)
	w.commits(2*time.Second, stuck)
	w.requireTotal(0, 1, 4)
}
