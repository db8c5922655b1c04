package executor_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/executor/recovery"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestRestartsChangeNoRoot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 2)
	crashing, wiped := w.executor(1, 1), w.executor(1, 2)
	for round := range 4 {
		w.log.censored = wire.ChainID(round % 2) // missed reports, with rollbacks and aborts
		w.load(2*time.Second, 2)
		crashing.Crash()
		require.NoError(t, crashing.Start())
	}
	w.log.censored = 0
	w.Run(6 * time.Second)
	wiped.Wipe()
	require.NoError(t, wiped.Start())
	shares := w.log.sharesSeen
	w.requireSameRoots(1)
	require.Equal(t, shares, w.log.sharesSeen, "old reports are not sent again")
	require.Positive(t, w.metric(wiped, "rollbacks_total"))
	require.Zero(t, w.metric(wiped, "snapshots_total"))
	require.Zero(t, w.metric(crashing, "rebuilds_total"))
	require.Less(t, w.metric(crashing, "outcomes_total"), w.metric(wiped, "outcomes_total"), "it began from its disk")
	require.Zero(t, w.roots(crashing).Since)
}

func TestTheSecondExecutorOfARollingRestartHasLittleToRunAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 2)
	first, second := w.executor(1, 0), w.executor(1, 1)
	for range 10 {
		w.load(100*time.Millisecond, 2)
		w.Run(900 * time.Millisecond)
	}
	for _, n := range []*sim.Node{first, second} {
		n.Crash()
		require.NoError(t, n.Disk.FS.RemoveAll(tailPath)) // so that only checkpoints count
		require.NoError(t, n.Start())
		w.Run(500 * time.Millisecond)
	}
	w.requireSameRoots(1)
	require.Positive(t, w.metric(first, "outcomes_total"))
	require.Zero(t, w.metric(second, "outcomes_total"))
}

func TestSnapshotIsCheckedAgainstSignedRoots(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 2)
	late := w.executor(1, 2)
	late.Wipe()
	w.log.censored = 2
	var first *wire.Submission
	for range 25 {
		batch := []*wire.Submission{w.pay(1, 2)}
		for range 900 {
			batch = append(batch, w.sign("pay", payment{w.Rand.Uint32N(accounts), w.Rand.Uint32N(5000), 1}, 1))
		}
		if w.submit(0, batch...); first == nil {
			first = batch[1]
		}
		w.Run(200 * time.Millisecond)
	}
	w.Run(7 * time.Second)

	var liar *sim.Node
	boasters := 1 // offer a terabyte; the others are silent
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if to == late && from.ID.Role == wire.RoleStorage {
			return nil
		}
		if offer, ok := m.(*wire.Snapshot); ok {
			large := *offer
			if large.Bytes = 1 << 40; int(from.ID.Index) >= boasters {
				return nil
			}
			return &large
		}
		if part, ok := m.(*wire.SnapshotPart); ok && part.Index > 0 && (liar == nil || liar == from) {
			liar = from
			data := bytes.Clone(part.Data)
			data[len(data)-1]++
			return &wire.SnapshotPart{AskSnapshotPart: part.AskSnapshotPart, Data: data}
		}
		return m
	}
	require.NoError(t, late.Start())
	w.Run(3 * time.Second)
	require.Nil(t, liar, "one peer's word must not start a download of any size")
	boasters = 2
	require.True(t, w.RunUntil(20*time.Second, late.Core.Ready))
	require.EqualValues(t, 1, w.metric(late, "snapshots_failed_total"))
	require.EqualValues(t, 1, w.metric(late, "snapshots_total"))
	w.Filter, w.log.censored = nil, 0
	w.submit(0, first) // a copy, which it must know from the snapshot
	w.load(200*time.Millisecond, 4)
	w.requireSameRoots(1)

	late.Crash()
	require.NoError(t, late.Start())
	w.requireSameRoots(1)
	require.Zero(t, w.metric(late, "rebuilds_total"))
	require.Zero(t, w.roots(late).Since)
}

// A heavy slot makes snapshots worth fetching, and its record is too large for one message.
func TestHistorySurvivesWipingEachReplicaInTurn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	early := w.load(100*time.Millisecond, 2)
	var heavy []*wire.Submission
	for range 600 {
		heavy = append(heavy, w.sign("shout", payment{}, 1))
	}
	w.submit(0, heavy...)
	for range 14 {
		var batch []*wire.Submission
		for range 15 {
			batch = append(batch, w.pad(w.pay(1), 250_000))
		}
		for range 4 {
			w.submit(0, batch...)
		}
		w.Run(100 * time.Millisecond)
	}
	w.Run(7 * time.Second)
	lies := 0
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Records); ok && len(r.Data) > 0 && !r.More && lies == 0 {
			lies++
			return &wire.Records{AskRecords: r.AskRecords, Data: bytes.Replace(r.Data, []byte("xxx"), []byte("lie"), 1)}
		}
		if from.ID.Role == wire.RoleStorage {
			return nil
		}
		return m
	}
	refused := 0.0
	for index := range uint8(3) {
		n := w.executor(1, index)
		n.Wipe()
		require.NoError(t, n.Start())
		require.True(t, w.RunUntil(20*time.Second, n.Core.Ready))
		require.EqualValues(t, 1, w.metric(n, "snapshots_total"))
		refused += w.metric(n, "backfills_refused_total")
	}
	require.EqualValues(t, 1, refused)
	for _, s := range []*wire.Submission{early[0], heavy[599]} {
		w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: s.Header.ID()}}}, w.Network.Executors(1).Nodes...)
		require.Equal(t, w.outcome(0, s).attestation, w.outcome(1, s).attestation)
	}
	lost := []wire.Wanted{{ID: wire.ID{1}, Expiry: early[0].Header.Expiry}}
	w.Run(10 * time.Second)
	require.Equal(t, wire.IDExpired,
		ask[*wire.Unresolved](w, w.executor(1, 0), &wire.AskOutcomes{IDs: lost}).IDs[0].State)
}

// choresAndMore is time enough for an executor to notice a gap, and fill it.
const choresAndMore = 4 * time.Second

func TestDamagedStoreIsRebuilt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	all := w.load(200*time.Millisecond, 5)
	w.Run(7 * time.Second)
	atStart, running := w.executor(1, 1), w.executor(1, 2)
	atStart.Kill()
	w.forgeCheckpoint(atStart)
	require.NoError(t, atStart.Start())
	rot(running, ".log")
	w.gateway(1).Send(&wire.AskOutcomes{IDs: []wire.Wanted{{ID: all[0].Header.ID()}}}, running.ID)
	w.Run(choresAndMore)
	w.requireSameRoots(1)
	require.EqualValues(t, 1, w.metric(atStart, "rebuilds_total"))
	require.EqualValues(t, 1, w.metric(running, "rebuilds_total"))

	require.Zero(t, w.roots(running).Since, "it has its history back")

	running.Crash()
	require.NoError(t, running.Start())
	w.requireSameRoots(1)
	require.Zero(t, w.metric(running, "rebuilds_total"))
}

// forgeCheckpoint adds one that is well formed, but has a key too many.
func (w *world) forgeCheckpoint(n *sim.Node) {
	owner := recovery.OwnerOf(w.Network, n.ID.Chain)
	saved, err := checkpoint.Open(n.Disk.FS, n.Disk.FS.PathJoin(sim.Dir, "chain"), owner)
	require.NoError(w.t, err)
	image, err := saved.Load(math.MaxInt, func(*state.Loader) error { return nil })
	require.NoError(w.t, err)
	_, _, err = saved.Save(&checkpoint.Checkpoint{
		End: saved.End(), Head: image.Head, Walk: state.Changes{}.Add([]byte("forged"), []byte{1}),
	}, false)
	require.NoError(w.t, err)
}

// rot overwrites a node's files of one sort.
func rot(n *sim.Node, suffix string) {
	for _, path := range n.Disk.Files() {
		if strings.HasSuffix(path, suffix) {
			n.Disk.WriteFile(path, bytes.Repeat([]byte{7}, len(n.Disk.ReadFile(path))))
		}
	}
}

func TestFullDiskOnlyDelaysCheckpoints(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	n := w.executor(1, 2)
	n.DiskFault = sim.Failing(errorfs.OpFileWrite, syscall.ENOSPC)
	w.load(200*time.Millisecond, 5)
	w.Run(15 * time.Second)
	w.requireSameRoots(1)
	require.Positive(t, w.metric(n, "writes_failed_total"))
	require.Zero(t, w.metric(n, "saved_slot"))

	n.DiskFault = nil
	w.Run(15 * time.Second)
	n.Crash()
	require.NoError(t, n.Start())
	w.requireSameRoots(1)
	require.Zero(t, w.metric(n, "rebuilds_total"))
	require.Zero(t, w.metric(n, "outcomes_total"), "it has nothing to run again")
}

func TestWrongReplicaStops(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		bonus    uint64
		chains   []wire.ChainID
		censored wire.ChainID // so that only the peers can tell
		want     error
	}{
		{1, []wire.ChainID{1}, 1, executor.ErrOutvoted},
		{1, []wire.ChainID{1}, 0, resolve.ErrDiverged},
		{app.MaxCounter - 5, []wire.ChainID{1, 2}, 0, resolve.ErrDiverged},
	} {
		w := newWorld(t, 4, 2)
		w.log.censored = c.censored
		wrong := w.executor(1, 2)
		wrong.Kill()
		w.apps[wrong.ID] = coins(c.bonus)
		require.NoError(t, wrong.Start())
		w.Run(100 * time.Millisecond)
		w.submit(0, w.sign("pay", payment{0, 1, 5}, c.chains...))
		w.Run(time.Second)
		require.ErrorIs(t, wrong.Err, c.want)
		require.True(t, w.executor(1, 0).Up() && w.executor(1, 1).Up(), "one dissenter stops nobody")
	}
}

func TestApplicationAndGenesisMustMatchTheRegistry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 1)
	start := func(a *app.Application, genesis string) error {
		n := w.Add(w.executor(1, 0).ID, func(cfg node.Config) (node.Core, error) {
			return executor.Start(cfg, a, func() ([]byte, error) { return []byte(genesis), nil })
		})
		_ = n.Start()
		w.Run(time.Second)
		return n.Err
	}
	require.ErrorContains(t, start(app.New("coins", 2), ""), "runs coins version 1")
	require.ErrorContains(t, start(coins(0), "other"), "but the registry has")
}

func TestRandomFaultsChangeNoRoot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 2)
			healthy := w.Conditions
			for range 8 {
				n := w.executor(wire.ChainID(1+w.Rand.IntN(2)), uint8(w.Rand.IntN(3)))
				backup, workTime := n.Backup(), w.Upto(200*time.Millisecond)
				w.push, w.Conditions.Loss, w.Conditions.Reorder = w.Chance(.7), w.Rand.Float64()/10, w.Rand.Float64()/10
				w.load(w.Upto(500*time.Millisecond), 3)
				faults := []func(){n.Crash, n.Wipe, n.Pause, func() {
					n.Rewind(backup)
				}, func() { n.WorkTime = workTime }}
				faults[w.Rand.IntN(len(faults))]()
				w.load(w.Upto(500*time.Millisecond), 3)
				w.Run(w.Upto(2 * time.Second))
				n.Resume()
				require.NoError(t, n.Start())
			}
			w.Conditions = healthy
			w.Run(10 * time.Second)
			for _, chain := range []wire.ChainID{1, 2} {
				w.requireSameRoots(chain)
			}
			last := w.sign("pay", payment{}, 1)
			w.submit(0, last)
			require.Equal(t, wire.Committed, w.outcome(0, last).Reason.Cause)
			for _, id := range w.Network.Executors(1).Nodes {
				require.Zero(t, w.metric(w.Node(id), "rebuilds_total"))
			}
		})
	}
}

func TestRottenFilesLeadToARebuild(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 1)
	n := w.executor(1, 2)
	n.Kill()
	run := func(rebuilds int) {
		require.NoError(t, n.Start())
		w.load(200*time.Millisecond, 5)
		w.Run(time.Second)
		require.Equal(t, w.roots(w.executor(1, 0)).Roots, w.roots(n).Roots)
		require.EqualValues(t, rebuilds, w.metric(n, "rebuilds_total"))
		require.NoError(t, n.Core.Close())
		n.Kill()
	}
	run(0)
	run(0)
	require.EqualValues(t, 50, w.metric(n, "outcomes_total"), "a clean stop leaves nothing to run again")
	for _, suffix := range []string{".state", ".history", "manifest"} {
		rot(n, suffix)
		run(1)
	}
}
