package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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
