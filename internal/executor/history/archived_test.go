package history

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// addAsTables gives each run of so many records a table of its own, in the order given.
func addAsTables(t *testing.T, s *Store, c *chain, records int, order ...int) {
	s.leastMoved = 0
	for _, i := range order {
		_, err := s.Add(c.run(i*records, (i+1)*records))
		require.NoError(t, errors.Join(err, s.save(*s.state)))
	}
}

func moveTables(s *Store) (err error) {
	for s.leastMoved = 0; err == nil && s.HasMovableTable(); {
		err = s.MoveTable()
	}
	return err
}

func TestArchivedTablesGiveTheSameAnswers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c, a := newChain(random, 600), startArchived(t)
	addAsTables(t, a.Store, c, 60, 0, 1, 5, 3, 2, 7, 6) // as gaps are filled
	require.NoError(t, moveTables(a.Store))
	addAsTables(t, a.Store, c, 60, 4, 8, 9)
	node := a.Nodes()[0]
	node.Crash()
	require.NoError(t, node.Start())
	a.Run(2 * time.Second)
	require.True(t, a.log.Archived(a.state.tables[0].archived.chunks.From.Segment()))
	a.requireSameAnswers(c, random, 7)

	v := a.View(Run{}, Disk)
	defer v.Close()
	_, missing, err := v.Find([]wire.ID{idOf(-7), c.ids[50][1]})
	require.NoError(t, err)
	require.Equal(t, map[wire.ID]Miss{idOf(-7): NotRecent, c.ids[50][1]: NotRecent}, missing)
	require.Equal(t, c.marks[8*60].Time, v.ArchivedUntil())

	a.Run(3 * time.Second)
	gets := a.archive.Gets
	waits, err := a.read(func(v *View) error {
		_, _, err := v.Find([]wire.ID{idOf(-8)})
		return err
	})
	require.NoError(t, err)
	require.Equal(t, 1, waits)
	require.LessOrEqual(t, a.archive.Gets-gets, 7, "one for each table")
}

func TestAnAccountsNewestOutcomesNeedNoArchivedTable(t *testing.T) {
	c, fs := newChain(rand.New(rand.NewPCG(1, 2)), 200), vfs.NewMem()
	s := mustOpen(t, fs)
	addAsTables(t, s, c, 100, 0)
	require.NoError(t, errors.Join(s.log.Roll(), moveTables(s), s.log.Roll()))
	addAsTables(t, s, c, 100, 1)
	require.NoError(t, s.log.Drop(s.state.tables[0].archived.chunks.From.Segment()))
	listing, _, err := s.View(Run{}, Disk).Listing(wire.AskListing{
		Selection: wire.Selection{Account: account(1), Limit: 5}, Newest: c.marks[200].Slot,
	})
	require.NoError(t, err)
	require.True(t, listing.More)
}

func TestALargeTableLeavesOnePartIn400OnTheDisk(t *testing.T) {
	c := &chain{marks: []Mark{{}}}
	for i := range 40 {
		slot := wire.SlotOutcomes{Slot: wire.Slot(i + 1), Time: wire.Time(i + 1), Calls: make(wire.Calls, 4000)}
		for j := range slot.Calls {
			slot.Outcomes, slot.Calls[j].Signer = append(slot.Outcomes, wire.Outcome{ID: idOf(4000*i + j)}), [32]byte(idOf(-j))
		}
		r := NewRecord(c.marks[i], idOf(-i), slot)
		c.records, c.marks = append(c.records, r), append(c.marks, Mark{r.SlotRoot, slot.Time})
	}
	s := mustOpen(t, vfs.NewMem())
	addAsTables(t, s, c, 40, 0)
	size := func() int64 {
		info, err := s.state.tables[0].file.Stat()
		require.NoError(t, err)
		return info.Size()
	}
	before := size()
	require.Greater(t, before, int64(2*stepEntries*entryBytes))
	require.NoError(t, moveTables(s))
	require.Less(t, size()-int64(s.state.tables[0].blocks*entryBytes), before/400)
	for i := 0; i < 170_000; i += 797 {
		found, _, err := s.View(Run{}, Archive).Find([]wire.ID{idOf(i)})
		require.NoError(t, err)
		require.Equal(t, i < 160_000, len(found) == 1)
	}
}

func TestALostChunkMakesAGapOfItsTablesSlotsOnly(t *testing.T) {
	c, fs := newChain(rand.New(rand.NewPCG(1, 2)), 300), vfs.NewMem()
	s, peer := mustOpen(t, fs), mustOpen(t, vfs.NewMem())
	require.NoError(t, add(peer, c.run(0, 300)))
	for i := range 3 {
		addAsTables(t, s, c, 100, i)
		require.NoError(t, errors.Join(s.log.Roll(), moveTables(s), s.log.Roll()))
	}
	require.NoError(t, s.log.Drop(s.state.tables[1].archived.chunks.From.Segment()))
	require.ErrorIs(t, c.checkFrom(t, s, Archive), ErrDamaged)
	require.Equal(t, []Gap{{c.marks[100].Slot, c.marks[200].Slot, c.marks[300].Time}}, s.Coverage().Gaps)
	require.NoError(t, c.checkFrom(t, s, Archive))
	mend(t, s, peer)
	require.NoError(t, c.checkFrom(t, s, Archive))
}

func TestARewindIntoAnArchivedTableKeepsNothingPastItsSlot(t *testing.T) {
	c := newChain(rand.New(rand.NewPCG(1, 2)), 300)
	s, peer := mustOpen(t, vfs.NewMem()), mustOpen(t, vfs.NewMem())
	require.NoError(t, add(peer, c.run(0, 300)))
	addAsTables(t, s, c, 100, 0, 1, 2)
	require.NoError(t, errors.Join(moveTables(s), s.Rewind(c.marks[140].Slot)))
	require.Equal(t, c.marks[140], s.Coverage().End)
	require.True(t, s.Coverage().Has(0, c.marks[50].Slot))
	found, _, err := s.View(Run{}, Archive).Find(slices.Concat(c.ids[140:]...)[:100])
	require.NoError(t, err)
	require.Empty(t, found)
	mend(t, s, peer)
	require.NoError(t, c.checkFrom(t, s, Archive))
}

func TestAMoveSurvivesAPowerCutAtAnyOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c, disk := newChain(random, 40), vfs.NewCrashableMem()
	var cuts []vfs.FS
	cutting := false
	s := mustOpen(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if cutting && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})))
	addAsTables(t, s, c, 20, 0, 1)
	cutting = true
	require.NoError(t, moveTables(s))
	require.Greater(t, len(cuts), 20)
	for _, fs := range cuts {
		s := mustOpen(t, fs)
		require.NoError(t, errors.Join(c.checkFrom(t, s, Archive), moveTables(s), c.checkFrom(t, s, Archive)))
		require.Equal(t, Coverage{End: c.marks[40]}, s.Coverage())
		names, _ := fs.List("index")
		require.Equal(t, 2, strings.Count(strings.Join(names, " "), tableSuffix))
	}
}
