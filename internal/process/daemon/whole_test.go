package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestANodeThatWasReadyIsWholeUntilItHasLess(t *testing.T) {
	seat := wire.SeatLogState{Chain: 1, Slot: 9}
	was := &wire.LogState{Slot: 9, Seats: []wire.SeatLogState{seat}}
	for name, less := range map[string]*wire.LogState{
		"old slots are gone": {Slot: 10, Lacks: true},
		"it replays":         {Slot: 3},
		"a chain replays":    {Slot: 9, Seats: []wire.SeatLogState{{Chain: 1, Slot: 3}}},
		"a chain is new":     {Slot: 9, Seats: []wire.SeatLogState{seat, {Chain: 2, Slot: 3}}},
	} {
		var w wholeness
		require.False(t, w.note(false, was), name)
		require.True(t, w.note(true, was), name)
		require.True(t, w.note(false, was), "only its peers have stopped")
		require.False(t, w.note(false, less), name)
		require.False(t, w.note(false, was), name)
	}
}
