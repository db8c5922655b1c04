package checkpoint

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/state"
)

// A state moves to the disk, and has its files split and rewritten. At each operation in turn the power is cut in a copy, and
// the disk fails in the original.
func TestPagesSurviveAPowerCutAndAFailureAtEveryOperation(t *testing.T) {
	const memory, slots = 1500, 8
	empty := func(*state.Loader) error { return nil }
	for failing, failed := 1, true; failed; failing++ {
		fs, random, left := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), 0
		var cut vfs.FS
		a, err := New(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left != 0 {
				return nil
			}
			cut = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: failing % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(failing), 0))})
			return errorfs.ErrInjected
		})), "store", sig.Hash{}, history.Mark{})
		require.NoError(t, err)
		s, tree, err := a.Pages(memory).Load(nil).Finish(0)
		require.NoError(t, err)
		requireSound := func(fs vfs.FS, saved *Series) {
			found, err := Open(fs, "store", sig.Hash{})
			if require.NoError(t, err); found == nil {
				require.Zero(t, saved.End().Slot)
				return
			}
			require.GreaterOrEqual(t, found.End().Slot, saved.End().Slot)
			image, err := found.Load(memory, empty)
			require.NoError(t, err)
			root, err := rootOf(image)
			require.NoError(t, err)
			require.Equal(t, found.End().Root, root)
		}
		left = failing
		for slot := range uint64(slots) {
			var changes state.Changes
			for _, key := range random.Perm(80)[:14] {
				changes = changes.Add([]byte(strconv.Itoa(key)), make([]byte, 20*random.IntN(4)))
			}
			if s.Apply(slot+1, changes) != nil || tree.Apply(changes) != nil {
				break // as the executor would
			}
			c := following(a)
			c.End.Root, c.Changes, c.Walk = tree.Root(), []state.Changes{changes}, nil
			c.Flush, c.SweepThrough = s.Flush(), a.PagesBatch()
			next, _, err := a.Save(c, false)
			if err != nil {
				requireSound(cut, a)
				next, _, err = a.Save(c, false)
			}
			require.NoError(t, err)
			a = next
		}
		failed, left = cut != nil, 0
		requireSound(fs.CrashClone(vfs.CrashCloneCfg{}), a)
		if !failed {
			require.Greater(t, failing, 300)
			require.Greater(t, a.pages.files.Len(), 4)
			require.Less(t, len(a.states), slots, "changes that the files have are dropped")
		}
	}
}
