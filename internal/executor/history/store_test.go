package history

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

func idOf(n int) wire.ID { return sig.DigestBytes("id", binary.AppendVarint(nil, int64(n))) }

// chain is a true history. marks[i] is its position before records[i].
type chain struct {
	records []*Record
	marks   []Mark
	ids     [][]wire.ID
	slots   []wire.SlotOutcomes
}

// legacyRecords begin each chain.
const legacyRecords = 3

// newChain has empty slots, records without outcomes, a few of several pages, and many ids with the same key.
func newChain(random *rand.Rand, records int) *chain {
	c, count := &chain{marks: []Mark{{SlotRoot: wire.SlotRoot{Root: sig.Hash{1}}}}}, 0
	for i := range records {
		outcomes := make(wire.Outcomes, random.IntN(4)*random.IntN(20))
		if i%97 == 50 {
			outcomes = make(wire.Outcomes, 2*pageOutcomes+1)
		}
		var ids []wire.ID
		slot := wire.SlotOutcomes{Outcomes: outcomes}
		for j := range outcomes {
			count++
			if outcomes[j].ID = idOf(count); count%500 == 0 || (i%10 == 0 && j == 0) {
				copy(outcomes[j].ID[:], "same key")
			}
			ids = append(ids, outcomes[j].ID)
			if count%3 == 0 {
				outcomes[j].Events = []wire.Event{{Name: "paid", Data: []byte(`{"to":"` + someAccount(random).String() + `"}`)}}
			}
			slot.Calls = append(slot.Calls, wire.Call{Signer: someAccount(random), Method: "pay"})
		}
		before := c.marks[i]
		if slot.Slot, slot.Time = before.Slot+1+wire.Slot(random.IntN(3)), wire.Time(i+1); i < legacyRecords {
			slot.Time, slot.Calls = 0, nil
		}
		r := NewRecord(before, idOf(-i), slot)
		c.slots = append(c.slots, slot)
		c.records, c.marks, c.ids = append(c.records, r), append(c.marks, Mark{r.SlotRoot, wire.Time(i + 1)}),
			append(c.ids, ids)
	}
	return c
}

func (c *chain) run(from, to int) Run { return Run{c.marks[from], c.marks[to], c.records[from:to]} }

func open(fs vfs.FS) (*Store, error) {
	log, err := disklog.Open(fs, "log", disklog.Options{SegmentBytes: 20_000})
	if err != nil {
		return nil, err
	}
	return Open(fs, "index", log, sig.Hash{1})
}

func mustOpen(t *testing.T, fs vfs.FS) *Store {
	s, err := open(fs)
	require.NoError(t, err)
	return s
}

func add(s *Store, run Run) error {
	_, err := s.Add(run)
	for err == nil && s.MergeDue() {
		err = s.Merge()
	}
	return err
}

// check returns the first error of a read. Whatever the store does say must be true.
func (c *chain) check(t *testing.T, s *Store) error { return c.checkFrom(t, s, Disk) }

func (c *chain) checkFrom(t *testing.T, s *Store, source Source) error {
	v := s.View(Run{}, source)
	defer v.Close()
	ids, want := []wire.ID{{7}}, map[wire.ID]wire.Slot{}
	for i, r := range c.records {
		if last := len(c.ids[i]) - 1; last >= 0 && v.Has(r.Slot-1, r.Slot) {
			ids = append(ids, c.ids[i][0], c.ids[i][last])
			want[c.ids[i][0]], want[c.ids[i][last]] = r.Slot, r.Slot
		}
	}
	found, missing, err := v.Find(ids)
	if err != nil {
		return err
	}
	require.Equal(t, map[wire.ID]Miss{{7}: Absent}, missing)
	for _, f := range found {
		for _, o := range f.List {
			if want[o.ID] == f.Slot {
				delete(want, o.ID)
			}
		}
	}
	require.Empty(t, want)
	if err := c.checkListings(t, v); err != nil {
		return err
	}

	for _, after := range append([]Gap{{}}, v.Gaps...) {
		var roots, got []wire.SlotRoot
		until := v.End.Slot
		if i := slices.IndexFunc(v.Gaps, func(g Gap) bool { return g.After >= after.Until }); i >= 0 {
			until = v.Gaps[i].After
		}
		for _, r := range c.records {
			for range max(len(r.Pages), 1) {
				if after.Until < r.Slot && r.Slot <= until {
					roots = append(roots, r.SlotRoot)
				}
			}
		}
		err := v.scan(keyOfPage(after.Until+1, 0), v.End.Slot, func(p *piece) bool {
			got = append(got, p.SlotRoot)
			return true
		})
		if err != nil && !errors.Is(err, ErrIncomplete) {
			return err
		}
		require.Equal(t, until < v.End.Slot, err != nil)
		require.Equal(t, roots, got)
	}
	return nil
}

// mend fills a store's gaps from another, as an executor does.
func mend(t *testing.T, s, peer *Store) {
	for len(s.Coverage().Gaps) > 0 {
		v, theirs := s.View(Run{}, Disk), peer.View(Run{}, Disk)
		upTo, err := v.Since()
		if !errors.Is(err, ErrDamaged) {
			require.NoError(t, err)
			data, err := theirs.Export(upTo.Slot)
			require.NoError(t, err)
			run, err := CheckExport(data, upTo)
			require.NoError(t, err)
			require.NoError(t, add(s, run))
		}
		v.Close()
		theirs.Close()
	}
}

func TestRunsMayComeInAnyOrder(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	c, s := newChain(random, 600), mustOpen(t, fs)
	for i := range 150 {
		from := random.IntN(len(c.records))
		to := min(from+random.IntN(8), len(c.records))
		require.NoError(t, add(s, c.run(from, to)))
		require.True(t, s.Coverage().Has(c.marks[from].Slot, c.marks[to].Slot))
		if before := s.Coverage(); i%10 == 0 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			s = mustOpen(t, fs)
			require.Equal(t, before.End, s.Coverage().End)
			require.True(t, slices.Equal(before.Gaps, s.Coverage().Gaps))
			require.NoError(t, c.check(t, s))
		}
	}
	require.NotEmpty(t, s.Coverage().Gaps)
	require.NoError(t, add(s, c.run(0, len(c.records))))
	require.Equal(t, Coverage{End: c.marks[len(c.records)]}, s.Coverage())
	require.NoError(t, c.check(t, s))
	require.Less(t, len(s.state.tables), mergeWidth)
	require.Greater(t, s.numbered, uint64(2*mergeWidth))
}

// At each operation in turn the power is cut.
func TestInterruptedWritesLoseNothing(t *testing.T) {
	random, fs, left := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), -1
	c := newChain(random, 400)
	var cut *vfs.MemFS
	cutter := errorfs.InjectorFunc(func(errorfs.Op) error {
		if left--; left == 0 {
			cut = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
		return nil
	})
	s := mustOpen(t, errorfs.Wrap(fs, cutter))
	for i := 0; i < len(c.records); i += 4 {
		left, cut = 1+random.IntN(30), nil
		require.NoError(t, add(s, c.run(i, i+4)))
		if left = -1; cut != nil {
			fs = cut
			s = mustOpen(t, errorfs.Wrap(fs, cutter))
			require.Contains(t, []wire.Slot{c.marks[i].Slot, c.marks[i+4].Slot}, s.Coverage().End.Slot)
			require.NoError(t, add(s, c.run(i, i+4)))
			require.Empty(t, s.Coverage().Gaps)
		}
	}
	require.NoError(t, c.check(t, s))
}

func TestDamageBecomesAGapAndIsMended(t *testing.T) {
	random, sound := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	c, peer := newChain(random, 200), mustOpen(t, sound)
	for i := 0; i < len(c.records); i += 10 {
		require.NoError(t, add(peer, c.run(i, i+10)))
	}
	end := c.run(len(c.records), len(c.records))
	for _, dir := range []string{"log", "index"} {
		names, err := sound.List(dir)
		require.NoError(t, err)
		for _, name := range names {
			fs := sound.CrashClone(vfs.CrashCloneCfg{})
			f, err := fs.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = f.WriteAt([]byte("rot"), 30)
			require.NoError(t, err)
			s, err := open(fs)
			require.Equal(t, name == manifestName, errors.Is(err, ErrDamaged), "%s: %v", name, err)
			require.NoError(t, add(s, end))
			if err := c.check(t, s); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				require.NotEmpty(t, s.Coverage().Gaps)
				require.NoError(t, c.check(t, s))
			}
			if strings.HasSuffix(name, ".log") && name != slices.Max(names) {
				require.True(t, s.Coverage().Has(0, c.marks[1].Slot) || s.Coverage().Has(end.After.Slot-1, end.After.Slot),
					"the other segments are kept")
			}
			mend(t, s, peer)
			require.NoError(t, s.Close())
			s = mustOpen(t, fs)
			require.True(t, s.Coverage().Has(0, end.Until.Slot))
			require.NoError(t, c.check(t, s))
		}
	}
}

func TestAnotherHistoryIsNotMixedIn(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	wrong, right := newChain(rand.New(rand.NewPCG(1, 2)), 10), newChain(rand.New(rand.NewPCG(3, 4)), 40)
	require.NoError(t, add(s, wrong.run(0, 10)))
	require.NoError(t, add(s, right.run(0, 40)))
	require.NoError(t, right.check(t, s))
}

// Executors must sign the same span, wherever each has its records.
func TestSpansDoNotDependOnWhatIsSaved(t *testing.T) {
	c := newChain(rand.New(rand.NewPCG(1, 2)), 200)
	var all [][]wire.Span
	for _, saved := range []int{0, 51, 120, 200} {
		s := mustOpen(t, vfs.NewMem())
		require.NoError(t, add(s, c.run(0, saved)))
		v := s.View(c.run(saved/2, 200), Disk)
		var spans []wire.Span
		for ask := (wire.AskSpan{From: 1, Until: c.marks[200].Slot + 5}); ask.From <= ask.Until; {
			span, _, err := v.Span(ask)
			require.NoError(t, err)
			spans, ask.From, ask.FromPage = append(spans, span), span.Until+1, span.NextPage
		}
		all = append(all, spans)
		require.Greater(t, len(spans), 1)
		require.Equal(t, all[0], spans)
	}
}

func TestEveryChangeToAnExportIsRefused(t *testing.T) {
	c, s := newChain(rand.New(rand.NewPCG(1, 2)), 6), mustOpen(t, vfs.NewMem())
	data, err := s.View(c.run(0, 6), Disk).Export(c.marks[5].Slot)
	require.NoError(t, err)
	run, err := CheckExport(data, c.marks[5])
	require.NoError(t, err)
	require.Equal(t, c.run(0, 5).Records, run.Records)
	for i := range data {
		data[i]++
		_, err := CheckExport(data, c.marks[5])
		require.Error(t, err, i)
		data[i]--
	}
}

func FuzzValues(f *testing.F) {
	codectest.FuzzValues(f, new(Record), new(Mark), new(Coverage), new(Gap))
}

func FuzzStored(f *testing.F) {
	codectest.Fuzz(f, func(_ testing.TB, data []byte) {
		_, _ = CheckExport(data, Mark{})
		for _, v := range []codec.Value{new(state), new(commit), new(piece)} {
			_ = codec.Decode(data, v)
		}
	}, codec.Encode(codectest.Filled(new(Record))), codec.Encode(new(state)), codec.Encode(new(commit)))
}
