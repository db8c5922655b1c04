package executor_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/sim"
)

// The mark is never synced, so a power cut can lose it.
func TestAnExecutorStartsWithNoRoomForItsMarkAndRunsAheadOnceThereIs(t *testing.T) {
	t.Parallel()
	w := newShownWorld(t)
	w.n.Kill()
	require.NoError(t, w.n.Disk.FS.Remove(sim.Dir+"/running-ahead"))
	w.n.DiskFault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, "/running-ahead") {
			return syscall.ENOSPC
		}
		return nil
	}
	require.NoError(t, w.n.Start())
	w.follow()
	w.forge(w.head(), w.slice(w.pay(1)), w.Now())
	require.Empty(t, w.signedAhead(), "no proposed call may run without the mark")

	w.n.DiskFault = nil
	w.follow()
	w.forge(w.head(), w.slice(w.pay(1)), w.Now())
	require.Len(t, w.signedAhead(), 1)
}
