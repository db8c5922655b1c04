package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAChainThatARecoveryHasLostHasTakenNothingBack(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape)
	require.Empty(t, n.Takebacks(wire.ChainID(n.ChainCount()+1)))
}
