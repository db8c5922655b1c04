package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/roles"
	"harborline.example/harborline/internal/testing/bench/crowd"
	"harborline.example/harborline/internal/testing/bench/load"
	"harborline.example/harborline/internal/testing/bench/result"
	"harborline.example/harborline/internal/testing/bench/workload"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestMain(m *testing.M) {
	roles.RunIfChild()
	crowd.RunIfChild()
	os.Exit(m.Run())
}

func tiny(t *testing.T) *workload.Workload {
	w, err := workload.Parse("tiny.toml", []byte(`
name = "tiny"
users = 200
chains = {exchange = 1, cards = 0, payments = 1, points = 0}
traffic = {bundle_share = 0.3, failing_share = 0.2, resend_share = 0.2, reads_per_write = 1}
phase = [{seconds = 1, rate = 100}]`))
	require.NoError(t, err)
	return w
}

// runAll sends every row, however long the generator goes without a core.
func runAll(t *testing.T, w *workload.Workload, o Options) (*result.Result, error) {
	o.MaxLate = time.Hour
	return Run(t.Context(), w, o)
}

func requirePassed(t *testing.T, r *result.Result) {
	require.Empty(t, r.Violations)
	require.Empty(t, r.Failures)
	require.Positive(t, r.Outcomes["committed"])
}

func TestARunChecksEveryPromiseAndLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	r, err := runAll(t, tiny(t), Options{Dir: dir})
	require.NoError(t, err)
	requirePassed(t, r)
	for name, cases := range r.Checked {
		require.True(t, cases > 0 || name == "refused_no_effect", name)
	}
	require.Equal(t, r.SavedCount, r.Checked["saved_data"])
	require.Len(t, r.Seconds, 1)
	if runtime.GOOS == "linux" {
		require.Len(t, r.Roles, 6)
		for role, f := range r.Roles {
			for _, count := range []float64{f.Wakeups, f.ReadCalls, f.WriteCalls, f.Allocations, f.AllocatedKB, f.PSSMB} {
				require.Positive(t, count, "%s: %+v", role, f)
			}
			require.Equal(t, role != result.Generator, f.Messages > 0, role)
		}
	}
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAnInterruptedRunLeavesNothing(t *testing.T) {
	w, dir := tiny(t), t.TempDir()
	w.Phases[0].Seconds = 600
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := Run(ctx, w, Options{Dir: dir})
	require.Error(t, err)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func startPrepared(t *testing.T, w *workload.Workload) *localnet.Net {
	dir := t.TempDir()
	require.NoError(t, Prepare(w, dir, Fleet{Hosts: []string{"192.0.2.1", "192.0.2.2"}, Gateways: 4, StorageGroups: 2}))
	prepared, err := layout.ReadTopology(filepath.Join(dir, TopologyFile), apps.Catalog{})
	require.NoError(t, err)
	require.Equal(t, []string{"192.0.2.1", "192.0.2.2", "192.0.2.1", "192.0.2.2"}, prepared.Gateways)
	require.Len(t, prepared.Storage, 24)

	other := prepared.Chains[1]
	other.Name = "not-of-the-workload"
	topology, err := localnet.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Executors: 3}.Scratch("test",
		append(prepared.Chains, other))
	require.NoError(t, err)
	net, err := localnet.Create(filepath.Join(dir, "network"), topology)
	require.NoError(t, err)
	localnettest.Start(t, net)
	return net
}

func TestPartsThatMeetAreCheckedAsOneRun(t *testing.T) {
	w := tiny(t)
	network := startPrepared(t, w)
	meet := fmt.Sprint("127.0.0.1:", localnettest.Ports(t))

	var parts errgroup.Group
	results := make([]*result.Result, 3)
	for i := range results {
		parts.Go(func() (err error) {
			results[i], err = runAll(t, w,
				Options{Genesis: network.GenesisPath, Part: load.Part{Index: i, Of: 3}, Meet: meet, Sheets: load.Sheets{Rows: 3, Kept: 1}})
			return err
		})
	}
	require.NoError(t, parts.Wait())
	r := results[0]
	require.Equal(t, []*result.Result{r, nil, nil}, results)
	requirePassed(t, r)
	require.Equal(t, 100.0, r.OfferedTPS)
	require.Equal(t, 100, r.Checked["saved_data"])
	require.Positive(t, r.Outcomes["aborted:failed_as_planned"])
	for name, cases := range r.Checked {
		require.True(t, cases > 0 || name == "refused_no_effect", name)
	}
}

func TestPartsShareAPreparedNetwork(t *testing.T) {
	w := tiny(t)
	net := startPrepared(t, w)
	var parts errgroup.Group
	results := make([]*result.Result, 2)
	for i := range results {
		parts.Go(func() (err error) {
			results[i], err = runAll(t, w, Options{Genesis: net.GenesisPath, Part: load.Part{Index: i, Of: 2}})
			return err
		})
	}
	require.NoError(t, parts.Wait())
	for _, r := range results {
		requirePassed(t, r)
		require.Equal(t, 50.0, r.OfferedTPS)
		require.Contains(t, r.Notes[0], "one part cannot check serial_replay")
	}

	_, err := runAll(t, w, Options{Genesis: net.GenesisPath})
	require.ErrorContains(t, err, "the chains have been used")
	w.Users++
	_, err = runAll(t, w, Options{Genesis: net.GenesisPath})
	require.ErrorContains(t, err, "does not have this workload's")
}

func TestTightAccountsAndRandomArrivalsPassEveryCheck(t *testing.T) {
	w := tiny(t)
	w.Traffic.TightShare, w.Traffic.RandomArrivals, w.Phases[0].Seconds = 0.5, true, 2
	r, err := runAll(t, w, Options{Genesis: startPrepared(t, w).GenesisPath, Sheets: load.Sheets{Rows: 7}})
	require.NoError(t, err)
	requirePassed(t, r)
	require.Positive(t, r.Outcomes["tight:aborted:short_of_funds"])
	require.Positive(t, r.Checked["serial_replay"])
}
