package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
)

func TestAReplicatorFollowsAndAnswersWithoutAKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 2)
	n := w.executor(1, 0)
	n.Kill()
	w.keyless = n.ID
	require.NoError(t, n.Start())
	for _, s := range w.load(time.Second, 5) {
		w.outcome(0, s)
	}
	for _, h := range w.heard {
		_, isResults := h.m.(*wire.Results)
		require.False(t, isResults && h.from == n.ID)
	}
	w.requireSameRoots(1)
	require.True(t, n.Core.Ready())
}
