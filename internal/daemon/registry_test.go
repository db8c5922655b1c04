package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// A retired gateway has lost its links, so until it asks one that knows, it runs on and keeps its key.
func TestAGatewayAsksEachOfTheOthersForTheRegistryInTurn(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 4, Chains: 1, Executors: 3})
	gateways := n.Gateways().Nodes
	w := &seatWatch{folder: &layout.Folder{Self: gateways[0]}, known: n}
	for range 10 {
		require.ElementsMatch(t, gateways[1:], []wire.NodeID{w.nextGateway(), w.nextGateway(), w.nextGateway()})
	}
}

// The gateway is newer than the backup. With its registry in the folder, the node would stop at its next start.
func TestANodeKeepsNoRegistryThatItsLogHasGoneOnWithout(t *testing.T) {
	s := newStage(t)
	w := newSeatWatch(s.open(), quiet)
	s.seat(own, func(m *wire.Member) { m.Address = "elsewhere:7400" })
	changedAt := s.network.Prove(0).Header.Time
	for _, read := range []struct {
		time    wire.Time
		changes uint32
	}{{changedAt + 1, 0}, {changedAt, 1}} {
		w.folder.Network.NoteSlot(&wire.BlockHeader{Time: read.time, Registry: s.genesis.Registry()})
		w.take(s.network, 1)
		require.Equal(t, read.changes, w.known.Registry().Changes)
	}
}
