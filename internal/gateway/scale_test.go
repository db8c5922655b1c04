package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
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
	w.awaitReady()

	w.isolate(w.Network.Group(0), true)
	stuck := bundle(0)
	w.commits(time.Second, bundle(1))
	require.Empty(t, stuck.stages())
	w.isolate(w.Network.Group(0), false)
	w.commits(2*time.Second, stuck)
	w.requireTotal(0, 1, 4)
}

// A bundle takes 3 hops to be certified and reach the leader, 3 to be final, 4 for each round of reports, and 1 for
// its outcome. Each of its waits for a proposal is an interval, or a hop while the lead moves.
func TestHopsOfABundleAcrossRegions(t *testing.T) {
	const hop = 40 * time.Millisecond
	w := newWorld(t, func(g *wire.Genesis) {
		grow(&g.Sequencers, wire.RoleSequencer, 7)
		grow(&g.Storage, wire.RoleStorage, 12)
		g.Params.SlotMicros = wire.DefaultParams().SlotMicros
	})
	region := func(id wire.NodeID) int {
		if id.Role == wire.RoleSequencer {
			return int(id.Index / 2)
		}
		return (int(id.Index) + int(id.Chain)) % 4
	}
	w.Apart = func(a, b wire.NodeID) time.Duration {
		if region(a) == region(b) {
			return 0
		}
		return hop
	}
	w.sender = sim.Key(wire.NodeID{})
	w.stream(4*time.Second, 50*time.Millisecond, add(1), add(2))
	for decider, hops := range []time.Duration{11, 15} {
		var attempts []*attempt
		for range 100 {
			s := w.sign(time.Minute, add(1), add(2))
			s.Header.Decider = wire.ChainID(decider)
			for i := range s.Legs {
				s.Legs[i].Signature = w.sender.Sign(s.Header.ID())
			}
			attempts = append(attempts, w.submit(0, s))
			w.Run(13 * time.Millisecond)
		}
		w.commits(2*time.Second, attempts...)
		var waits []time.Duration
		for _, a := range attempts {
			waits = append(waits, a.last().Timing.Final)
		}
		slices.Sort(waits)
		t.Log(waits[0], waits[50], waits[99])
		require.Less(t, waits[99], (hops+3)*hop+w.Network.Params.SlotInterval())
	}
}
