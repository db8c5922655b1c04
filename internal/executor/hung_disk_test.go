package executor_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAnExecutorWhoseAnswersWaitForItsDiskIsNeitherReadyNorFit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	n := w.executor(1, 0)
	n.DiskFault = noRoomAtAll
	w.submit(0, w.pay(1))
	w.Run(disklog.StallAfter + time.Second)
	require.False(t, n.Core.Ready())
	require.False(t, ask[*wire.Fitness](w, n, &wire.AskFitness{}).Fit)

	n.DiskFault = nil
	require.True(t, w.RunUntil(2*time.Second, n.Core.Ready))
	require.True(t, ask[*wire.Fitness](w, n, &wire.AskFitness{}).Fit)
}

func noRoomAtAll(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpRename {
		return syscall.ENOSPC
	}
	return nil
}
