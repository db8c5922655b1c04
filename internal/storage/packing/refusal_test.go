package packing_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/audit"
)

// forbidLacks fails the test if a node tells its group that it has lost the stripe of a pack that is ordered by now.
func (r *rig) forbidLacks() {
	packed := spans.Of(0, r.packed())
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if offers, is := m.(*wire.PackOffers); is {
			require.False(r.t, offers.Lacks.Overlaps(packed), "%s calls a stripe lost", from)
		}
		return m
	}
}

// runReady requires that some nodes are ready throughout.
func (r *rig) runReady(d time.Duration, nodes ...*sim.Node) {
	r.t.Helper()
	require.False(r.t, r.RunUntil(d, func() bool {
		return slices.ContainsFunc(nodes, func(n *sim.Node) bool { return !n.Core.Ready() })
	}), "a node is not ready")
}

func (r *rig) askFor(b *batch, nodes ...*sim.Node) {
	for _, n := range nodes {
		r.gateway.Send(&wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}}, n.ID)
	}
}

func (r *rig) owes(n *sim.Node, b *batch) bool {
	return slices.Contains(r.ask(n, &wire.AskDebts{From: 1}).(*wire.Debts).Batches, wire.LostBatch{Slot: b.slot, Root: b.root})
}

// stripeOf returns the name of a node's stripe with a batch.
func (r *rig) stripeOf(n *sim.Node, b *batch) string {
	return stripesOf(n)[slices.IndexFunc(r.packs, func(o wire.OrderedPack) bool { return o.Pack.Slots().Has(b.slot) })]
}

func TestArchivesThatRefuseCallsAtRandomAreOnlySlow(t *testing.T) {
	r := newRig(t, 7)
	r.release(4, 400_000)
	r.Run(10 * time.Second)
	r.forbidLacks()
	for _, n := range r.nodes {
		archiveOf(n).Throttle(0.5, r.Rand)
	}
	checked, packed := sum("packs_checked_chunks_total", r.nodes...), r.packed()
	for range 30 {
		for _, b := range r.batches[:4] {
			r.askFor(b, r.nodes...)
		}
		r.Run(time.Second)
		require.False(t, slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return r.owes(n, r.batches[0]) }))
	}
	require.Greater(t, sum("packs_checked_chunks_total", r.nodes...), checked, "refused reads were tried again")
	require.Zero(t, sum("packs_damaged_total", r.nodes...))
	r.await("packs go on", func() bool { return r.packed() > packed })
	r.awaitReady()
	found, err := audit.FindLoss(t.Context(), &witnesses{rig: r}, r.Network, r.head, nil)
	require.NoError(t, err)
	require.Zero(t, found.Count)
	r.readBack()
	require.Zero(t, sum("storage_repaired_batches_total", r.nodes...))
}

func TestRefusedReadsLeaveANodeReadyAndItsStripesAlone(t *testing.T) {
	r := newRig(t, 4)
	r.release(2, 100_000)
	r.Filter = dropping[*wire.PackOffers] // so that no stripe is new
	r.Run(10 * time.Second)
	n := r.nodes[0]
	stored := sum("packs_stored_bytes_total", n)
	archiveOf(n).Throttle(0.5, r.Rand)
	for range 6 {
		r.askFor(r.batches[0], n)
		r.runReady(5*time.Second, n)
	}
	require.Positive(t, sum("packs_archive_failures_total", n))
	require.Equal(t, stored, sum("packs_stored_bytes_total", n))
}

// resectored has a bad sector until its file is written again.
type resectored struct{ *sim.Archive }

func (a resectored) Put(name string, data *io.SectionReader) error {
	delete(a.BadByte, name)
	return a.Archive.Put(name, data)
}

func TestAStripeThatIsAlwaysRefusedIsRebuiltAndNotCalledLost(t *testing.T) {
	r := newRig(t, 4)
	r.release(2, 100_000)
	r.Run(10 * time.Second)
	n, a := r.nodes[0], archiveOf(r.nodes[0])
	name := r.stripeOf(n, r.batches[0])
	n.Archiving.Archive = resectored{a}
	r.restart(n)
	r.awaitReady()
	r.forbidLacks()
	r.nodes[1].Crash() // so that for a while too few are left to rebuild it
	r.nodes[2].Crash()
	a.BadByte = map[string]int{name: 200}
	r.askFor(r.batches[0], n)
	r.await("it no longer counts on that stripe", func() bool { return !n.Core.Ready() })
	r.Run(15 * time.Second)
	r.restart(r.nodes[1:3]...)
	r.await("the stripe is written again", func() bool { return len(a.BadByte) == 0 })
	r.awaitReady()
}

func TestAPackThatWasBrokenCountsAgainOnceAllHoldIt(t *testing.T) {
	r := newRig(t, 5)
	r.release(2, 100_000)
	r.Run(10 * time.Second) // until no draft is left to answer from
	first, hidden := r.batches[0], map[*sim.Node][]byte{}
	name := r.stripeOf(r.nodes[0], first)
	for _, n := range r.nodes[:3] {
		hidden[n] = archiveOf(n).Files[name]
		delete(archiveOf(n).Files, name)
	}
	r.await("every node owes the first batch", func() bool {
		r.askFor(first, r.nodes...)
		r.Run(time.Second)
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return !r.owes(n, first) })
	})
	last := r.nodes[4]
	last.Crash()
	for n, file := range hidden {
		archiveOf(n).Files[name] = file
	}
	r.await("the shards are back", func() bool { return hasShards(r.nodes[0], first) })
	r.save(2, 300<<10) // which seal their segment
	r.Run(30 * time.Second)
	require.True(t, hasShards(r.nodes[0], first) || isArchived(r.nodes[0], first), "the pack lacks its margin")

	r.restart(last)
	r.awaitReady()
	r.Run(5 * time.Second)
	r.forbidLacks()
	r.release(1, 1000)
	r.awaitReady()
	for _, n := range r.nodes[:2] {
		found, err := r.prune(n, r.head, true)
		require.NoError(t, err, found)
		require.False(t, isArchived(n, first))
		r.awaitReady()
	}
	r.readBack()
}

// choked refuses long reads of stripes, so that only samples get through.
type choked struct{ *sim.Archive }

func (a choked) Get(name string, offset int64, length int) ([]byte, error) {
	if strings.HasSuffix(name, ".stripe") && length > 16*pack.ChunkBytes {
		return nil, errors.New("the read has taken too long")
	}
	return a.Archive.Get(name, offset, length)
}

func TestShardsOutliveARottenRowThatARestartHasForgotten(t *testing.T) {
	r := newRig(t, 5, func(n *sim.Node) { n.Archiving.KeepBytes, n.Archiving.Packing.RangeSlots = 1<<30, 256 })
	r.save(8, 800_000) // so that few samples meet that row
	r.awaitPacked()
	r.Run(10 * time.Second)
	for _, n := range r.nodes[:3] {
		archiveOf(n).Files[r.stripeOf(n, r.batches[0])][128+pack.ChunkBytes]++
	}
	r.audit(r.batches[0])
	r.Run(10 * time.Second)
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if offers, is := m.(*wire.PackOffers); is {
			slot := r.batches[0].slot
			require.True(t, offers.Lacks.Has(slot), "%s relies on the pack", from)
			require.False(t, offers.Holds.Has(slot) && slices.Index(r.nodes, from) < 3, "%s says that it holds its rotten stripe", from)
		}
		return m
	}
	for _, n := range r.nodes {
		n.Archiving.KeepBytes, n.Archiving.Archive = 0, choked{archiveOf(n)}
	}
	r.restart(r.nodes...)
	r.Run(20 * time.Second)
	r.readBack()
}

// slowed is a storage node's Env in which each Work takes a while.
type slowed struct {
	node.Env
	open *int
}

func (e slowed) Work(work, done func()) {
	*e.open++
	e.After(100*time.Millisecond, func() {
		e.Env.Work(work, func() {
			*e.open--
			done()
		})
	})
}

// limited refuses calls while too many Works are open, as the process's archive does.
type limited struct {
	*sim.Archive
	open *int
}

func (a limited) Get(name string, offset int64, length int) ([]byte, error) {
	if *a.open > 256 {
		return nil, errors.New("too many calls")
	}
	return a.Archive.Get(name, offset, length)
}

func TestAFloodOfQuestionsForChunksDelaysOnlyItsSender(t *testing.T) {
	open := 0
	r := newRig(t, 4)
	r.release(1, 100_000)
	r.Run(10 * time.Second)
	n, liar, reader := r.nodes[0], r.nodes[3], r.nodes[1]
	n.Archiving.Archive = limited{archiveOf(n), &open}
	r.wrap = func(cfg *node.Config) { cfg.Env = slowed{cfg.Env, &open} }
	r.restart(n)
	r.awaitReady()
	var asked, longest time.Duration
	answers := 0
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if found, is := m.(*wire.FoundChunk); is && from == n && to == reader && found.Request == 1 {
			require.NotEmpty(t, found.Data)
			answers, longest = answers+1, max(longest, r.Elapsed()-asked)
		}
		return m
	}
	invented := r.packs[0].Pack
	for range 20 {
		for range 600 {
			invented.Root[0]++
			invented.Root[1] += byte(r.Rand.Uint32())
			liar.Send(&wire.AskChunk{Pack: invented}, n.ID)
		}
		r.Run(20 * time.Millisecond)
		asked = r.Elapsed()
		reader.Send(&wire.AskChunk{Request: 1, Pack: r.packs[0].Pack}, n.ID)
		r.runReady(300*time.Millisecond, n)
	}
	require.Equal(t, 20, answers)
	require.Less(t, longest, 300*time.Millisecond)
	require.Zero(t, sum("packs_archive_failures_total", n))
}

// tiered lists every file as locked, as a bucket does under Intelligent-Tiering, where a read makes a file dearer.
type tiered struct{ *sim.Archive }

func (a tiered) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	for i := range files {
		files[i].Locked = true
	}
	return files, err
}

func (a tiered) Peek(name string) int64 { return int64(len(a.Files[name])) }

func TestUnderIntelligentTieringOnlySamplesRead(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	r.Filter = dropping[*wire.PackOffers]
	n, a := r.nodes[0], archiveOf(r.nodes[0])
	n.Archiving.Archive = tiered{a}
	r.restart(n)
	r.awaitReady()
	before := a.Gets
	r.runReady(3*time.Minute, n)
	require.Equal(t, 2, a.Gets-before, "one sample reads a tree and a chunk")
}

// unsynced is a folder in which each Put is cut short, after the rename and before the sync.
type unsynced struct {
	*sim.Archive
	fragile map[string]bool
}

func (a unsynced) Put(name string, data *io.SectionReader) error {
	if err := a.Archive.Put(name, data); err != nil || !strings.HasSuffix(name, ".stripe") {
		return err
	}
	a.fragile[name] = true
	return errors.New("it was cut short")
}

func (a unsynced) Sync(name string) error {
	delete(a.fragile, name)
	return nil
}

func TestNoReceiptIsGivenForAStripeThatAPowerCutWouldTake(t *testing.T) {
	a := unsynced{sim.NewArchive(), map[string]bool{}}
	r := newRig(t, 4, func(n *sim.Node) {
		if n.Archiving.Packing.Patience = time.Minute; n.ID.Index == 0 {
			n.Archiving.Archive = a
		}
	})
	r.save(1, 1000)
	r.awaitPacked()
	for i, name := range stripesOf(&sim.Node{Archiving: node.Archiving{Archive: a.Archive}})[:len(r.packs)] {
		require.Len(t, r.packs[i].Receipts, 4)
		require.False(t, a.fragile[name])
	}
}
