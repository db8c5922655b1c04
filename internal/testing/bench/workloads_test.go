package bench

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// runShortened runs one of the project's workloads in a share of its time, at a rate that two cores can carry.
func runShortened(t *testing.T, name string, share workload.Seconds) *result.Result {
	if testing.Short() {
		t.Skip("it runs 35 processes under load")
	}
	w, err := workload.Load(filepath.Join("..", "..", "..", "workloads", name+".toml"))
	require.NoError(t, err)
	w.Clients, w.Users = 120, min(w.Users, 2000)
	for i := range w.Phases {
		w.Phases[i].Seconds *= share
		w.Phases[i].Rate = min(w.Phases[i].Rate, 200)
	}
	for i := range w.Faults {
		if w.Faults[i].At *= share; w.Faults[i].Lasts != nil {
			*w.Faults[i].Lasts *= share
		}
	}
	r, err := runAll(t, w, Options{Dir: t.TempDir()})
	require.NoError(t, err)
	requirePassed(t, r)
	require.Equal(t, r.SavedCount, r.Checked["saved_data"])
	require.Equal(t, w.Clients, r.ClientsServed)
	require.Positive(t, r.Watch.Count)
	return r
}

func TestSmoke(t *testing.T) {
	r := runShortened(t, "smoke", 0.3)
	require.Positive(t, r.Checked["all_or_none"])
	require.Len(t, r.Packs.Lags, len(r.Seconds))
}

func TestEveryLayerLosesNodes(t *testing.T) {
	r := runShortened(t, "every-layer-small", 0.4)
	require.Len(t, r.Faults, 10)
	require.False(t, math.IsInf(float64(r.Phases[0].BundleFinal.P50), 0), "most bundles must commit")
	require.Positive(t, r.Checked["same_roots"])
}
