package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestDefaultEVMIDsDifferBetweenNetworksAndChains(t *testing.T) {
	seen := map[uint64]bool{}
	for network := range byte(20) {
		for chain := range wire.ChainID(20) {
			id := wire.DefaultEVMID(sig.Hash{network}, chain)
			require.False(t, seen[id])
			require.Less(t, id, uint64(1<<31))
			seen[id] = true
		}
	}
}

func TestADrillsChainTakesAnEVMIDOfItsOwnAfterTheRealSlots(t *testing.T) {
	withEVM := func(g *wire.Genesis) {
		g.Admins, g.Chains[0].Options.EVM = governed().Genesis.Admins, wire.EVMOptions{ChainID: 7, GasPerSecond: wire.DefaultGasPerSecond}
	}
	live, drill := sim.NewNetwork(sim.SmallShape, withEVM), sim.NewNetwork(sim.SmallShape, withEVM)
	drill.Genesis.Drill = true
	own := drill.EVMID(1)
	require.EqualValues(t, 7, live.EVMID(1))
	require.Equal(t, wire.DefaultEVMID(drill.SigningID(), 1), own)
	require.Zero(t, drill.EVMID(2))

	end := withTail(live, finalize(t, live, 10))
	last := end.Last().Slot
	taken := func(n *wire.Network, slot wire.Slot) uint64 { return versioned.ConfigFor(n, 1, slot, nil).DrillEVMID }
	require.Zero(t, taken(drill, last+1))
	for _, n := range []*wire.Network{live, drill} {
		require.NoError(t, n.Learn(signRecovery(t, n, planRecovery(t, n, wire.Era{Kept: end}), 4, firstAdmin, secondAdmin)))
	}
	require.Zero(t, taken(drill, last))
	require.Equal(t, own, taken(drill, last+1))
	require.Zero(t, taken(live, last+1))
}
