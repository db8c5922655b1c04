package checkpoint

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/state"
	"harborline.example/harborline/internal/wire"
)

func genesis() (*state.Table, error) {
	table := state.NewTable()
	for i := range 400 {
		table.Set([]byte(strconv.Itoa(i)), []byte("genesis"))
	}
	return table, nil
}

func idOf(slot int) wire.ID { return sig.DigestBytes("id", []byte(strconv.Itoa(slot))) }

// Each checkpoint is one slot and one second. After any, a power cut must leave the same state and history.
func TestLongHistoryStaysBoundedAndSurvivesCrashes(t *testing.T) {
	const slots, retention = 150, 20 * time.Second
	random, fs, owner := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), sig.Hash{1}
	a, err := New(fs, "store", owner, Mark{})
	require.NoError(t, err)
	table, _ := genesis()
	walks := 0
	var walk *state.Cursor
	var roots []wire.SlotRoot
	for slot := 1; slot <= slots; slot++ {
		var changes state.Changes
		for _, key := range random.Perm(300)[:50] {
			changes = changes.Add([]byte(strconv.Itoa(key)), make([]byte, 1000*random.IntN(4)))
		}
		table.Apply(changes)
		outcomes := wire.Outcomes{{ID: idOf(slot)}}
		r := NewRecord(a.End(), wire.Slot(slot), idOf(-slot), outcomes)
		roots = append(roots, r.SlotRoot)
		c := &Checkpoint{
			End: Mark{r.SlotRoot, wire.Time(slot) * 1e6}, Head: Head{Chain: []byte{byte(slot)}},
			Changes: []state.Changes{changes}, Records: []*Record{r},
		}
		if c.WalkBegins = walk == nil && a.WalkDue(table.Bytes()); c.WalkBegins {
			walk = new(state.Cursor)
		}
		if walk != nil {
			if c.Walk, c.WalkEnds = table.Walk(walk, 100_000); c.WalkEnds {
				walk, walks = nil, walks+1
			}
		}
		a, _, err = a.Save(c, retention, false)
		require.NoError(t, err)
		if slot%7 == 0 {
			after, err := Open(fs.CrashClone(vfs.CrashCloneCfg{}), "store", owner)
			require.NoError(t, err)
			requireHolds(t, after, table, roots)
		}
	}
	require.Greater(t, walks, 2)
	require.Equal(t, wire.Slot(slots-20-1), a.Since.Slot)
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

func requireHolds(t *testing.T, a *Series, want *state.Table, all []wire.SlotRoot) {
	slot := len(all)
	parts, _ := a.Parts()
	image, err := Load(len(parts), func(i int) ([]byte, error) { return a.Read(parts[i]) }, genesis)
	require.NoError(t, err)
	require.Equal(t, []byte{byte(slot)}, image.Head.Chain)
	require.Equal(t, state.Build(want).Root(), state.Build(image.Table).Root())

	since := int(a.Since.Slot)
	require.LessOrEqual(t, since, max(slot-20, 0))
	twin := idOf(slot) // shares its print
	twin[31]++
	found, missing, err := a.Find([]wire.ID{idOf(since), idOf(since + 1), idOf(slot), twin}, nil)
	require.NoError(t, err)
	require.Len(t, found, 2)
	require.Equal(t, map[wire.ID]struct{}{idOf(since): {}, twin: {}}, missing)
	roots, err := a.Roots(wire.Slot(slot-4), 2, nil)
	require.NoError(t, err)
	require.Equal(t, all[slot-5:slot-3], roots)

	run, err := a.Run(wire.Slot(slot - 1))
	require.NoError(t, err)
	records, err := CheckRun(run, Mark{SlotRoot: all[slot-2]})
	require.NoError(t, err)
	require.Equal(t, a.Since, records[0].Before)
	run[slot*slot%len(run)]++
	_, err = CheckRun(run, Mark{SlotRoot: all[slot-2]})
	require.Error(t, err)
}

func FuzzLoad(f *testing.F) {
	head := func(onGenesis bool) []byte { return codec.Append([]byte{byte(kindHead)}, new(Head).with(&onGenesis)) }
	f.Add(head(true), []byte{byte(kindState), 1, 'k', 1, 'v'})
	f.Add(head(false), []byte{byte(kindIDs), 1, 0, 200})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		image, err := Load(2, func(i int) ([]byte, error) { return [][]byte{first, second}[i], nil }, genesis)
		require.True(t, err != nil || image.Table != nil)
	})
}

func TestUsedIDsAreStoredByReference(t *testing.T) {
	a, err := New(vfs.NewMem(), "store", sig.Hash{}, Mark{})
	require.NoError(t, err)
	var outcomes wire.Outcomes
	var chunks []resolve.IDChunk
	want := []resolve.IDChunk{{Second: 7}, {Second: 8}}
	for i := range 1000 {
		id, second := idOf(i), &want[i%2]
		if i%100 != 0 { // the others are still open
			outcomes = slices.Insert(outcomes, len(outcomes)-min(i%3, len(outcomes)), wire.Outcome{ID: id})
		}
		chunks = append(chunks, resolve.IDChunk{Second: second.Second, Offset: uint32(i / 2), IDs: id[:16]})
		second.IDs = append(second.IDs, id[:16]...)
	}
	r := NewRecord(Mark{}, 1, sig.Hash{}, outcomes)
	a, written, err := a.Save(&Checkpoint{End: Mark{r.SlotRoot, 1}, IDs: chunks, Records: []*Record{r}}, time.Hour,
		false)
	require.NoError(t, err)
	require.Less(t, written, r.Bytes()+3*len(chunks))
	parts, offered := a.Parts()
	image, err := Load(len(parts), func(i int) ([]byte, error) { return a.Read(parts[i]) }, genesis)
	require.NoError(t, err)
	require.Equal(t, want, image.IDs)
	require.Greater(t, offered, uint64(16*len(chunks)))
}
