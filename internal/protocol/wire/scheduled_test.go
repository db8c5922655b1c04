package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// The TypeScript client's test has the same id.
func TestAScheduledCallsIDShowsItsChainAndSlot(t *testing.T) {
	id, at := wire.ScheduledID(5, 7, 255), wire.Place{Slot: 7, Batch: wire.ScheduledBatch}
	require.Equal(t, "f0c620af47655dd8c6a94e9772506a7cad819fa70171fc0d717f7e9f48fa08e6", id.String())
	require.True(t, wire.IsScheduled(id, 5, at))
	require.False(t, wire.IsScheduled(id, 6, at))
	require.False(t, wire.IsScheduled(wire.ID{1}, 5, at))
	require.False(t, wire.IsScheduled(id, 5, wire.Place{Slot: 7}))
}
