package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/health"
)

func TestStatusJudgesRedundancyByTheNodesThatKnow(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 5, Gateways: 1, Chains: 1, Executors: 1})
	lacking := func(nodes float64) nodeMetrics {
		// as in a group that began with four
		return nodeMetrics{"ready": 1, "storage_lacking_nodes": nodes, "storage_least_redundancy": 4 - nodes}
	}
	for says, all := range map[string][]nodeMetrics{
		"":                        {lacking(0), lacking(1)},
		"Only 4 of the 5 storage": {lacking(1), {"ready": 1}},
		"None of the storage":     {{"ready": 1}, {"ready": 1}},
		"does not finish its":     {lacking(0), {"ready": 0, "storage_disk_hung": 1}},
	} {
		v := new(health.Report)
		examine(v, n, n.Storage().Nodes[:2], all)
		require.Len(t, v.Problems, min(len(says), 1))
		require.Contains(t, strings.Join(v.Problems, "\n"), says)
	}
}

func TestStatusCountsOnlyTheSeatsThatAnOldBatchLiesOn(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 1}, sim.WithAdmin)
	for seat := uint8(4); seat < 7; seat++ {
		added := wire.SeatChange{Role: wire.RoleStorage, Index: seat}
		added.Key = sim.Key(added.ID()).Public()
		n = n.Amended(wire.Amendment{Slot: wire.Slot(seat), Change: wire.Change{Seat: &added}})
	}
	v := new(health.Report)
	examine(v, n, n.Storage().Nodes[2:3], []nodeMetrics{
		{"ready": 1, "storage_lacking_nodes": 2, "storage_least_redundancy": 2, "storage_redundancy_critical": 1},
	})
	require.Equal(t, []string{"Only 5 of the 7 storage nodes are known to hold all that they should, and newer history needs 4. " +
		"The oldest batches lie on the first 4 alone: 2 of those are known to hold them, and they need 2. " +
		`See "RedundancyCritical" in the runbooks.`}, v.Problems)
}
