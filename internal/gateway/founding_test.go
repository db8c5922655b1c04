package gateway_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// Otherwise a fault in its first seconds would leave it with the older rules' bugs for as long as that lasts.
func TestANewNetworkHasTheNewestRulesWithinItsFirstSlots(t *testing.T) {
	w := newWorld(t, func(g *wire.Genesis) { g.Version = wire.CommonGenesisVersion })
	var switched wire.Slot
	require.True(t, w.RunUntil(10*time.Second, func() bool {
		known := w.Node(w.Network.Sequencers().Nodes[0]).Learnt()
		if all := known.Amendments(); len(all) > 0 {
			switched = all[len(all)-1].Slot
		}
		return known.SharedRulesAt(math.MaxInt64) == wire.NewestRules
	}))
	require.LessOrEqual(t, switched, wire.Slot(5))
}
