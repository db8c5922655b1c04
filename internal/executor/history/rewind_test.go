package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// branch returns a chain that has c's records up to a slot, and others after it. It also returns the ids that it lacks.
func (c *chain) branch(random *rand.Rand, kept wire.Slot) (b *chain, lost []wire.ID) {
	n := slices.IndexFunc(c.records, func(r *Record) bool { return r.Slot > kept })
	b = &chain{slices.Clone(c.records[:n]), slices.Clone(c.marks[:n+1]), slices.Clone(c.ids[:n]), slices.Clone(c.slots[:n])}
	for i := n; i < len(c.records)+10; i++ {
		id := idOf(1<<30 + i)
		slot := wire.SlotOutcomes{
			Slot: max(kept, b.marks[i].Slot) + 1 + wire.Slot(random.IntN(4)), Time: wire.Time(i + 1),
			Outcomes: wire.Outcomes{{ID: id}}, Calls: wire.Calls{{Signer: someAccount(random), Method: "pay"}},
		}
		r := NewRecord(b.marks[i], id, slot)
		b.records, b.marks = append(b.records, r), append(b.marks, Mark{r.SlotRoot, slot.Time})
		b.ids, b.slots = append(b.ids, []wire.ID{id}), append(b.slots, slot)
	}
	for _, ids := range c.ids[n:] {
		lost = append(lost, ids[:min(len(ids), 3)]...)
	}
	return b, lost
}

func TestARewoundStoreHasTheKeptRecordsAndNoOthers(t *testing.T) {
	for seed := range uint64(40) {
		random, fs := rand.New(rand.NewPCG(seed, 2)), vfs.NewCrashableMem()
		var cuts []*vfs.MemFS
		cutting, withGaps := false, seed%2 == 1
		c, s := newChain(random, 60), mustOpen(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if cutting && random.IntN(20) == 0 {
				cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})))
		for i := 0; i < len(c.records); i += 5 {
			if !withGaps || i+5 == len(c.records) || random.IntN(2) == 0 {
				require.NoError(t, add(s, c.run(i, i+5)))
			}
		}
		kept := wire.Slot(random.IntN(int(s.Coverage().End.Slot)))
		cutting = true
		require.NoError(t, s.Rewind(kept))
		b, lost := c.branch(random, kept)

		for _, after := range append(cuts, fs.CrashClone(vfs.CrashCloneCfg{})) {
			s := mustOpen(t, after)
			require.NoError(t, s.Rewind(kept))
			require.LessOrEqual(t, s.Coverage().End.Slot, kept)
			require.True(t, withGaps || s.Coverage().Has(0, kept), "seed %d", seed)
			require.NoError(t, b.check(t, s), "seed %d", seed)

			require.NoError(t, add(s, b.run(0, len(b.records))))
			require.Empty(t, s.state.lost, "its end has the root that the new records follow")
			require.NoError(t, b.check(t, s), "seed %d", seed)
			v := s.View(Run{}, Disk)
			found, _, err := v.Find(lost)
			require.NoError(t, err)
			require.Empty(t, found, "seed %d", seed)
			v.Close()
		}
	}
}
