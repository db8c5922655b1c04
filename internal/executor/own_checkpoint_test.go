package executor_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// startFromShelves leaves a chain that has run a lost batch only its executors' own checkpoints. Their first start meets a fault.
// Those that stop for it are started again.
func startFromShelves(t *testing.T, hits func(errorfs.Op) bool, fault error) error {
	w := afterAGiveUp(t)
	w.configure = func(cfg *node.Config) { cfg.StateMemory = littleMemory }
	struck := map[*sim.Node]bool{}
	for _, n := range w.executors() {
		n.Kill()
		require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/chain"))
		n.DiskFault = func(op errorfs.Op) error {
			if struck[n] || !hits(op) {
				return nil
			}
			struck[n] = true
			return fault
		}
		require.NoError(t, n.Start())
	}
	w.Run(time.Second)
	require.Len(t, struck, 3)
	for _, n := range w.executors() {
		if !n.Up() {
			require.ErrorIs(t, n.Err, fault)
			require.NoError(t, n.Start())
		}
	}
	if !w.RunUntil(20*time.Second, w.executor(1, 0).Core.Ready) {
		return errors.New("the chain stands, though each executor has its state")
	}
	w.requireSameRoots(1)
	require.True(t, w.newcomerHas(1, 5))
	return nil
}

func atOwnCheckpoint(op errorfs.Op) bool { return strings.Contains(op.Path, "/own-") }

func TestAnErrorThatIsNotItsOwnPassesOverNoCheckpoint(t *testing.T) {
	t.Parallel()
	t.Run("pages", func(t *testing.T) {
		writesPage := func(op errorfs.Op) bool { return isPage(op.Path) && op.Kind == errorfs.OpCreate }
		require.NoError(t, startFromShelves(t, writesPage, syscall.EIO))
	})
	t.Run("descriptors", func(t *testing.T) { require.NoError(t, startFromShelves(t, atOwnCheckpoint, syscall.EMFILE)) })
}

func TestAnOwnCheckpointThatWasUnreadableOnceIsTriedAgain(t *testing.T) {
	t.Parallel()
	require.NoError(t, startFromShelves(t, atOwnCheckpoint, syscall.EIO))
}

func TestAnOwnCheckpointThatStaysUnreadableKeepsNoExecutorFromASnapshot(t *testing.T) {
	t.Parallel()
	w := afterAGiveUp(t)
	n := w.executor(1, 0)
	n.Kill()
	require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/chain"))
	old := ownCheckpoints(n)[0]
	n.DiskFault = func(op errorfs.Op) error {
		if op.Path == old && op.Kind == errorfs.OpOpen {
			return syscall.EIO
		}
		return nil
	}
	require.NoError(t, n.Start())
	w.Run(20 * time.Second)
	require.True(t, n.Up() && n.Core.Ready(), n.Err)
	w.requireSameRoots(1)
}

func afterAGiveUp(t *testing.T) *world {
	w := newWorld(t, 1, 1)
	loss, _ := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0, 1, 2)
	w.act(wire.Change{Loss: loss})
	w.Run(20 * time.Second)
	return w
}

func ownCheckpoints(n *sim.Node) []string {
	return slices.DeleteFunc(n.Disk.Files(), func(path string) bool { return !strings.Contains(path, "/own-") })
}

// afterTwoOwnCheckpoints returns each executor's older and newer file.
func afterTwoOwnCheckpoints(t *testing.T) (w *world, older, newer map[*sim.Node]string) {
	w, older, newer = afterAGiveUp(t), map[*sim.Node]string{}, map[*sim.Node]string{}
	w.loadAndSave()
	w.restartEach(func(n *sim.Node) { older[n] = ownCheckpoints(n)[0] })
	for _, n := range w.executors() {
		others := slices.DeleteFunc(ownCheckpoints(n), func(path string) bool { return path == older[n] })
		require.Len(t, others, 1)
		newer[n] = others[0]
	}
	return w, older, newer
}

func (w *world) restartEach(meanwhile func(*sim.Node)) {
	for _, n := range w.executors() {
		n.Kill()
		meanwhile(n)
		require.NoError(w.t, n.Start())
	}
	w.Run(20 * time.Second)
}

func (w *world) rot(n *sim.Node, path string) {
	file, err := n.Disk.FS.Open(path)
	require.NoError(w.t, err)
	data, err := io.ReadAll(file)
	require.NoError(w.t, errors.Join(err, file.Close()))
	clear(data[len(data)/2:])
	require.NoError(w.t, durable.Replace(n.Disk.FS, path, func(to vfs.File) error {
		_, err := to.Write(data)
		return err
	}))
}

func (w *world) requireGoesOnFromShelves() {
	w.restartEach(func(n *sim.Node) { require.NoError(w.t, n.Disk.FS.RemoveAll(sim.Dir+"/chain")) })
	for _, n := range w.executors() {
		require.True(w.t, n.Up() && n.Core.Ready(), n.Err)
	}
	w.requireSameRoots(1)
	require.True(w.t, w.newcomerHas(1, 5))
}

func TestABadOwnCheckpointDoesNotCount(t *testing.T) {
	t.Parallel()
	t.Run("it is made again, once", func(t *testing.T) {
		w, older, newer := afterTwoOwnCheckpoints(t)
		w.restartEach(func(n *sim.Node) {
			w.rot(n, older[n])
			w.rot(n, newer[n])
		})
		n := w.executor(1, 0)
		files := ownCheckpoints(n)
		require.Contains(t, files, older[n])
		w.loadAndSave()
		w.requireGoesOnFromShelves()
		require.ElementsMatch(t, files, ownCheckpoints(n))
	})
	t.Run("an older one is tried, even without a hash", func(t *testing.T) {
		w, older, newer := afterTwoOwnCheckpoints(t)
		for _, n := range w.executors() {
			w.rot(n, newer[n])
			w.dropHash(n, older[n])
		}
		w.requireGoesOnFromShelves()
	})
	t.Run("an old one may not be opened", func(t *testing.T) {
		w := afterAGiveUp(t)
		w.loadAndSave()
		w.restartEach(func(n *sim.Node) {
			old := ownCheckpoints(n)[0]
			n.DiskFault = func(op errorfs.Op) error {
				if op.Path == old {
					return syscall.EACCES
				}
				return nil
			}
		})
		w.requireGoesOnFromShelves()
	})
	t.Run("a recovery is not told of it", func(t *testing.T) {
		require.NoError(t, tellsOfRottenCheckpoint(t, func(*world, *sim.Node, string) {}))
	})
}

// dropHash gives a file the name that it had in release 0.4.0.
func (w *world) dropHash(n *sim.Node, path string) {
	dir, name, _ := strings.Cut(path, "/own-")
	require.NoError(w.t, durable.Rename(n.Disk.FS, path, dir+"/own-"+strings.Join(strings.Split(name, "-")[:2], "-")))
}

func tellsOfRottenCheckpoint(t *testing.T, rename func(*world, *sim.Node, string)) error {
	w := afterAGiveUp(t)
	n := w.executor(1, 0)
	require.NoError(t, n.Disk.FS.RemoveAll(sim.Dir+"/chain"))
	require.NotZero(t, w.savedFor(w.log.head()).Slot)
	w.rot(n, ownCheckpoints(n)[0])
	rename(w, n, ownCheckpoints(n)[0])
	if w.savedFor(w.log.head()).Slot != 0 {
		return errors.New("the executor names a state that it cannot load")
	}
	return nil
}

func TestARecoveryIsNotToldOfARottenCheckpointWithoutAHash(t *testing.T) {
	t.Parallel()
	require.NoError(t, tellsOfRottenCheckpoint(t, (*world).dropHash))
}

func TestAStartGivesACheckpointItsHashOnlyIfItLoads(t *testing.T) {
	t.Parallel()
	w, older, newer := afterTwoOwnCheckpoints(t)
	w.restartEach(func(n *sim.Node) {
		w.dropHash(n, older[n])
		w.rot(n, newer[n])
		w.dropHash(n, newer[n])
	})
	for _, n := range w.executors() {
		require.Contains(t, ownCheckpoints(n), older[n])
		require.Contains(t, ownCheckpoints(n), newer[n][:strings.LastIndex(newer[n], "-")])
	}
}
