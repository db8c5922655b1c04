package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An idle node hears of empty slots only once a second, and more than a batch's life of them may pass meanwhile.
func TestABatchFromBeyondTheWindowMakesAnIdleNodeLookForNewSlots(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.awaitReady(time.Second, 0)
	r.Run(time.Second)
	known := r.core(0).follower.Head()
	require.True(t, r.RunUntil(2*time.Second, func() bool { return r.core(0).follower.Head() > known }))
	for range 2 * batchLife {
		r.order()
	}
	b := r.send(r.seal(100), 0)
	r.Run(10 * time.Millisecond)
	r.send(b, 0)
	r.Run(20 * time.Millisecond)
	require.Len(t, b.receipts, 1, "refused as %v", b.refusals)
}
