package executor_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
)

func TestLostSegmentsAreReplacedOnADiskThatIsDownToItsReserve(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 22, 1)
	first := w.load(300*time.Millisecond, 2)[0]
	w.Run(time.Minute)
	n := w.executor(1, 0)
	require.NoError(t, n.Core.Close())
	n.Kill()
	require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/history-index"))
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 30})
	require.NoError(t, n.Start())
	w.Run(20 * time.Second)
	require.Positive(t, w.metric(n, "history_missing_slots"), "half of the reserve is left to checkpoints")
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 250 << 20, TotalBytes: 1 << 30})
	w.awaitHistory(n)
	w.requireTold(n, first)
}
