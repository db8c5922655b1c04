package host

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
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
		require.Eventually(t, func() bool { return !g.changing.Load() }, time.Minute, time.Millisecond)
		return runtime.GOMAXPROCS(0)
	}
	require.Equal(t, 1, procsAfter(48*time.Minute, 0))
	require.Equal(t, min(limit, 2), procsAfter(48*time.Minute, 20*time.Minute))
	require.Equal(t, min(limit, 2), procsAfter(48*time.Minute, 1000*time.Hour), "threads would crowd out the loop")
}

func TestAChoreHasASecondProcessorAndIsNoLoad(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS()
	limit := runtime.GOMAXPROCS(1)
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
	g := &governor{setProcs: true, procs: procsGovernor{most: limit, mostAt: time.Now()}}
	settled := func() bool { return !g.procs.changing.Load() }
	g.beside(func() {
		require.Equal(t, min(limit, 2), runtime.GOMAXPROCS(0))
		require.Eventually(t, settled, time.Minute, time.Millisecond, "a disk may hang for good")
	})()
	g.procs.adjust(g.procs.used, 0)
	require.Eventually(t, settled, time.Minute, time.Millisecond)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
}

func TestAskingForHugePagesDoesNotPassForAllocation(t *testing.T) {
	PreferHugePages()
	g := newGCGovernor(time.Now())
	g.setPercent = false
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	g.adjust()
	require.Less(t, g.allocation.peak*reactEvery.Seconds(), float64(minHeadroom))
}

func TestTheLoopDoesNotWaitForACollection(t *testing.T) {
	type cell struct{ next *cell }
	var list *cell // which takes long to mark, on any number of processors
	for range 4 << 20 {
		list = &cell{list}
	}
	defer runtime.KeepAlive(list)
	t.Cleanup(runtime.SetDefaultGOMAXPROCS)
	runtime.GOMAXPROCS(4)
	runtime.GC()
	pauses := func() (count uint64) {
		sample := []metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}}
		metrics.Read(sample)
		for _, n := range sample[0].Value.Float64Histogram().Counts {
			count += n
		}
		return count
	}
	// A busy machine may hold this goroutine up for a whole collection, but a loop that waits never gets through one.
	for range 20 {
		runtime.GOMAXPROCS(4)
		cycles, paused, collected := collections(), pauses(), make(chan struct{})
		go func() { runtime.GC(); close(collected) }()
		for pauses() == paused {
			runtime.Gosched()
		}
		g := procsGovernor{cores: peakRate{at: time.Now().Add(-time.Hour)}}
		g.adjust(0, 0)
		during := collections() == cycles
		<-collected
		require.Eventually(t, func() bool { return !g.changing.Load() }, time.Minute, time.Millisecond)
		if require.Equal(t, 1, runtime.GOMAXPROCS(0)); during {
			return
		}
	}
	t.Fatal("each change waited for the end of a collection")
}
