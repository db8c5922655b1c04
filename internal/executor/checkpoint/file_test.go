package checkpoint

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

// following is the checkpoint of the next second, with one slot for each list of ids.
func following(a *Series, slots ...[]wire.ID) *Checkpoint {
	c := &Checkpoint{End: a.End(), Walk: state.Changes{}.Add([]byte("key"), []byte("value"))}
	for _, ids := range slots {
		outcomes := make(wire.Outcomes, len(ids))
		for i := range ids {
			outcomes[i].ID = ids[i]
		}
		r := NewRecord(c.End, c.End.Slot+1, sig.Hash{}, outcomes)
		c.Records, c.End = append(c.Records, r), Mark{r.SlotRoot, a.End().Time + 1e6}
	}
	return c
}

// A third of the ids share their first bits, so their prints fill several blocks.
func TestEveryKeptOutcomeIsFoundWithFewPrintsInMemory(t *testing.T) {
	const saves, kept, each = 4*indexEvery + 5, 2 * indexEvery, 300
	fs := vfs.NewMem()
	a, err := New(fs, "store", sig.Hash{}, Mark{})
	require.NoError(t, err)
	ids := make([]wire.ID, saves*each)
	for i := range ids {
		if ids[i] = idOf(i); i%3 == 0 {
			copy(ids[i][:], "same")
		}
	}
	for part := range slices.Chunk(ids, each) {
		a, _, err = a.Save(following(a, part[:100], part[100:]), (kept-1)*time.Second, false)
		require.NoError(t, err)
		require.Less(t, len(a.recent), indexEvery*each)
	}
	reopened, err := Open(fs, "store", sig.Hash{})
	require.NoError(t, err)
	for _, a := range []*Series{a, reopened} {
		found, missing, err := a.Find(ids, nil)
		require.NoError(t, err)
		require.Len(t, found, 2*kept)
		require.Len(t, missing, (saves-kept)*each)
		for i := 0; i < len(ids); i += 151 {
			found, _, err = a.Find(ids[i:i+1], nil)
			require.NoError(t, err)
			require.Equal(t, i >= (saves-kept)*each, len(found) == 1, i)
		}
	}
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
	})), "store", sig.Hash{}, Mark{})
	require.NoError(t, err)
	a, _, err = a.Save(following(a, nil), time.Second, false)
	require.NoError(t, err)
	failures := 0
	for i := range 100 {
		c := following(a, []wire.ID{idOf(i)})
		if c.Replaces = i%7 == 6; c.Replaces {
			c.Records = nil
		}
		left, cut = 1+i%17, nil
		next, _, err := a.Save(c, time.Second, false)
		if left = -1; err != nil {
			failures++
			after, err := Open(cut, "store", sig.Hash{})
			require.NoError(t, err)
			require.Contains(t, []Mark{a.End(), c.End}, after.End())
			require.NoError(t, readAll(after))
			next, _, err = a.Save(c, time.Second, false)
			require.NoError(t, err)
		}
		a = next
		require.NoError(t, readAll(a))
	}
	require.Greater(t, failures, 40)
}

func readAll(a *Series) error {
	parts, _ := a.Parts()
	_, err := Load(len(parts), func(i int) ([]byte, error) { return a.Read(parts[i]) }, genesis)
	_, historyErr := a.Roots(0, wire.MaxRoots, nil)
	return errors.Join(err, historyErr)
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	fs := vfs.NewMem()
	a, err := New(fs, "store", sig.Hash{}, Mark{})
	require.NoError(t, err)
	a, _, err = a.Save(following(a, []wire.ID{{1}}, []wire.ID{{2}}), time.Hour, false)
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
