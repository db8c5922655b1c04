package host

import (
	"math"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/executor/state"
)

func TestTheHeapGetsWhatTheStateLeavesOfTheLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const mib = 1 << 20
	now, container := time.Now(), int64(512*mib)
	g := memoryGovernor{asked: math.MaxInt64, outer: func() int64 { return container }}
	limitWith := func(live int64) int64 {
		now = now.Add(2 * limitEvery)
		g.adjust(now, live)
		return debug.SetMemoryLimit(-1)
	}
	require.EqualValues(t, 512*mib, limitWith(0))

	table := state.NewTable()
	for key := range 960 { // each takes 32 KiB of a page; a large value would be on the heap
		table.Set([]byte(strconv.Itoa(key)), make([]byte, 30<<10))
	}
	if runtime.GOOS == "linux" {
		require.InDelta(t, 30*mib, state.MappedBytes(), 4*mib)
	}
	require.Equal(t, 512*mib-state.MappedBytes(), limitWith(0))

	container = 256 * mib
	require.Equal(t, 256*mib-state.MappedBytes(), limitWith(0), "a container can be resized")
	g.asked = 128 * mib
	require.Equal(t, 128*mib-state.MappedBytes(), limitWith(0), "GOMEMLIMIT counts the state too")
	require.Greater(t, limitWith(200*mib), int64(240*mib), "the collector would never rest")

	runtime.KeepAlive(table)
	require.Eventually(t, func() bool {
		runtime.GC()
		return state.MappedBytes() == 0
	}, time.Minute, time.Millisecond)
}

func TestEveryMachineHasALimit(t *testing.T) {
	require.Greater(t, outerLimit(), int64(64<<20))
	require.Less(t, outerLimit(), int64(1<<50))
}

func TestTheLeastMemoryHighAboveAProcessCounts(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                       {Data: []byte("1:net_cls:/other\n0::/system.slice/harborline@storage-4.service\n")},
		"sys/fs/cgroup/other/memory.high":        {Data: []byte("1\n")},
		"sys/fs/cgroup/system.slice/memory.high": {Data: []byte("4096\n")},
	}
	for own, want := range map[string]uint64{"max\n": 4096, "8192\n": 4096, "2048\n": 2048} {
		root["sys/fs/cgroup/system.slice/harborline@storage-4.service/memory.high"] = &fstest.MapFile{Data: []byte(own)}
		got, err := throttledFrom(root)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
