package checkpoint

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/wire"
)

func firstKeys() (keys state.Changes) {
	for i := range 400 {
		keys = keys.Add([]byte(strconv.Itoa(i)), []byte("genesis"))
	}
	return keys
}

func genesis(into *state.Loader) error {
	into.Apply(firstKeys())
	return into.Err()
}

// load builds an image in memory.
func load(count int, read func(int) ([]byte, error)) (*Image, error) {
	image := NewImage((*state.Folder)(nil).Load(nil), genesis)
	return image, image.AddAll(count, read)
}

func rootOf(image *Image) (sig.Hash, error) {
	_, tree, err := image.State.Finish(0)
	if err != nil {
		return sig.Hash{}, err
	}
	return tree.Root(), nil
}

func idOf(slot int) wire.ID { return sig.DigestBytes("id", []byte(strconv.Itoa(slot))) }

// lifetime is how many seconds an id stays used up.
const lifetime = 20

// Each checkpoint is one slot and one second. After any, a power cut must leave the same state and ids.
func TestLongHistoryStaysBoundedAndSurvivesCrashes(t *testing.T) {
	const slots = 150
	random, fs, owner := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), sig.Hash{1}
	a, err := New(fs, "store", owner, history.Mark{})
	require.NoError(t, err)
	table := state.NewTable()
	table.Apply(firstKeys())
	walks := 0
	var walk *state.Cursor
	for slot := 1; slot <= slots; slot++ {
		var changes state.Changes
		for _, key := range random.Perm(300)[:50] {
			changes = changes.Add([]byte(strconv.Itoa(key)), make([]byte, 1000*random.IntN(4)))
		}
		table.Apply(changes)
		c := following(a, idOf(slot))
		c.Head.Chain, c.Changes, c.Walk = []byte{byte(slot)}, []state.Changes{changes}, nil
		c.IDs[0].Second = uint64(slot + lifetime)
		if c.WalkBegins = walk == nil && a.WalkDue(table.Bytes()); c.WalkBegins {
			walk = new(state.Cursor)
		}
		if walk != nil {
			if c.Walk, c.WalkEnds = table.Walk(walk, 100_000); c.WalkEnds {
				walk, walks = nil, walks+1
			}
		}
		a, _, err = a.Save(c, false)
		require.NoError(t, err)
		if slot%7 == 0 {
			after, err := Open(fs.CrashClone(vfs.CrashCloneCfg{}), "store", owner)
			require.NoError(t, err)
			requireHolds(t, after, table, slot)
		}
	}
	require.Greater(t, walks, 2)
	require.Len(t, a.segments, lifetime+1)
	var stored uint64
	for _, f := range a.states {
		stored += f.bytes[kindState]
	}
	require.Less(t, stored, 12*uint64(table.Bytes()))
	names, _, _ := a.list()
	require.Len(t, names, len(a.states)+len(a.segments)+len(a.obsolete))
	require.Less(t, len(a.obsolete), 30)
	_, err = Open(fs, "store", sig.Hash{2})
	require.ErrorContains(t, err, "another chain")
}

func requireHolds(t *testing.T, a *Series, want *state.Table, slot int) {
	parts, _ := a.Parts()
	image, err := load(len(parts), func(i int) ([]byte, error) { return a.Read(parts[i]) })
	require.NoError(t, err)
	require.Equal(t, []byte{byte(slot)}, image.Head.Chain)
	root, err := rootOf(image)
	require.NoError(t, err)
	require.Equal(t, state.Build(want).Root(), root)
	require.Len(t, image.IDs, min(slot, lifetime+1))
	require.Equal(t, wire.Slot(slot), a.End().Slot)
}

func FuzzLoad(f *testing.F) {
	head := func(onGenesis bool) []byte { return codec.Append([]byte{byte(kindHead)}, new(Head).with(&onGenesis)) }
	f.Add(head(true), []byte{byte(kindState), 1, 'k', 1, 'v'})
	f.Add(head(false), []byte{byte(kindIDs), 1, 0, 200})
	f.Add(head(false), []byte{byte(kindPages), 1, 'k', 1, 'v'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		image, err := load(2, func(i int) ([]byte, error) { return [][]byte{first, second}[i], nil })
		if err == nil {
			_, err = rootOf(image)
			require.NoError(t, err)
		}
	})
}
