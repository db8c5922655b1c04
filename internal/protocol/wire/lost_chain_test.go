package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAChainThatARecoveryHasLostHasTakenNothingBack(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape)
	require.Empty(t, n.Takebacks(wire.ChainID(n.ChainCount()+1)))
}
