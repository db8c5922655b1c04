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
	procsAfter := func(used, delayed time.Duration) int {
		g := procsGovernor{cores: peakRate{at: time.Now().Add(-time.Hour)}}
		g.adjust(used, delayed)
		return runtime.GOMAXPROCS(0)
	}
	require.Equal(t, 1, procsAfter(48*time.Minute, 0))
	require.Equal(t, min(limit, 2), procsAfter(48*time.Minute, 20*time.Minute))
	require.Equal(t, min(limit, 2), procsAfter(48*time.Minute, 1000*time.Hour), "threads would crowd out the loop")
}
