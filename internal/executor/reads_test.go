package executor

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/wire"
)

func TestReadsWaitBySlotAndThenByArrival(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w waitingReads
		var all []waitingRead
		for _, slots := range rapid.SliceOf(rapid.SliceOf(rapid.Uint64Max(5))).Draw(t, "messages") {
			for _, slot := range slots {
				all = append(all, waitingRead{Read: wire.Read{Request: uint64(len(all)), Slot: wire.Slot(slot)}})
			}
			w.add(slices.Clone(all[len(all)-len(slots):]))
		}
		slices.SortStableFunc(all, func(a, b waitingRead) int { return cmp.Compare(a.Slot, b.Slot) })
		require.Equal(t, all, w.list)
	})
}
