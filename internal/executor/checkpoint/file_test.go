package checkpoint

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

// following is the checkpoint of the next second, in which some ids were used up. They expire in the one after.
func following(a *Series, ids ...wire.ID) *Checkpoint {
	c := &Checkpoint{End: a.End(), Walk: state.Changes{}.Add([]byte("key"), []byte("value"))}
	c.End.Slot++
	c.Head.ForgetIDs = uint64(c.End.Slot)
	for i, id := range ids {
		c.IDs = append(c.IDs, resolve.IDChunk{Second: c.Head.ForgetIDs + 1, Offset: uint32(i), Records: id[:16]})
	}
	return c
}

// At each operation in turn the power is cut in a copy, and the disk fails in the original.
func TestInterruptedSavesLoseNothing(t *testing.T) {
	fs, random, left := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), -1
	var cut vfs.FS
	a, err := New(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if left--; left != 0 {
			return nil
		}
		cut = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		return errorfs.ErrInjected
	})), "store", sig.Hash{}, history.Mark{})
	require.NoError(t, err)
	a, _, err = a.Save(following(a), false)
	require.NoError(t, err)
	failures := 0
	for i := range 100 {
		c := following(a, idOf(i))
		c.Replaces = i%7 == 6
		left, cut = 1+i%17, nil
		next, _, err := a.Save(c, false)
		if left = -1; err != nil {
			failures++
			after, err := Open(cut, "store", sig.Hash{})
			require.NoError(t, err)
			require.Contains(t, []history.Mark{a.End(), c.End}, after.End())
			require.NoError(t, readAll(after))
			next, _, err = a.Save(c, false)
			require.NoError(t, err)
		}
		a = next
		require.NoError(t, readAll(a))
	}
	require.Greater(t, failures, 40)
}

func readAll(a *Series) error {
	parts, _ := a.Parts()
	_, err := load(len(parts), func(i int) ([]byte, error) { return a.Read(parts[i]) })
	return err
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	fs := vfs.NewMem()
	a, err := New(fs, "store", sig.Hash{}, history.Mark{})
	require.NoError(t, err)
	a, _, err = a.Save(following(a, wire.ID{1}, wire.ID{2}), false)
	require.NoError(t, err)
	for _, n := range []name{a.states[0].name, a.segments[0].name} {
		f, err := fs.OpenReadWrite(a.path(n), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		data, err := io.ReadAll(f)
		require.NoError(t, err)
		for at, sound := range data {
			for _, b := range []byte{sound ^ 0x41, sound} {
				_, err := f.WriteAt([]byte{b}, int64(at))
				require.NoError(t, err)
				opened, err := Open(fs, "store", sig.Hash{})
				if err == nil {
					err = readAll(opened)
				}
				require.Equal(t, b == sound, err == nil, "byte %d of %s: %v", at, n, err)
			}
		}
	}
}
