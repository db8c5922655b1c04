package simulate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/errand"
)

// TestErrands goes on until each lie has been told and each ending has happened, and then has a few seeds with recoveries.
func TestErrands(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	const seeds = 8
	unseen := []string{
		"checked/" + errandOnce, "checked/" + errandWhole, "errand/" + errand.EventDone, "errand/" + errand.EventLapsed,
		"errand/failed no_errand", "errand/failed errand_shape", "errand/failed message_mismatch", "errand/timeout ",
	}
	for _, lie := range courierLies {
		unseen = append(unseen, "lie/"+lie.name)
	}
	for first := uint64(FirstErrands); len(unseen) > 0 && first < FirstErrands+12*seeds; first += seeds {
		summary := Sweep(t.Context(), first, seeds, time.Hour, func(r *Result) { t.Error(r) })
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
	summary := Sweep(t.Context(), FirstDisaster+FirstErrands+1, 4, time.Hour, func(r *Result) { t.Error(r) })
	require.Positive(t, summary.Seen["checked/"+errandOnce])
}

func TestErrandsBesideDroppedBlocksAndLostBatches(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	for fault, seeds := range map[string]struct{ first, step uint64 }{
		"drop/block": {FirstErrands, dropsEvery}, "disaster/batches are given up": {FirstLoss + FirstErrands + 1, 1},
	} {
		met := false
		for i := uint64(0); !met && i < 30; i++ {
			seen := Sweep(t.Context(), seeds.first+i*seeds.step, 1, time.Hour, func(r *Result) { t.Error(r) }).Seen
			met = seen[fault] > 0 && seen["errand/"+errand.EventDone] > 0
		}
		require.True(t, met, fault)
	}
}
