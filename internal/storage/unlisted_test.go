package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// The log does not say whether it signed for what it lacks. At the idle pace its old receipts would take minutes to expire.
func TestANodeThatLacksAHintedBatchRushesTheLogUntilItCounts(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.hinted = true
	r.load(3 * time.Second)
	old := r.nodes[0].Backup()
	r.load(time.Second)
	r.nodes[0].Rewind(old)
	require.NoError(t, r.nodes[0].Start())
	sure := len(r.slots) + windowLives*batchLife
	var rushed int
	r.Watch = func(from *sim.Node, m wire.Message) {
		if _, rushes := m.(*wire.Rush); rushes && from == r.nodes[0] {
			rushed = len(r.slots)
		}
	}
	r.awaitReady(10*time.Second, 0)
	r.requireHoldsAll(0)
	require.False(t, r.fit(1))
	require.True(t, r.RunUntil(10*time.Second, r.core(0).vouches))
	require.GreaterOrEqual(t, len(r.slots), sure)
	require.GreaterOrEqual(t, rushed, sure-int(tickEvery/slotEvery))
}
