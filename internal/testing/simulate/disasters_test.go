package simulate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestDisasters runs the seeds that have disasters, until each kind of them and the usual turns of a recovery have happened.
func TestDisasters(t *testing.T) {
	unseen := []string{
		"lie/a message of an earlier era", "lie/a lost outcome", "checked/" + eraKeeps, "checked/" + lostStaysLost, "checked/" + exactIndex,
	}
	for _, what := range []string{
		"lost sequencers", "lost storage nodes", "old disks by mistake", "the own disks come back", "restore from backups",
		"a gateway and executors are cut off", "a notarized block is kept",
		"slots are lost", "an ending is taken back", "an indexer goes back", "clients get the era by hand",
	} {
		unseen = append(unseen, "disaster/"+what)
	}
	if testing.Short() {
		unseen = []string{"checked/" + exactIndex}
	}
	sweepUntilSeen(t, FirstDisaster, unseen...)
}

func TestLostBatchesAreGivenUp(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed outwaits a submission's lifetime")
	}
	t.Parallel()
	sweepUntilSeen(t, FirstLoss+1, "disaster/a chain takes batches as empty")
}

func TestASharedExecutorLies(t *testing.T) {
	t.Parallel()
	sweepUntilSeen(t, firstSharedLiar+1, "lie/a shared executor", "lie/one false report among true ones")
}

func sweepUntilSeen(t *testing.T, from uint64, unseen ...string) {
	const atOnce, mostSeeds = 4, 200
	for first := uint64(0); first < mostSeeds && len(unseen) > 0; first += atOnce {
		summary := Sweep(t.Context(), from+first, atOnce, time.Hour, func(r *Result) { t.Error(r) })
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return summary.Seen[what] > 0 })
	}
	require.Empty(t, unseen)
}
