package consensus

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestADroppedBlockFromTheFutureDoesNotKeepTheClockThere(t *testing.T) {
	w := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape))
	var c steadyClock
	require.NoError(t, w.Add(w.Network.Sequencers().Nodes[0], func(cfg node.Config) (node.Core, error) {
		c = steadyClock{cfg: cfg, metrics: newMetrics(prometheus.NewRegistry())}
		return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil
	}).Start())
	ahead := func() time.Duration { return c.time(w.Now()).Std().Sub(w.Now()) }

	c.tick(w.Now(), 1, wire.TimeOf(w.Now()))
	c.accepted(wire.TimeOf(w.Now().Add(8 * time.Hour)))
	require.Greater(t, ahead(), 7*time.Hour)
	w.Run(time.Second)
	c.tick(w.Now(), 2, wire.TimeOf(w.Now()))
	require.Less(t, ahead().Abs(), ClockMargin)
	require.LessOrEqual(t, c.ceilingAt(c.uptime), wire.TimeOf(w.Now()), "fast clocks could take it there again")
}
