package storage

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// newOldRig returns nodes that have folded most of their batches into pages.
func newOldRig(t *testing.T) (*rig, archives) {
	r, all := newArchivingRig(t)
	r.age(6 * time.Second)
	require.Positive(t, r.metric(0, "adopted_pages_total"))
	return r, all
}

// age sends batches that fill their blocks, and waits until those are archived.
func (r *rig) age(d time.Duration) {
	for range d / slotEvery {
		r.send(r.seal(14_000))
		r.Run(slotEvery)
	}
	r.Run(flushEvery + 3*time.Second)
}

func (r *rig) indexEntries(i int) (count int) {
	require.NoError(r.t, r.core(i).index.store.Scan(nil, nil, func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

// requireHoldsAll asks one node for every ordered batch.
func (r *rig) requireHoldsAll(i int) {
	for _, b := range r.sent {
		if b.slot != 0 {
			require.Len(r.t, r.ask(i, b).Shards, 1, "node %d, slot %d", i, b.slot)
		}
	}
}

func (r *rig) empty(i int) {
	r.nodes[i].Wipe()
	require.NoError(r.t, r.nodes[i].Start())
}

func namesIn(a *sim.Archive, folder string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.Files)), func(name string) bool { return !strings.HasPrefix(name, folder) })
}

func TestAnEmptiedNodeSignsWithoutAnySlotOfThePast(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(6 * time.Second)
	present := wire.Slot(len(r.slots))
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		p, _ := m.(*wire.ProvenSlice)
		if found, ok := m.(*wire.FoundSlice); ok {
			p = &found.ProvenSlice
		}
		if p != nil && to == r.nodes[0] && p.Header.Slot < present {
			return nil
		}
		return m
	}
	r.empty(0)
	r.awaitSigning(100*time.Millisecond, 0)
	for range 2 {
		r.load(flushEvery + time.Second)
		r.requireSignsUncounted()
		require.True(t, r.fitness.Backfilling)
		require.Contains(t, r.nodes[0].Disk.Files(), sim.Dir+"/"+node.GapFile)
		require.Equal(t, wire.StorageCatchingUp, r.ask(0, r.sent[0]).Cause)
		r.nodes[0].Crash()
		require.NoError(t, r.nodes[0].Start())
	}
	r.Filter = nil
	r.awaitReady(5*time.Second, 0)
	require.NotContains(t, r.nodes[0].Disk.Files(), sim.Dir+"/"+node.GapFile)
	r.requireHoldsAll(0)
}

func TestALeapKeepsABatchThatWasOrderedWhileItsNodeWasDown(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Run(time.Second)
	b := r.seal(1 << 20)
	b.withheld = true
	r.send(b)
	r.Run(100 * time.Millisecond)
	r.nodes[0].Crash()
	r.load(time.Second)
	r.certified = append(r.certified, b)
	r.load(6 * time.Second)
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && to == r.nodes[0] && p.Header.Slot == b.slot { // so that it has to leap
			return nil
		}
		return m
	}
	require.NoError(t, r.nodes[0].Start())
	r.awaitWhole(10 * time.Second)
	require.Equal(t, len(r.sent)-1, r.metric(0, "repaired_batches_total"))
	r.requireHoldsAll(0)
}

func TestTheIndexDoesNotGrowWithTheBatchesInTheArchive(t *testing.T) {
	r, _ := newOldRig(t)
	r.age(15 * time.Second)
	for range 4 { // in each phase between two folds, of whose segments each has up to three batches
		require.Less(t, r.indexEntries(0), 3*foldSegments, "of %d batches", len(r.sent))
		r.age(500 * time.Millisecond)
	}
	r.requireHoldsAll(0)
	r.nodes[0].Crash()
	require.NoError(t, r.nodes[0].Start())
	r.requireHoldsAll(0)
}

func TestEmptiedNodesTakeUpTheirArchivesInTurn(t *testing.T) {
	r, all := newOldRig(t)
	for i := range r.nodes {
		files := len(all[i].Files)
		r.empty(i)
		r.awaitReady(5*time.Second, i)
		require.LessOrEqual(t, r.metric(i, "repaired_batches_total"), 2, "only the last segment was on the disk")
		require.Positive(t, r.metric(i, "adopted_pages_total"))
		require.LessOrEqual(t, len(all[i].Files), files+2)
		r.requireHoldsAll(i)
	}
}

func TestWhatAnOldArchiveLosesDoesNotCountUntilItIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*sim.Archive){
		"a segment":     func(a *sim.Archive) { delete(a.Files, namesIn(a, "shards")[20]) },
		"its zeros":     func(a *sim.Archive) { clear(a.Files[namesIn(a, "shards")[20]]) },
		"some pages":    func(a *sim.Archive) { delete(a.Files, namesIn(a, "slot-index")[0]) },
		"a page's byte": func(a *sim.Archive) { a.Files[namesIn(a, "slot-index")[0]][100] ^= 1 },
		"all":           func(a *sim.Archive) { clear(a.Files) },
	} {
		t.Run(name, func(t *testing.T) {
			r, all := newOldRig(t)
			harm(all[0])
			r.empty(0)
			r.awaitReady(10*time.Second, 0)
			r.requireHoldsAll(0)

			harm(all[1])
			for _, b := range r.sent { // no list shows wrong bytes
				r.ask(1, b)
			}
			r.awaitWhole(20 * time.Second)
			r.requireHoldsAll(1)
			if name != "all" {
				require.LessOrEqual(t, r.metric(1, "repaired_batches_total"), 2)
			}
			r.age(3 * time.Second)
			require.Less(t, r.indexEntries(1), 3*foldSegments)
			r.requireHoldsAll(1)
		})
	}
}

func TestTheScrubFindsLostPagesAndTheirSegments(t *testing.T) {
	r, all := newOldRig(t)
	r.cutRepair()
	delete(all[0].Files, namesIn(all[0], "shards")[20])
	delete(all[1].Files, namesIn(all[1], "slot-index")[0])
	r.Run(12 * time.Second)
	require.False(t, r.core(0).Ready())
	require.Equal(t, 11, r.redundancy())
	r.requireHoldsAll(1)
	require.Zero(t, r.metric(1, "unread_pieces_total"))
}

func TestThePagesOfAnotherLogAreNotAdopted(t *testing.T) {
	_, lost := newOldRig(t)
	r := newRig(t, 2)
	r.stalled = true
	r.Run(time.Second) // so that its slots have other times
	r.stalled = false
	r.load(30 * time.Second)
	r.nodes[0].Archiving.Archive = lost[0]
	r.empty(0)
	r.awaitReady(10*time.Second, 0)
	require.Zero(t, r.metric(0, "adopted_pages_total"))
	r.requireHoldsAll(0)
}

func TestSegmentsThatAreCopiedBackFromTheArchiveAreNotTakenForWaste(t *testing.T) {
	r, all := newOldRig(t)
	n := r.nodes[0]
	r.Run(flushEvery)
	n.Kill()
	for _, name := range namesIn(all[0], "shards")[:10] {
		n.Disk.WriteFile(sim.Dir+"/"+name, all[0].Files[name])
	}
	makeRoom(n)
	require.NoError(t, n.Start())
	r.age(3 * flushEvery)
	require.Zero(t, r.metric(0, "freed_segments_total"))
	r.requireHoldsAll(0)
}

func TestANewEraKeepsWhatItCanOfAPageWhoseLastSlotsAreLost(t *testing.T) {
	r, _ := newOldRig(t)
	kept := r.sent[100].slot
	pages, err := r.core(0).index.pagesOf(slots{After: kept - 1, Until: kept + 1})
	require.NoError(t, err)
	require.Len(t, pages, 1)
	r.slots, r.lastFull, r.sent, r.feeds = r.slots[:kept], kept, r.sent[:101], map[wire.NodeID]*feed{}
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if follow, ok := m.(*wire.Follow); ok && int(follow.After) > len(r.slots) {
			return nil
		}
		return m
	}
	r.recover()
	r.awaitReady(10*time.Second, span(0, 12)...)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
	r.requireHoldsAll(0)
	r.age(10 * time.Second) // past the slots of the lost pages
	r.empty(0)
	r.awaitReady(10*time.Second, 0)
	require.LessOrEqual(t, r.metric(0, "repaired_batches_total"), 2)
	r.requireHoldsAll(0)
}

// withhold keeps some slots from all nodes.
func (r *rig) withhold(lost slots) {
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		p, _ := m.(*wire.ProvenSlice)
		if found, ok := m.(*wire.FoundSlice); ok {
			p = &found.ProvenSlice
		}
		if p != nil && lost.Has(p.Header.Slot) {
			return nil
		}
		return m
	}
}

func TestAnEmptiedNodeGetsReadyWithoutTheSlotsThatItsOperatorGivesUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(10 * time.Second)
	lost := slots{After: 64, Until: 128}
	r.withhold(lost)
	r.Run(2 * flushEvery)
	r.nodes[1].Kill()
	r.failReads(1, r.segmentFiles(1)[0])
	require.NoError(t, r.nodes[1].Start())
	r.empty(0)
	require.False(t, r.RunUntil(2*flushEvery, func() bool { return r.core(0).Ready() || r.core(1).Ready() }))
	all := slices.Clone(r.sent)
	r.sent = slices.DeleteFunc(r.sent, func(b *sent) bool { return lost.Has(b.slot) })
	for i, stop := range []func(){r.nodes[0].Crash, r.nodes[1].Crash, r.nodes[2].Wipe} {
		stop()
		r.nodes[i].LostSlots = []slots{lost}
		require.NoError(t, r.nodes[i].Start())
		r.awaitReady(5*time.Second, i)
		r.requireHoldsAll(i)
	}

	r.Filter, r.sent = nil, all // the slots turn up again
	r.Run(2 * flushEvery)
	for _, i := range []int{0, 2} {
		r.nodes[i].Crash()
		r.nodes[i].LostSlots = nil
		require.NoError(t, r.nodes[i].Start())
		r.awaitReady(5*time.Second, i)
		r.requireHoldsAll(i)
	}

	r.nodes[0].Crash()
	r.nodes[0].LostSlots = []slots{{Until: 6400}}
	require.NoError(t, r.nodes[0].Start())
	r.Run(time.Second)
	require.ErrorContains(t, r.nodes[0].Err, "lost_slots")
}

func TestNoPageClaimsToListTheBatchesOfLostSlots(t *testing.T) {
	r, all := newOldRig(t)
	r.nodes[0].Wipe()
	clear(all[0].Files)
	r.nodes[0].LostSlots = []slots{{After: 192, Until: 256}}
	r.withhold(r.nodes[0].LostSlots[0])
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(30*time.Second, 0)
	r.age(6 * time.Second)
	require.Positive(t, r.metric(0, "adopted_pages_total"))
	r.nodes[0].LostSlots, r.Filter = nil, nil
	r.empty(0)
	r.awaitReady(30*time.Second, 0)
	r.requireHoldsAll(0)
}
