package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// All replicas would otherwise hold back together, each for the sake of the others.
func TestSlotsThatAPauseOfTheLogHasHeldUpAreNoBacklog(t *testing.T) {
	network := sim.NewNetwork(sim.SmallShape)
	self := network.Executors(1).Nodes[0]
	p := pace{cfg: node.Config{Network: network, Self: self, Key: sim.Key(self)}, started: sim.Epoch}
	old, now := &slot{happened: sim.Epoch.Add(time.Second)}, sim.Epoch.Add(3*time.Second)
	old.Slot = 50
	reportIn := func(at wire.Slot) {
		p.delivered(&wire.ProvenSlice{Header: wire.BlockHeader{Slot: at}, Slice: wire.Slice{Reports: []wire.Report{{Chain: 1, Slot: at - 1}}}}, now)
	}
	reportIn(60)
	require.False(t, p.applies(old, now))
	reportIn(100)
	require.True(t, p.applies(old, now), "the peers have gone on")
}
