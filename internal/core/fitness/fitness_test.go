package fitness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/testing/sim"
)

func TestEveryGroupThatBearsAFaultCanReplaceANode(t *testing.T) {
	for size := 4; size <= 31; size++ {
		group := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: size, Gateways: 1, Chains: 1, Executors: 1}).Group(0)
		holders := pack.Holders(size, group.Thresholds)
		require.Less(t, SureRebuild(group.Thresholds, holders), size, "one that runs")
		require.LessOrEqual(t, SureRebuildOrQuorum(group.Thresholds, holders), size-group.Absent, "one of as many as may be gone")
		require.GreaterOrEqual(t, SureRebuildOrQuorum(group.Thresholds, holders), holders)
	}
}
