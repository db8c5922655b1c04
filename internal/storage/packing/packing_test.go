package packing_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/recovery"
)

func TestHistoryIsKeptOnceAndBearsFiveLostNodes(t *testing.T) {
	r := newRig(t, 12)
	r.release(8, 500_000)
	require.True(t, slices.ContainsFunc(r.packs, func(o wire.OrderedPack) bool { return pack.Rows(&o.Pack) > 3 }))
	kept, saved := 0, 0
	for _, b := range r.batches {
		saved += int(b.Header.Length())
	}
	for _, n := range r.nodes {
		require.Len(t, stripesOf(n), len(archiveOf(n).Files), "no shard is archived")
		for _, file := range archiveOf(n).Files {
			kept += len(file)
		}
	}
	require.Less(t, float64(kept)/float64(saved), 1.8, "12 for 7, and the blocks")

	for _, n := range r.nodes[:5] { // which have data stripes
		n.Wipe()
	}
	r.readBack()
}

func TestEmptiedArchivesGetTheSameFilesBack(t *testing.T) {
	r := newRig(t, 12)
	r.release(3, 400_000)
	var before []map[string][]byte
	for i, n := range r.nodes[2:7] {
		before = append(before, maps.Clone(archiveOf(n).Files))
		if clear(archiveOf(n).Files); i%2 == 0 {
			n.Wipe()
		}
		r.restart(n)
	}
	r.awaitReady()
	for i, n := range r.nodes[2:7] {
		for name, file := range before[i] {
			require.Equal(t, file, archiveOf(n).Files[name])
		}
	}
}

func TestANewDiskAdoptsItsArchive(t *testing.T) {
	r := newRig(t, 5)
	r.release(3, 200_000)
	n := r.nodes[1]
	n.Wipe()
	r.restart(n)
	r.awaitReady()
	require.Zero(t, sum("packs_repaired_total", n))
	require.GreaterOrEqual(t, sum("packs_checked_chunks_total", n), float64(len(r.packs)-1))
}

func TestANodeSoonFindsItsArchiveEmptiedOrSilent(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	n := r.nodes[0]
	r.Filter = dropping[*wire.PackOffers] // so that no new pack shows it
	r.Run(2 * patience)
	archiveOf(n).Down = true
	require.True(t, r.RunUntil(26*time.Second, func() bool { return !n.Core.Ready() }))
	archiveOf(n).Down = false
	r.awaitReady()
	first := stripesOf(n)[0]
	clear(archiveOf(n).Files)
	require.True(t, r.RunUntil(6*time.Second, func() bool { return !n.Core.Ready() }))
	r.awaitReady()
	require.Contains(t, archiveOf(n).Files, first)
}

func TestTheRoundOfListsFindsOneMissingStripe(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots, n.Archiving.ScrubBytes = 1, 8<<30 }) // a list in 3 s
	r.await("there are many packs", func() bool { return len(r.packs) > 100 })
	n := r.nodes[0]
	lost := stripesOf(n)[40]
	delete(archiveOf(n).Files, lost)
	require.True(t, r.RunUntil(5*time.Second, func() bool { return archiveOf(n).Files[lost] != nil }))
}

func TestSamplesFindRot(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	n := r.nodes[0]
	first := stripesOf(n)[0]
	for _, other := range r.Nodes() { // the log stands, so no later pack makes the loss less likely to show
		if other.ID.Role == wire.RoleSequencer {
			other.Pause()
		}
	}
	r.Run(time.Second)
	sound := bytes.Clone(archiveOf(n).Files[first])
	for _, file := range archiveOf(n).Files {
		for at := 130; at < len(file)-1000; at += pack.ChunkBytes { // in each chunk, and not in the tree
			file[at]++
		}
	}
	require.True(t, r.RunUntil(3*time.Minute, func() bool { return bytes.Equal(archiveOf(n).Files[first], sound) }))
}

func TestARottenChunkIsMendedOnceItIsRead(t *testing.T) {
	r := newRig(t, 5)
	r.release(4, 400_000)
	r.Run(5 * time.Second) // until no draft is left to answer from
	files := archiveOf(r.nodes[0]).Files
	name := stripesOf(r.nodes[0])[(r.batches[0].slot-1)/rangeSlots]
	sound := bytes.Clone(files[name])
	files[name][1000]++ // in the first frame, which that batch has filled
	r.readBack()
	r.await("the file is mended", func() bool { return bytes.Equal(files[name], sound) })
}

func TestOneNodeReadsAPackedSectionForAReader(t *testing.T) {
	r := newRig(t, 12)
	r.release(4, 1000)
	r.batches = r.batches[:4]
	r.readBack()
	before := sum("packs_read_sections_total", r.nodes...)
	r.readBack()
	require.EqualValues(t, 2*len(r.batches), sum("packs_read_sections_total", r.nodes...)-before)
}

func TestAnAuditedNodeReadsItsOwnParity(t *testing.T) {
	r := newRig(t, 5)
	r.release(1, 1000)
	r.Run(5 * time.Second) // until no draft is left to answer from
	n, b := r.nodes[4], r.batches[0]
	name := stripesOf(n)[(b.slot-1)/rangeSlots]
	sound := bytes.Clone(archiveOf(n).Files[name])
	archiveOf(n).Files[name][130]++
	r.gateway.Send(&wire.AskShards{Sections: []wire.SectionName{{Slot: b.slot, Batch: b.root, Chain: 1}}, Audit: true}, n.ID)
	require.True(t, r.RunUntil(2*time.Second, func() bool { return bytes.Equal(archiveOf(n).Files[name], sound) }))
}

func TestPacksDoWithoutOneMemberButNotTwo(t *testing.T) {
	r := newRig(t, 12)
	r.nodes[0].Crash()
	r.Run(2 * patience)
	r.release(2, 100_000)
	require.Equal(t, wire.Coding{Needed: 6, Shards: 12}, r.packs[len(r.packs)-1].Pack.Coding)

	r.nodes[1].Crash()
	r.save(3, 100_000)
	stood := r.batches[len(r.batches)-3]
	r.Run(20 * time.Second)
	require.Less(t, r.packed(), stood.slot)
	require.True(t, hasShards(r.nodes[2], stood))

	r.restart(r.nodes[:2]...)
	r.awaitPacked()
	r.await("all sign again", func() bool { return r.packs[len(r.packs)-1].Pack.Coding.Needed == 7 })
	r.await("the absent members have every stripe", func() bool {
		return sum("packs_unheld_slots", r.nodes...) == 0 && len(stripesOf(r.nodes[0])) >= len(r.packs)
	})
}

func TestOnlyABuilderWritesAWholeDraftAndItsCrashCostsOnlyItsTurn(t *testing.T) {
	const long = 30 * time.Second
	r := newRig(t, 12, func(n *sim.Node) { n.Archiving.Packing.Patience = long })
	var crashed *wire.PackOffer
	var at time.Duration
	drafters := map[wire.Pack]*sim.Node{}
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if offers, is := m.(*wire.PackOffers); is {
			for _, o := range offers.Offers {
				if o.Drafted {
					drafters[o.Pack] = cmp.Or(drafters[o.Pack], from)
					require.Same(t, drafters[o.Pack], from)
				}
				if crashed == nil && len(o.Vouchers) > r.Network.Storage().Liars && len(r.batches) > 0 && o.Pack.Slots().Has(r.batches[0].slot) {
					crashed, at = &o, r.Elapsed()
					r.After(0, func() { r.restart(drafters[o.Pack]) })
				}
			}
		}
		return m
	}
	r.save(1, 100_000)
	r.awaitPacked()
	require.NotNil(t, crashed)
	require.Less(t, r.Elapsed()-at, long/2)
	r.Run(2 * long)
	for _, o := range r.packs {
		require.EqualValues(t, 7, o.Pack.Coding.Needed, "no member has withheld a receipt")
	}
}

func TestAMemberThatItsBuilderDoesNotServeGetsItsStripeFromTheOthers(t *testing.T) {
	r := newRig(t, 12, func(n *sim.Node) { n.Archiving.Packing.Patience = 30 * time.Second })
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if ask, is := m.(*wire.AskChunk); is && from == r.nodes[11] && ask.Stripe == 11 {
			ask.Row += 1000 // which is refused
		}
		return m
	}
	r.save(1, 100_000)
	r.awaitPacked()
	for _, o := range r.packs {
		require.Len(t, o.Receipts, 12)
	}
}

func TestADraftThatItsDiskHasChangedIsNotServed(t *testing.T) {
	packsOf := func(bytes uint64) func(*sim.Node) {
		return func(n *sim.Node) { n.Archiving.Packing.PackBytes = bytes }
	}
	t.Run("of a whole range, none of which is in memory", func(t *testing.T) {
		newRigUnder(t, wire.RollingRules, 4, packsOf(1)).spoilDrafts(100_000)
	})
	t.Run("of a lot whose last slot outgrows the memory", func(t *testing.T) {
		newRig(t, 4, packsOf(packBytes)).spoilDrafts(3 * packBytes)
	})
}

func (r *rig) spoilDrafts(batchBytes int) {
	spoiled := map[string]bool{}
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.PackOffers:
			for _, name := range from.Disk.Files() {
				if len(m.Offers) > 0 && len(spoiled) < 2 && strings.Contains(name, node.DraftsDir) && !spoiled[fmt.Sprint(from.ID, name)] {
					spoiled[fmt.Sprint(from.ID, name)] = true
					file, err := from.Disk.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
					require.NoError(r.t, err)
					_, err = file.WriteAt([]byte("rot"), 10)
					require.NoError(r.t, errors.Join(err, file.Close()))
				}
			}
		case *wire.FoundChunk:
			require.False(r.t, len(m.Data) > 13 && string(m.Data[10:13]) == "rot")
		}
		return m
	}
	r.release(2, batchBytes)
	require.Len(r.t, spoiled, 2)
	r.readBack()
}

func TestNoReceiptIsGivenForAStripeThatCannotBeReadBack(t *testing.T) {
	r := newRig(t, 5, func(n *sim.Node) { archiveOf(n).Forgetful = n.ID.Index == 3 })
	r.save(1, 1000)
	r.awaitPacked()
	for _, o := range r.packs {
		require.Len(t, o.Receipts, 4)
		require.False(t, slices.ContainsFunc(o.Receipts, func(r wire.PackReceipt) bool { return r.Index == 3 }))
	}
}

func TestAHoardedCertificateExpiresBeforeAnEmptiedSignerIsReady(t *testing.T) {
	t.Run("of a range", func(t *testing.T) { newRig(t, 4).hoard(0) })
	t.Run("of a lot that ends long before its range", func(t *testing.T) { newRig(t, 4, short).hoard(3) })
}

func (r *rig) hoard(batches int) {
	var hoarded *wire.PackCertificate
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if cert, is := m.(*wire.PackCertificate); is {
			hoarded = cert
			return nil
		}
		return m
	}
	r.save(batches, 100_000)
	r.await("a certificate is made", func() bool { return hoarded != nil })
	n, old := r.nodes[0], hoarded
	n.Wipe()
	clear(archiveOf(n).Files)
	archiveOf(n).Forgetful = true
	r.restart(n)
	r.await("it is ready", n.Core.Ready)
	for _, id := range r.Network.Sequencers().Nodes {
		r.Node(id).Deliver(r.nodes[1].ID, old)
	}
	before := r.packed()
	r.Run(3 * time.Second)
	require.Equal(r.t, before, r.packed())
}

func TestStripesStayOnTheDisksOfNodesThatCrowdAnArchive(t *testing.T) {
	parts := map[wire.NodeID]*sim.Archive{}
	r := newRig(t, 4, func(n *sim.Node) {
		parts[n.ID] = archiveOf(n)
		n.Archiving.PartOf = func(seat wire.NodeID) node.Archive { return parts[seat] }
	})
	r.release(1, 1000)
	require.Len(t, slices.DeleteFunc(slices.Clone(r.nodes), func(n *sim.Node) bool { return len(stripesOf(n)) == 0 }), 1)
	r.nodes[0].Wipe()
	r.readBack()
}

func TestTheGuardOnReplacementsCountsStripes(t *testing.T) {
	r := newRig(t, 12)
	r.release(1, 1000)
	spares := func(check func(*fitness.Poll) (bool, error)) (passed bool) {
		poll := fitness.NewPoll(r.cfg, r.nodes[0].ID, wire.AskFitness{Request: uint64(r.Elapsed()), Slot: r.head})
		r.hear = func(from wire.NodeID, m wire.Message) {
			if answer, is := m.(*wire.Fitness); is {
				poll.Hear(from, answer)
			}
		}
		var err error
		for ; !passed && err == nil; r.Run(250 * time.Millisecond) {
			r.gateway.Do(func() { passed, err = check(poll) })
		}
		return passed
	}
	for others := 11; others >= 6; others-- {
		require.Equal(t, others >= 10, spares((*fitness.Poll).CheckReplacement), "with %d others", others)
		require.Equal(t, others >= 7, spares(func(p *fitness.Poll) (bool, error) { return p.Check(fitness.Rebuild) }), "with %d others", others)
		r.nodes[0].Isolated = true
		require.Equal(t, others >= 9, spares((*fitness.Poll).CheckReplacement), "a node that is gone, with %d others", others)
		r.nodes[0].Isolated = false
		r.Run(2 * time.Second)
		r.nodes[others].Crash()
	}
}

// survey is that of a recovery, from the nodes that are up.
func (r *rig) survey() *recovery.Survey {
	var survivors []recovery.Survivor
	for _, n := range r.Nodes() {
		if role := n.ID.Role; n.Up() && (role == wire.RoleStorage || role == wire.RoleSequencer) {
			state := r.ask(n, new(wire.AskLogState)).(*wire.LogState)
			survivors = append(survivors, recovery.Survivor{Node: recovery.Node{ID: n.ID, Member: r.Network.Member(n.ID)}, LogState: state})
		}
	}
	return recovery.NewSurvey(r.Network, survivors)
}

func TestASurveyNeedsSevenHoldersOfEachPack(t *testing.T) {
	r := newRig(t, 12)
	r.release(1, 1000)
	for _, n := range r.nodes[:5] {
		n.Crash()
	}
	require.Empty(t, r.survey().Gaps())
	r.nodes[5].Crash()
	require.Equal(t, []recovery.Gap{{}}, r.survey().Gaps())
}

func TestTheBatchesOfABrokenPackAreOwedAgain(t *testing.T) {
	r := newRig(t, 12)
	r.release(1, 100_000)
	first := r.batches[0]
	for _, n := range r.nodes[:6] {
		clear(archiveOf(n).Files)
		r.restart(n)
	}
	r.await("every node owes the first batch", func() bool {
		r.Run(time.Second)
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool {
			return !slices.Contains(r.ask(n, &wire.AskDebts{From: 1}).(*wire.Debts).Batches, wire.LostBatch{Slot: first.slot, Root: first.root})
		})
	})
	require.Equal(t, []recovery.Gap{{After: first.slot - 1, Lacking: true}}, r.survey().Gaps())
}

func TestShardsThatAreStillThereOutliveTheirBrokenPack(t *testing.T) {
	r := newRig(t, 5, func(n *sim.Node) { n.Archiving.KeepBytes = 1 << 30 })
	r.save(4, 100_000)
	r.awaitPacked()
	r.Run(3 * time.Second)
	for _, n := range r.nodes[:3] {
		n.Wipe()
		clear(archiveOf(n).Files)
		r.restart(n)
	}
	r.Run(time.Second)
	r.awaitReady()
	for _, n := range r.nodes {
		n.Archiving.KeepBytes = 0
		r.restart(n)
	}
	r.Run(20 * time.Second)
	r.awaitReady()
	r.nodes[3].Wipe()
	r.nodes[4].Wipe()
	r.readBack()
}

func TestArchivedShardsArePackedOncePacksCatchUp(t *testing.T) {
	r := newRig(t, 5, func(n *sim.Node) { n.Archiving.Packing.RangeSlots, n.Tight = 8, true })
	r.Filter = dropping[*wire.PackOffers]
	r.await("packs are behind", func() bool { return r.head > r.packed()+9*8 })
	r.save(20, 200_000)
	r.await("shards are archived", func() bool { return len(archiveOf(r.nodes[4]).Files) > 10 })
	require.Less(t, r.packed(), r.batches[0].slot)
	var old []map[string][]byte
	for _, n := range r.nodes {
		old = append(old, maps.Clone(archiveOf(n).Files))
	}
	r.Filter = nil
	r.awaitPacked()
	r.Run(10 * time.Second)
	for i, n := range r.nodes {
		for name, file := range old[i] {
			require.Equal(t, file, archiveOf(n).Files[name], "no file of the old archive is touched")
			if !strings.HasSuffix(name, ".stripe") {
				delete(archiveOf(n).Files, name)
			}
		}
		r.restart(n)
	}
	r.readBack()
	r.awaitReady()
}

func TestATightDiskArchivesShardsOnlyOncePacksAreBehind(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) {
		n.Archiving.Packing.RangeSlots, n.Tight = 16, true
	})
	n := r.nodes[0]
	r.Run(10 * time.Second) // for the packs of the quick slots that follow a start
	r.release(4, 100_000)
	require.Len(t, stripesOf(n), len(archiveOf(n).Files))
	r.Filter = dropping[*wire.PackCertificate]
	r.save(4, 100_000)
	r.await("shards are archived", func() bool { return len(stripesOf(n)) < len(archiveOf(n).Files) })
}

func TestEachZoneBuildsItsOwnCopy(t *testing.T) {
	r := newRig(t, 12, func(n *sim.Node) {
		n.Zone, n.Archiving.Packing.Patience = fmt.Sprint(n.ID.Index%3), time.Minute
	})
	crossed, saved := 0, 0
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.Shards, *wire.FoundChunk:
			if from.Zone != to.Zone {
				crossed += len(codec.Encode(m))
			}
		}
		return m
	}
	r.save(8, 500_000)
	r.awaitPacked()
	for _, b := range r.batches {
		saved += int(b.Header.Length())
	}
	require.Less(t, float64(crossed)/float64(saved), 0.25, "only the chunks with the blocks cross, and not 8 stripes of which 7 make the pack")
	require.GreaterOrEqual(t, sum("packs_copied_total", r.nodes...), float64(2*len(r.packs)))
}

func TestAZoneWhoseCopyFailsTakesItsStripesFromTheBuilder(t *testing.T) {
	r := newRig(t, 12, func(n *sim.Node) { n.Zone = fmt.Sprint(n.ID.Index % 3) })
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.Shards); is && to.ID.Role == wire.RoleStorage && to.Zone == "2" {
			return nil
		}
		return m
	}
	r.release(4, 100_000)
	r.readBack()
}

func TestAGroupOfOnePacks(t *testing.T) {
	r := newRig(t, 1)
	r.release(2, 100_000)
	r.readBack()
}

// keepAll has packed batches, whose shards are all still there.
func keepAll(t *testing.T) *rig {
	r := newRig(t, 5, func(n *sim.Node) { n.Archiving.KeepBytes = 1 << 30 })
	r.save(6, 100_000)
	r.awaitPacked()
	r.Run(10 * time.Second)
	return r
}

func TestNodesThatAreAloneWithAPackKeepItsShards(t *testing.T) {
	for name, index := range map[string]func(*sim.Node){
		"with their indexes": func(*sim.Node) {},
		"with new ones": func(n *sim.Node) {
			files := n.Disk.FS
			n.Wipe()
			n.Disk.FS = files
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := keepAll(t)
			for _, n := range r.nodes[:3] {
				n.Wipe()
			}
			for _, n := range r.nodes[3:] {
				n.Kill()
				index(n)
				n.Archiving.KeepBytes = 0
				require.NoError(t, n.Start())
			}
			r.Run(2 * time.Minute)
			r.readBack()
		})
	}
}

func TestTheShardsOfManySegmentsGoAtOnce(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.KeepBytes, n.Archiving.SegmentBytes = 1<<30, 4<<10 })
	r.save(60, 10_000)
	r.awaitPacked()
	r.Run(2 * time.Minute) // until old receipts have expired
	n := r.nodes[0]
	n.Archiving.KeepBytes = 0
	r.restart(n)
	require.True(t, r.RunUntil(12*time.Second, func() bool { return sum("storage_freed_segments_total", n) >= 55 }))
}

func TestStripesLeaveTheDiskForANewArchive(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Archive = nil })
	r.release(2, 100_000)
	for _, n := range r.nodes {
		n.Archiving.Archive = sim.NewArchive()
		archiveOf(n).Forgetful = true
		r.restart(n)
	}
	r.Run(10 * time.Second)
	r.readBack()
	for _, n := range r.nodes {
		archiveOf(n).Forgetful = false
		r.restart(n)
	}
	r.await("no stripe is on a disk", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *sim.Node) bool {
			return slices.ContainsFunc(n.Disk.Files(), func(name string) bool { return strings.HasSuffix(name, ".stripe") })
		})
	})
	r.Run(5 * time.Second)
	r.readBack()

	r.nodes[0].Kill()
	r.nodes[0].Archiving.Archive = nil
	require.ErrorContains(t, r.nodes[0].Start(), "[archive]")
}

func TestPacksPassOverLostSlots(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	r.Filter = dropping[*wire.PackOffers]
	r.Run(2 * patience)
	r.save(3, 100_000)
	beside := r.batches[len(r.batches)-3]
	r.Run(5 * time.Second)
	lost := spans.Of(r.packs[0].Pack.Last, beside.slot-1) // with each slot that has ordered a pack
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if history, is := m.(*wire.History); is && to.ID.Role == wire.RoleStorage &&
			slices.ContainsFunc(history.Slots, func(b wire.FinalBlock) bool { return lost.Has(b.Block.Header.Slot) }) {
			return nil
		}
		return m
	}
	for _, n := range r.nodes {
		n.LostSlots = spans.Set[wire.Slot]{lost}
		r.restart(n)
	}
	r.awaitReady()
	r.save(3, 100_000)
	r.awaitPacked()
	r.Run(20 * time.Second)
	require.True(t, slices.ContainsFunc(r.packs, func(o wire.OrderedPack) bool { return o.Pack.Empty() && o.Pack.Slots().Has(beside.slot) }))
	for _, n := range r.nodes {
		require.True(t, isArchived(n, beside), "or a restore from the archives would end before the later packs")
	}

	r.nodes[0].Wipe()
	clear(archiveOf(r.nodes[0]).Files)
	r.restart(r.nodes[0])
	r.awaitReady()
	r.await("a new disk archives what it has rebuilt", func() bool { return isArchived(r.nodes[0], beside) })
	r.readBack()
}

func TestNewIndexesFindTheBlocksOfLostSlotsInThePacks(t *testing.T) {
	r := newRig(t, 4)
	r.release(2, 1000)
	r.await("there are many packs", func() bool { return len(r.packs) > 8 })
	lost := spans.Of(r.packs[0].Pack.Last, r.packs[len(r.packs)-1].Prev)
	r.await("the lost slots are packed", func() bool { return r.packed() >= lost.Until })
	dropped := 0
	r.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if history, is := m.(*wire.History); is && to.ID.Role == wire.RoleStorage && lost.Has(history.Slots[0].Block.Header.Slot) {
			return nil
		} else if _, is := m.(*wire.FoundChunk); is && dropped < 8 {
			dropped++
			return nil
		}
		return m
	}
	for _, n := range r.nodes {
		n.Wipe()
		n.LostSlots = spans.Set[wire.Slot]{lost}
	}
	r.restart(r.nodes...)
	r.awaitReady()
	r.save(1, 1000)
	r.awaitPacked()
	r.readBack()
}

func TestAnEmptyPackNeedsVouchersWhoseOperatorsHaveGivenUpItsSlots(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	r.Filter = dropping[*wire.PackOffers]
	for r.head < r.packed()+6*rangeSlots { // so that each has a turn
		r.save(1, 1000)
	}
	r.nodes[0].LostSlots = spans.Set[wire.Slot]{spans.Of(r.packed(), r.head)}
	goal := r.head
	r.restart(r.nodes[0])
	r.Filter = nil
	r.await("those slots are packed", func() bool { return r.packed() >= goal })
	require.False(t, slices.ContainsFunc(r.packs, func(o wire.OrderedPack) bool { return o.Pack.Empty() }))
}

func TestOneSequencerCannotHideAPackFromANewDisk(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	n := r.nodes[0]
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if packed, is := m.(*wire.Packed); is && to == n && from.ID.Index == 0 {
			packed.At, packed.Slot = 0, r.head+1000
		} else if is && to == n {
			packed.At, packed.Slot = 0, 1 // as if they were far behind
		}
		return m
	}
	n.Wipe()
	clear(archiveOf(n).Files)
	r.restart(n)
	require.False(t, r.RunUntil(time.Minute, n.Core.Ready))
	r.Filter = nil
	r.awaitReady()
}

func TestALiarCannotAddToANewDisksCatalog(t *testing.T) {
	r := newRig(t, 4)
	r.release(2, 1000)
	r.await("there are many packs", func() bool { return len(r.packs) > 5 })
	lies := 0
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if catalog, is := m.(*wire.Catalog); is && from != r.nodes[1] {
			return nil
		} else if is {
			catalog.Entries[0].Pack.Root[0]++
			lies++
		}
		return m
	}
	r.nodes[0].Wipe()
	r.restart(r.nodes[0])
	r.awaitReady()
	require.Positive(t, lies)
	require.Zero(t, sum("packs_failures_total", r.nodes[0]))
}

func TestTheMetricsNameAMemberThatGivesNoReceipt(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { archiveOf(n).Down = n.ID.Index >= 2 })
	r.Run(30 * time.Second)
	require.EqualValues(t, 2, sum("packs_awaited", r.nodes[0]))
	require.Greater(t, sum("packs_waiting_seconds", r.nodes[0]), 20.0)
}

// prune stops a node for the operator's command.
func (r *rig) prune(n *sim.Node, readable wire.Slot, remove bool) (storage.Pruned, error) {
	n.Kill()
	require.NoError(r.t, n.Disk.FS.MkdirAll(sim.Dir+"/index", 0o700)) // which a simulated index has no need of
	defer func() { require.NoError(r.t, n.Start()) }()
	return storage.Prune(n.Stopped(), readable, remove)
}

func TestPruningDeletesOnlyWhatPacksCover(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots, n.Tight = 8, true })
	archiveShards := func(count int) {
		r.Filter = dropping[*wire.PackOffers]
		r.await("packs are behind", func() bool { return r.head > r.packed()+9*8 })
		r.save(count, 100_000)
		r.Run(15 * time.Second)
	}
	archiveShards(40)
	require.Positive(t, sum("storage_adopted_pages_total", r.nodes[0]))
	r.Filter = nil
	r.awaitPacked()
	r.Run(3 * time.Second)
	archiveShards(40)
	unpacked, unfolded := r.batches[len(r.batches)-35], r.batches[len(r.batches)-4]
	for i, n := range r.nodes {
		files := len(archiveOf(n).Files)
		found, err := r.prune(n, r.batches[0].slot-1, true)
		require.NoError(t, err)
		require.Zero(t, found.Covered, "the others do not hold those packs")
		found, err = r.prune(n, r.head, false)
		require.NoError(t, err)
		require.Len(t, archiveOf(n).Files, files)
		if archiveOf(n).Down = true; i == 0 {
			_, err = r.prune(n, r.head, true)
			require.Error(t, err)
		}
		archiveOf(n).Down = false
		_, err = r.prune(n, r.head, true)
		require.NoError(t, err)
		require.Len(t, archiveOf(n).Files, files-found.Covered.Count)
		require.False(t, isArchived(n, r.batches[0]))
		require.True(t, isArchived(n, unpacked) && isArchived(n, unfolded))
		r.awaitReady()
		r.Run(10 * time.Second)
	}
	r.Run(time.Minute)
	require.Zero(t, sum("archive_damaged_segments_total", r.nodes...)+sum("storage_repaired_batches_total", r.nodes...))
	r.readBack()
	r.nodes[0].Wipe()
	r.restart(r.nodes[0])
	_, err := r.prune(r.nodes[0], r.head, true)
	require.ErrorIs(t, err, storage.ErrUnsettled)
	r.awaitReady()
	r.nodes[1].Wipe()
	r.nodes[2].Wipe()
	r.readBack()
}

func TestANodeWhoseIndexIsDamagedLearnsOfItsOldPacksAgain(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 4 })
	r.release(2, 1000)
	r.await("the first packs have left memory", func() bool { return len(r.packs) > 40 })
	n := r.nodes[0]
	r.rotten = true
	r.await("it makes a new index", func() bool { return sum("storage_reindexes_total", n) > 0 })
	r.rotten = false
	r.Run(time.Second)
	r.awaitReady()
	r.Run(10 * time.Second)
	r.restart(n)
	r.awaitReady()
	require.Zero(t, sum("storage_reindexes_total", n)+sum("packs_repaired_total", n))
	r.nodes[2].Wipe()
	r.nodes[3].Wipe()
	r.readBack()
}

func TestARestoreRefusesAnArchiveWithoutTheStripesThatItsBackupCountsOn(t *testing.T) {
	r := newRig(t, 4)
	r.release(1, 1000)
	n := r.nodes[0]
	n.Kill()
	require.NoError(t, n.Disk.FS.MkdirAll(sim.Dir+"/index", 0o700))
	archiveOf(n).Files["uses-this-archive"] = []byte{1}
	_, err := storage.Extend(n.Stopped())
	require.NoError(t, err)
	delete(archiveOf(n).Files, stripesOf(n)[0])
	_, err = storage.Extend(n.Stopped())
	require.ErrorIs(t, err, disklog.ErrHollow)
}
