package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestStoresAreCheckedSignedAndServed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	good, large := r.send(r.seal(1000, 1)), r.send(r.seal(2*inlineCheckBytes))
	garbled, early, expired := r.seal(100), r.seal(100), r.seal(100)
	garbled.stores[0].Shards[0].Data[0]++
	early.stores[0].Header.LastSlot = windowLives*batchLife + 1
	expired.stores[0].Header.LastSlot = 0
	for _, b := range []*sent{garbled, early, expired} {
		r.send(b, 0)
	}
	foreign := r.seal(100)
	foreign.stores[0].Header.Lane.Gateway = 1
	r.send(foreign, 0)
	r.reader.Send(&r.send(r.seal(100), 1).stores[0], r.nodes[0].ID)
	r.Run(time.Second)

	committee := network.Storage()
	require.NoError(t, committee.Verify(wire.ReceiptDigest(network, good.root), good.receipts.Quorum(committee)))
	require.Len(t, large.receipts, 12)
	require.Equal(t, wire.StorageMalformed, garbled.refusals[0])
	require.Equal(t, wire.StorageOutOfWindow, early.refusals[0])
	require.Equal(t, wire.StorageOutOfWindow, expired.refusals[0])
	require.Equal(t, 2, r.metric(0, "receipts_total"))
	require.Zero(t, r.metric(0, "unsettled_batches"))
	require.Equal(t, wire.StorageNotFound, r.ask(0, garbled).Cause)
	r.readBack(0, 5, 6, 11)
}

func TestAResentStoreIsSignedAgainButStoredOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	b := r.send(r.seal(1000), 0, 0)
	r.Run(100 * time.Millisecond)
	b.receipts = nil
	r.send(b, 0)
	r.Run(100 * time.Millisecond)
	require.True(t, b.receipts.Has(0))
	require.Less(t, r.metric(0, "stored_bytes_total"), 500)
}

func TestWhatWasSignedSurvivesAPowerCutOfAllNodes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	for round := range 5 {
		r.load(time.Second)
		last := r.send(r.seal(5000))
		r.RunUntil(time.Second, func() bool { return len(last.receipts) >= 1+2*round })
		for _, n := range r.nodes {
			n.Crash()
		}
		r.Run(100 * time.Millisecond)
		for _, n := range r.nodes {
			require.NoError(t, n.Start())
		}
		r.awaitSigning(100*time.Millisecond, span(0, 12)...) // none is ready while the last batch is open
		for _, e := range last.receipts {
			require.Len(t, r.ask(int(e.Index), last).Shards, 1)
		}
	}
	r.awaitStarted(0, span(0, 12)...)
	r.readBack(span(8, 12)...)
}

func TestNoReceiptWithoutASync(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(200 * time.Millisecond)
	r.nodes[0].CrashAtSync()
	r.nodes[1].DiskFault = sim.Failing(errorfs.OpFileSyncData, syscall.EIO)
	b := r.send(r.seal(100))
	r.Run(time.Second)
	require.Len(t, b.receipts, 10)
	require.False(t, r.nodes[0].Up())
	require.ErrorContains(t, r.nodes[1].Err, "check the disk")
}

func TestAFullDiskRefusesAndResumes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(200 * time.Millisecond)
	r.nodes[0].DiskFault = sim.Failing(errorfs.OpFileWriteAt, syscall.ENOSPC)
	r.nodes[1].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1})
	r.load(3 * time.Second)
	last := r.sent[len(r.sent)-1]
	require.Equal(t, map[uint8]wire.StorageCause{0: wire.StorageDiskFull, 1: wire.StorageDiskFull}, last.refusals)
	require.Len(t, r.ask(0, r.sent[0]).Shards, 1)

	r.nodes[0].DiskFault = nil
	r.nodes[1].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	r.load(2 * time.Second)
	require.Len(t, r.sent[len(r.sent)-1].receipts, 12)
	r.readBack(0, 1, 2, 3)
}

func TestBatchesThatWereNeverOrderedAreRemoved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(500 * time.Millisecond)
	orphan := r.send(r.seal(1<<20), 0, 1)
	r.Run(100 * time.Millisecond)
	r.nodes[0].Crash() // which also seals the segment
	require.NoError(t, r.nodes[0].Start())
	r.load(500 * time.Millisecond)
	require.Len(t, r.ask(0, orphan).Shards, 1, "it can still be ordered")
	require.Greater(t, r.diskBytes(0), 1<<18)

	r.load(10 * time.Second)
	require.Equal(t, wire.StorageNotFound, r.ask(0, orphan).Cause)
	require.Equal(t, wire.StorageNotFound, r.ask(1, orphan).Cause)
	require.Equal(t, []string{r.segmentFiles(0)[0], sim.Dir + "/" + reachFile}, r.nodes[0].Disk.Files())
	r.nodes[0].Crash()
	require.NoError(t, r.nodes[0].Start())
	r.readBack(0, 1, 2, 3)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
}

func TestOverheadAtThePeakShape(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	const sectionBytes = 7001
	r.send(r.seal(sectionBytes, sectionBytes, sectionBytes, sectionBytes, sectionBytes, sectionBytes, sectionBytes))
	r.Run(time.Second)
	stored := 0
	for i := range r.nodes {
		stored += int(uint32(r.core(i).log.End()))
	}
	require.InDelta(t, 3.26, float64(stored)/(7*sectionBytes), 0.02)
}

func TestStartReadsOnlyTheRecentPast(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(flushEvery + time.Second)
	r.nodes[0].Crash()
	require.NoError(t, r.nodes[0].Start())
	require.Less(t, len(r.core(0).intake.inLog), len(r.sent)/4)
}

// randomFaults hurts up to three nodes at a time, over bad links, and returns the trace.
func randomFaults(t *testing.T, seed uint64) uint64 {
	r := newRig(t, seed)
	r.Conditions = sim.Conditions{
		Delay: time.Millisecond, Jitter: 9 * time.Millisecond, Loss: .02, Duplicate: .02, Reorder: .1,
	}
	victims := r.Rand.Perm(12)[:4]
	backups := map[int]*sim.Disk{}
	for range 16 {
		i := victims[r.Rand.IntN(3)]
		switch n := r.nodes[i]; r.Rand.IntN(6) {
		case 0:
			n.Wipe()
		case 1:
			n.CrashAtSync()
		case 2:
			n.Disk.Rot(r.Rand)
		case 3:
			n.Kill()
		default:
			if backups[i] != nil {
				n.Rewind(backups[i])
			}
			backups[i] = n.Backup()
		}
		r.load(250 * time.Millisecond)
		require.NoError(t, r.nodes[i].Err)
		require.NoError(t, r.nodes[i].Start())
	}
	r.load(250 * time.Millisecond)
	for _, i := range victims {
		require.NoError(t, r.nodes[i].Start())
	}
	r.Run(disklog.ScrubPause + 10*time.Second)
	r.Conditions.Loss = 0
	for _, i := range victims {
		require.NoError(t, r.nodes[i].Start())
	}
	r.Run(5 * time.Second)
	require.Equal(t, 12, r.metric(victims[3], "least_redundancy"))
	r.readBack(victims...)
	return r.Trace()
}

func TestRandomFaultsHealAndReplay(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		if trace := randomFaults(t, seed); seed == 0 {
			require.Equal(t, trace, randomFaults(t, seed))
		}
	}
}

func TestRecordsSurviveTheirEncodingAndGarbageIsRefused(t *testing.T) {
	t.Parallel()
	pieces := []piece{{{Index: 3, Shard: wire.Shard{Data: []byte("shard"), Proof: make([]sig.Hash, 1)}}}}
	l := label{Root: sig.Hash{1}, LastSlot: 500, Gateway: 2}
	record := encodeRecord(&l, []wire.SectionRef{{Chain: 7}}, pieces)
	require.Equal(t, "2792d24ed06e2ca40d0814197deabf2df2b1b9a639e9d489c4a5e442e464d515",
		sig.DigestBytes("", record).String(), "the format has changed, but not its version")
	decoded, err := decodeLabel(record)
	require.NoError(t, err)
	require.Equal(t, l, decoded)
	got, err := decodePiece(l.Root, record[:l.bytes()])
	require.NoError(t, err)
	require.Equal(t, pieces[0], got)
	_, err = decodePiece(sig.Hash{2}, record[:l.bytes()])
	require.Error(t, err)
	for cut := range record {
		_, err := decodeLabel(record[cut+1:])
		require.Error(t, err)
	}
}

func TestAQuietNodeFreesWhatWasNeverOrdered(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(500 * time.Millisecond)
	r.send(r.seal(1<<20), 0)
	r.Run(batchLife*slotEvery + 3*flushEvery)
	require.Less(t, r.diskBytes(0), 1<<16)
	r.readBack(0, 1, 2, 3)
}

func TestASlotsBatchesShareASyncAndALoneOneDoesNotWait(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	other := r.Add(gatewayID(1), func(node.Config) (node.Core, error) { return sim.Receiver(r.collect), nil })
	require.NoError(t, other.Start())
	interval := network.Params.SlotInterval()
	const slots = 20
	syncsOfPairs := func() int {
		receipts, syncs := r.metric(0, "receipts_total"), r.metric(0, "syncs_total")
		for range slots {
			r.send(r.seal(100), 0)
			r.Run(interval / gatherShare / 2)
			b := r.seal(100)
			b.stores[0].Header.Lane.Gateway = 1
			r.byRoot[b.stores[0].Header.Root()] = b
			other.Send(&b.stores[0], r.nodes[0].ID)
			r.Run(interval - interval/gatherShare/2)
		}
		r.Run(time.Second)
		require.Equal(t, receipts+2*slots, r.metric(0, "receipts_total"))
		return r.metric(0, "syncs_total") - syncs
	}
	r.beat = interval / 16
	r.send(r.seal(100))
	r.Run(time.Second)
	require.InDelta(t, 2*slots, syncsOfPairs(), 3, "under a light load no batch waits")
	r.beat = interval
	r.send(r.seal(100))
	r.Run(time.Second)
	r.stalled = true
	require.InDelta(t, slots, syncsOfPairs(), 3)

	held := len(r.core(0).intake.inLog)
	r.send(r.seal(100), 0)
	require.True(t, r.RunUntil(time.Second, func() bool {
		in := &r.core(0).intake
		return len(in.inLog) > held && len(in.fresh) == 0 // and so its turn has ended
	}))
	require.Zero(t, r.core(0).gathering.since)
}

func TestThePaddingOfSmallSyncsIsFreed(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, 1, func(cfg node.Config) (node.Core, error) {
		cfg.Archiving.SegmentBytes, cfg.Archiving.Packing.RangeSlots = 64<<10, 1 // padding waits for packs, unless those are behind
		return Start(cfg)
	})
	for range 600 {
		r.send(r.seal(40))
		r.Run(slotEvery)
	}
	r.Run(4 * flushEvery)
	require.Positive(t, r.metric(0, "freed_segments_total"))
	log := r.core(0).log
	held := (len(log.Segments())-1)*(64<<10) + int(uint32(log.End()))
	require.Less(t, held, int(uint32(r.core(1).log.End()))*3/4, "than a node whose segment is not full yet")
	r.readBack(0, 1, 2, 3)
}

func TestCompactingLeavesTheIndexItsRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.nodes[0].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30})
	r.load(500 * time.Millisecond)
	r.send(r.seal(1<<20), 0)
	require.True(t, r.RunUntil(10*time.Second, func() bool { return r.metric(0, "dropped_batches_total") > 0 }))
	r.nodes[0].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 3 * kv.MinRoomBytes})
	stored := r.metric(0, "stored_bytes_total")
	r.Run(20 * time.Second)
	require.Equal(t, stored, r.metric(0, "stored_bytes_total"))

	r.nodes[0].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	r.load(time.Second)
	r.Run(15 * time.Second)
	require.Positive(t, r.metric(0, "freed_segments_total"))
	r.readBack(0, 1, 2, 3)
}
