package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// An executor is ready without its old history, which is safe only since the log can give it again.
func TestHistoryOutlivesTheLossOfEveryExecutorsArchive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 24, 1)
	var archives []*sim.Archive
	for i := range uint8(3) {
		n := w.executor(1, i)
		n.Kill()
		archives = append(archives, sim.NewArchive())
		n.Archiving = node.Archiving{Archive: archives[i], SegmentBytes: 4096}
		require.NoError(t, n.Start())
	}
	var all []*wire.Submission
	for range 3 {
		all = append(all, w.load(300*time.Millisecond, 5)...)
		w.Run(15 * time.Second)
	}
	for i, archive := range archives {
		n := w.executor(1, uint8(i))
		n.Kill()
		require.NotEmpty(t, archive.Files)
		clear(archive.Files)
		require.NoError(t, n.Start())
	}
	w.Run(10 * time.Second)
	for i := range uint8(3) {
		w.awaitHistory(w.executor(1, i))
		w.requireTold(w.executor(1, i), all[0])
	}
}
