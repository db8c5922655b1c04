package host

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/node"
)

func TestWorkThatWaitsForACoreCountsAsLoad(t *testing.T) {
	const cost, starved = 2 * inlineBudget, 20 * time.Millisecond
	h := start(t, func(cfg node.Config) {
		cfg.Compute(cost, func() { time.Sleep(cost + starved) }, func() { cfg.Stop(nil) })
	})
	require.NoError(t, h.Wait(t.Context()))
	require.GreaterOrEqual(t, h.computeDelay(), starved)

	runtime.SetDefaultGOMAXPROCS()
	limit := runtime.GOMAXPROCS(1)
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
	now := time.Now()
	g := governor{setProcs: true, procs: procsGovernor{cores: peakRate{at: now.Add(-time.Second), total: cpuSeconds()}}}
	g.gc.allocation.at = now
	g.adjust(now, 1000*time.Hour)
	require.Equal(t, limit, runtime.GOMAXPROCS(0))
}
