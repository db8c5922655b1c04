package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// A gateway asks three times, and then calls the executor silent.
func TestABurstOfQuestionsForRootsIsAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	w.load(200*time.Millisecond, 5)
	n := w.executor(1, 0)
	answered := func(first uint64, count int, within time.Duration) (answers int) {
		w.heard = nil
		for i := range uint64(count) {
			w.gateway(1).Send(&wire.AskRoots{Request: first + i, Limit: wire.MaxRoots}, n.ID)
		}
		w.Run(within)
		for _, h := range w.heard {
			if r, ok := h.m.(*wire.Roots); ok && r.Request >= first {
				answers++
			}
		}
		return answers
	}
	require.Equal(t, 100, answered(1, 100, 400*time.Millisecond))

	// Slow reads must leave no backlog that nobody waits for.
	n.WorkTime = 2 * time.Second
	answered(1000, 100, 3*time.Second)
	require.Equal(t, 1, answered(2000, 1, 2500*time.Millisecond))
}
