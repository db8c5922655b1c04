package executor_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// littleMemory holds a tenth of a world's first state. someMemory holds all of it, and a few more keys.
const littleMemory, someMemory = 400, 4400

// stateMemory is little for the tests that TestWithStateOnDisk runs.
func (w *world) stateMemory() int {
	if strings.HasPrefix(w.t.Name(), "TestWithStateOnDisk/") {
		return littleMemory
	}
	return 0
}

func TestWithStateOnDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"restarts":                 TestRestartsChangeNoRoot,
		"a power cut":              TestAPowerCutLeavesUnderASecondToRunAgain,
		"random faults":            TestRandomFaultsChangeNoRoot,
		"snapshots":                TestSnapshotIsCheckedAgainstSignedRoots,
		"a full disk":              TestFullDiskOnlyDelaysCheckpoints,
		"a replay for history":     TestAReplayThatFoundNoRoomIsSoonTriedAgain,
		"a new era":                TestExecutorsGoBackToTheKeptBlock,
		"a power cut in a new era": TestAPowerCutWhileGoingBackLeavesNoLostOutcome,
		"an owner's checkpoint":    TestAChainGoesOnFromItsOwnersCheckpoint,
		"a wrong checkpoint":       TestAWrongCheckpointContradictsNothingAndCanBeUndone,
		"a lost batch":             TestAnEmptiedReplicaGetsPastALostBatchThatItsChainHasRun,
		"proofs":                   TestProofsStayPromptOnAChainThatWritesLargeValues,
		"a dry run":                TestADryRunFailsWhereTheStateIsFull,
	} {
		t.Run(name, test)
	}
}

// withMemory starts a world whose first executor has so much for its state. The others keep theirs in memory.
func withMemory(t *testing.T, seed uint64, memory int) (*world, *sim.Node) {
	w := newWorld(t, seed, 1)
	n := w.executor(1, 0)
	w.configure = func(cfg *node.Config) {
		if cfg.Self == n.ID {
			cfg.StateMemory = memory
		}
	}
	n.Kill()
	require.NoError(t, n.Start())
	w.Run(time.Second)
	return w, n
}

func isPage(path string) bool { return strings.Contains(path, "/pages") }

func TestAStateMovesToTheDiskWhileItRuns(t *testing.T) {
	t.Parallel()
	w, n := withMemory(t, 1, someMemory)
	require.Zero(t, w.metric(n, "state_on_disk"))
	for range 12 {
		all := w.load(200*time.Millisecond, 5)
		w.Run(13 * time.Second)
		w.requireTold(n, all[0])
		copies := map[string]int{}
		for _, path := range n.Disk.Files() {
			if _, subtree, _ := strings.Cut(path, "-"); isPage(path) {
				copies[subtree]++
				require.LessOrEqual(t, copies[subtree], 2, "it keeps the files of two checkpoints")
			}
		}
	}
	w.requireSameRoots(1)
	require.EqualValues(t, 1, w.metric(n, "state_on_disk"))
	require.Greater(t, w.metric(n, "page_written_bytes_total"), 10_000.0)
}

func TestRottenPagesStopAnExecutorOnceAndFailNoCall(t *testing.T) {
	t.Parallel()
	w, n := withMemory(t, 2, littleMemory)
	for _, path := range n.Disk.Files() {
		if isPage(path) {
			n.Disk.WriteFile(path, []byte{0xff, 0xff})
		}
	}
	all := w.load(100*time.Millisecond, 2)
	for _, s := range all {
		require.Equal(t, wire.Committed, w.outcome(0, s).Reason.Cause)
	}
	require.ErrorIs(t, n.Err, resolve.ErrUnreadable)
	require.NoError(t, n.Start())
	w.load(100*time.Millisecond, 2)
	w.requireSameRoots(1)
	require.EqualValues(t, 1, w.metric(n, "rebuilds_total"))
	w.requireTold(n, all[0])
}

// noRoomBeside refuses the store new pages for as long as another folder has any.
func noRoomBeside(n *sim.Node, folder string) func(errorfs.Op) error {
	takesRoom := func(path string) bool { return strings.Contains(path, "/"+folder+"/pages/") }
	return func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "/chain/pages/") && slices.ContainsFunc(n.Disk.Files(), takesRoom) {
			return syscall.ENOSPC
		}
		return nil
	}
}

func TestARebuildTakesTheRoomOfStoresThatAreOfNoUse(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"chain-aside", "chain-incoming"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			w, n := withMemory(t, 2, littleMemory)
			first := w.load(100*time.Millisecond, 2)[0]
			n.Kill()
			paths := n.Disk.Files()
			require.NoError(t, n.Disk.FS.Remove(paths[slices.IndexFunc(paths, isPage)]))
			require.NoError(t, n.Disk.FS.Rename(sim.Dir+"/chain", sim.Dir+"/"+folder))
			n.DiskFault = noRoomBeside(n, folder)
			require.NoError(t, n.Start())
			w.Run(time.Second)
			require.NoError(t, n.Err)
			w.requireSameRoots(1)
			w.requireTold(n, first)
		})
	}
}

// mostReads take a tenth of a second on an SSD.
const mostReads = 1000

func TestFuelBoundsTheTimeThatACallWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	reason, reads := searchOnDisk(t, func(*app.Context) {})
	require.Equal(t, app.ErrOutOfFuel.Code, reason.Name)
	require.LessOrEqual(t, reads, mostReads)
}

func TestACallThatIsFreeOfTheCapOnKeysWaitsNoLonger(t *testing.T) {
	t.Parallel()
	reason, reads := searchOnDisk(t, (*app.Context).AllowManyKeys)
	require.Zero(t, reason)
	var broken error
	if reads > mostReads {
		broken = fmt.Errorf("the chain waited for %d reads of one call", reads)
	}
	knownbug.Shows(t, broken)
}

// searchOnDisk makes a call that reads many cold keys, and returns how it ended and how many pages it read.
func searchOnDisk(t *testing.T, begin func(*app.Context)) (_ wire.Reason, reads int) {
	const keys = 15_000
	w, n := withMemory(t, 1, littleMemory)
	w.addCall("search", func(ctx *app.Context, p payment) {
		if p.Amount > 0 {
			ctx.Set(fmt.Sprint("ballast", p.Amount), make([]byte, app.MaxValueBytes))
			return
		}
		begin(ctx)
		for key := range keys {
			ctx.Get(fmt.Sprint(key))
		}
	})
	for i := range uint64(app.LargeStateBytes / app.MaxValueBytes) { // no real executor has a smaller state on its disk
		w.submit(0, w.sign("search", payment{Amount: i + 1}, 1))
		w.Run(20 * time.Millisecond)
	}
	w.Run(15 * time.Second)
	before, search := w.metric(n, "page_reads_total"), w.sign("search", payment{}, 1)
	w.submit(0, search)
	reason := w.outcome(0, search).Reason
	w.requireSameRoots(1)
	return reason, int(w.metric(n, "page_reads_total") - before)
}

// Each kind of operation on pages meets each kind of fault, while a state moves to the disk, runs, restarts and is rebuilt.
func TestNoFaultOfPagesChangesARoot(t *testing.T) {
	t.Parallel()
	errPowerCut := errors.New("power cut")
	kinds := []errorfs.OpKind{
		errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpRemove, errorfs.OpMkdirAll, errorfs.OpList, errorfs.OpStat,
		errorfs.OpFileReadAt, errorfs.OpFileWrite, errorfs.OpFileStat, errorfs.OpFileSync,
	}
	for _, kind := range kinds {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			t.Parallel()
			w, n := withMemory(t, uint64(kind), someMemory)
			faults, struck := []error{syscall.EIO, errPowerCut, syscall.ENOSPC, syscall.EMFILE}, 0
			for round := range 12 {
				passing := w.Rand.IntN(1 << (round / len(faults) * 2))
				n.DiskFault = func(op errorfs.Op) error {
					if op.Kind != kind || !isPage(op.Path) {
						return nil
					}
					if passing--; passing != -1 {
						return nil
					}
					fault := faults[round%len(faults)]
					if struck++; errors.Is(fault, errPowerCut) {
						n.Crash()
					}
					return fault
				}
				[]func(){func() {}, n.Crash, n.Wipe}[round%3]()
				require.NoError(t, n.Start())
				w.load(100*time.Millisecond, 8)
				w.Run(15 * time.Second)
				require.NotErrorIs(t, n.Err, resolve.ErrDiverged)
				n.DiskFault = nil
				require.NoError(t, n.Start())
				w.requireSameRoots(1)
			}
			require.GreaterOrEqual(t, struck, 2)
		})
	}
}

func TestAnEmptiedExecutorDoesNotWaitForALongGenesis(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 1)
	w.configure = func(cfg *node.Config) { cfg.StateMemory = littleMemory }
	for _, n := range w.executors() {
		n.Kill()
		require.NoError(t, n.Start())
	}
	w.Run(time.Second)
	first := w.load(200*time.Millisecond, 5)[0]
	w.Run(16 * time.Second)
	n := w.executor(1, 0)
	n.Wipe()
	n.WorkTime = 2 * time.Minute // of the Work that opens its disk
	require.NoError(t, n.Start())
	n.WorkTime = 0
	require.True(t, w.RunUntil(3*time.Minute, n.Core.Ready))
	require.EqualValues(t, 1, w.metric(n, "snapshots_total"))
	require.Zero(t, w.metric(n, "outcomes_total"), "it has run none of the log")
	w.load(100*time.Millisecond, 2)
	w.requireSameRoots(1)
	w.requireTold(n, first)
}

func TestAQuietStateMovesToTheDiskWhenItsShareFalls(t *testing.T) {
	t.Parallel()
	w, share := newWorld(t, 1, 1), 1<<30
	w.configure = func(cfg *node.Config) { cfg.StateShare = func() int { return share } }
	n := w.executor(1, 0)
	n.Kill()
	require.NoError(t, n.Start())
	w.loadAndSave()
	pages := func() []string {
		names, _ := n.Disk.FS.List(sim.Dir + "/chain/pages")
		return names
	}
	require.Empty(t, pages())
	share = littleMemory
	w.Run(5 * time.Second)
	require.NotEmpty(t, pages())
	w.load(time.Second, 5)
	n.Crash()
	require.NoError(t, n.Start())
	w.requireSameRoots(1)
}
