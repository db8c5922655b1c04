package simulate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sweepUntil(t *testing.T, first, seeds uint64, unseen ...string) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	for last := first + 12*seeds; len(unseen) > 0 && first < last; first += seeds {
		summary := Sweep(t.Context(), first, seeds, time.Hour, func(r *Result) { t.Error(r) })
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
}

func TestStormsWithPacks(t *testing.T) {
	sweepUntil(t, FirstPacks, 12, "lie/plotter "+changesAByte, "lie/plotter "+dropsASection, "lie/plotter "+spoilsParity, "lie/plotter "+makesACrumb,
		"lie/withholder", "lie/crook miscodes", "fault/lost stripes", "path/shards released", "path/stripe repaired", "path/section read from a pack",
		"checked/"+packsHeld, "checked/"+shardsStay)
}

func TestDisastersWithPacks(t *testing.T) {
	sweepUntil(t, FirstDisaster+FirstPacks, 6, "disaster/a pack's certificate is lost", "disaster/an era begins inside a pack")
}
