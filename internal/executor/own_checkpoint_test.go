package executor_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// startFromShelves leaves a chain that has run a lost batch only its executors' own checkpoints. Their first start meets a fault.
// Those that stop for it are started again.
func startFromShelves(t *testing.T, hits func(errorfs.Op) bool, fault error) error {
	w := newWorld(t, 1, 1)
	loss, _ := w.loseBatchOf(w.sign("pay", payment{1, newcomer, 5}, 1), 0, 1, 2)
	w.act(wire.Change{Loss: loss})
	w.Run(20 * time.Second)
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
	knownbug.Shows(t, startFromShelves(t, atOwnCheckpoint, syscall.EIO))
}
