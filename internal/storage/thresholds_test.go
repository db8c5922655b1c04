package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestEnoughPeersIncludeAnHonestSignerOfEachCertificate(t *testing.T) {
	for _, network := range []*wire.Network{sim.NewNetwork(sim.FullShape), sim.InThreeZones()} {
		n, group := &Node{cfg: node.Config{Network: network}}, network.Group(0)
		require.Equal(t, 1, n.enoughPeers()-(group.Size()-group.Quorum)-group.Liars, "with a quorum of %d", group.Quorum)
	}
}
