package storage

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// failReads makes a node's reads of the files with a suffix fail.
func (r *rig) failReads(i int, suffix string) {
	r.nodes[i].DiskFault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
			return syscall.EIO
		}
		return nil
	}
}

func (r *rig) segmentFiles(i int) []string {
	return slices.DeleteFunc(r.nodes[i].Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".log") })
}

// dropIndex stops a node, and deletes its index.
func (r *rig) dropIndex(i int) {
	n := r.nodes[i]
	n.Kill()
	files := n.Disk.FS
	n.Wipe()
	n.Disk.FS = files
}

// changeIndex changes a running node's index durably, and stops the node.
func (r *rig) changeIndex(i int, change func(*update)) {
	x := r.core(i).index
	u := x.begin()
	change(u)
	require.NoError(r.t, u.commit())
	require.NoError(r.t, x.store.Flush())
	r.nodes[i].Kill()
}

func (r *rig) awaitWhole(limit time.Duration) {
	r.Run(peerSilence)
	for end := r.Elapsed() + limit; r.redundancy() != len(r.nodes); { // too costly to ask after each event
		require.Less(r.t, r.Elapsed(), end, "redundancy is not whole")
		r.Run(min(slotEvery, end-r.Elapsed()))
	}
}

func TestAnUnreadableFileCostsOnlyItsOwnBatches(t *testing.T) {
	r, _ := newRigWithArchives(t, false)
	r.failReads(0, r.segmentFiles(0)[0])
	r.Run(disklog.ScrubPause + 20*time.Second)
	require.Positive(t, r.metric(0, "damaged_batches_total"))
	require.Less(t, r.metric(0, "damaged_batches_total"), len(r.sent)/3)
	r.readBack(0, 1, 2, 3)
}

func TestShardsThatNoNodeCouldReadForAWhileAreNotLost(t *testing.T) {
	r, _ := newRigWithArchives(t, false)
	for i := range r.nodes {
		r.failReads(i, r.segmentFiles(i)[0])
	}
	r.Run(disklog.ScrubPause + 30*time.Second)
	require.Zero(t, r.redundancy())
	r.requireAllSign()
	for _, n := range r.nodes {
		n.DiskFault = nil
	}
	r.awaitWhole(20 * time.Second)
	r.readBack(0, 1, 2, 3)
}

func TestRecordsThatAnIndexHasForgottenAreFoundAgain(t *testing.T) {
	r, _ := newArchivingRig(t)
	for i, n := range r.nodes {
		r.changeIndex(i, func(u *update) {
			for _, b := range r.sent[:20] {
				u.writes.Delete(batchKey(b.root))
				u.owe(debt{slot: b.slot, root: b.root, lost: true})
			}
		})
		require.NoError(t, n.Start())
	}
	r.awaitWhole(30 * time.Second)
	r.readBack(0, 1, 2, 3)
}

func TestNewIndexesOverArchivesThatLookEmptyLoseNothing(t *testing.T) {
	r, all := newArchivingRig(t)
	var hidden []map[string][]byte
	for i, n := range r.nodes {
		r.dropIndex(i)
		hidden, all[i].Files = append(hidden, all[i].Files), map[string][]byte{}
		require.NoError(t, n.Start())
	}
	r.Run(30 * time.Second)
	require.Zero(t, r.redundancy())
	for i, a := range all {
		maps.Copy(a.Files, hidden[i])
	}
	r.awaitWhole(2 * time.Minute)
	r.readBack(0, 1, 2, 3)
}

func TestANewIndexDoesNotWaitForEverForADeadArchive(t *testing.T) {
	r, all := newArchivingRig(t)
	r.dropIndex(0)
	all[0].Down = true
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(30*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestALostArchiveDoesNotCountUntilAllOfItIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*rig, *sim.Archive){
		"emptied":      func(_ *rig, a *sim.Archive) { clear(a.Files) },
		"out of reach": func(_ *rig, a *sim.Archive) { a.Down = true },
		"with its catalog": func(r *rig, a *sim.Archive) {
			r.nodes[0].Kill()
			clear(a.Files)
			require.NoError(r.t, r.nodes[0].Disk.FS.Remove("data/shards/archived.v1"))
			require.NoError(r.t, r.nodes[0].Disk.FS.Remove("data/shards/archived-copy.v1"))
			require.NoError(r.t, r.nodes[0].Start())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, all := newArchivingRig(t)
			r.cutRepair()
			lose(r, all[0])
			r.Run(30 * time.Second)
			require.Equal(t, 11, r.redundancy())
			require.False(t, r.fit(r.sent[len(r.sent)-1].slot))
			r.requireAllSign()

			r.Filter, all[0].Down = nil, false
			r.awaitWhole(15 * time.Second)
			r.readBack(0, 1, 2, 3)
			require.Zero(t, r.metric(0, "unread_pieces_total"))
		})
	}
}

func TestOneMissingFileHasAllOthersChecked(t *testing.T) {
	r, all := newArchivingRig(t)
	names := slices.Sorted(maps.Keys(all[0].Files))
	delete(all[0].Files, names[0])
	all[0].Files[names[2]] = all[0].Files[names[2]][:100]
	require.Empty(t, r.ask(0, r.sent[0]).Shards)
	r.awaitWhole(5 * time.Second)
	r.readBack(0, 1, 2, 3)
}

func TestAnotherNodesSegmentsDoNotCountAsOwnShards(t *testing.T) {
	r, all := newArchivingRig(t)
	n := r.nodes[0]
	n.Wipe()
	require.NoError(t, n.Disk.FS.MkdirAll("data/shards", 0o700))
	for name, data := range all[1].Files {
		n.Disk.WriteFile("data/"+name, data)
	}
	require.NoError(t, n.Start())
	r.awaitReady(10*time.Second, 0)
	r.readBack(0, 1, 2, 3)
}

func TestARestoreEndsOnADiskThatItFills(t *testing.T) {
	r, _ := newRigWithArchives(t, false)
	r.dropIndex(0)
	r.nodes[0].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 30})
	require.NoError(t, r.nodes[0].Start())
	require.True(t, r.RunUntil(10*time.Second, func() bool { return len(r.segmentFiles(0)) == 1 }))
	r.nodes[0].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30})
	r.awaitReady(10*time.Second, 0)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
	r.readBack(0, 1, 2, 3)
}

func TestAShardThatTheArchiveHasLostIsNotServedFromMemoryForLong(t *testing.T) {
	r, all := newArchivingRig(t)
	require.Len(t, r.ask(0, r.sent[0]).Shards, 1)
	all[0].Down = true
	r.Run(4 * time.Second)
	require.Empty(t, r.ask(0, r.sent[0]).Shards)
}

// The writer may start a new segment while a round is choosing the last one for a rewrite.
func TestASegmentThatIsNotSettledIsNeverRewritten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.Run(time.Second)
	r.stalled = true
	b := r.send(r.seal(1000))
	r.Run(100 * time.Millisecond)
	r.nodes[0].Do(func() {
		n := r.core(0)
		chosen := n.log.End().Segment()
		require.NoError(t, n.log.Roll())
		n.flushed(&round{from: n.books.checkpoint.From, wasteful: []disklog.Segment{chosen}})
	})
	r.Run(2 * time.Second)
	require.Len(t, r.ask(0, b).Shards, 1)
}

func TestTheDebtsOfALongHistoryTakeLittleRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	for _, n := range r.nodes[9:] {
		n.Kill()
	}
	r.nodes[0].Kill()
	require.NoError(t, r.nodes[9].Start())
	const batches = 1500
	for i := range batches {
		r.send(r.seal(slices.Repeat([]int{8}, 9)...), span(1, 10)...)
		if i%5 == 0 {
			r.Run(slotEvery / 5)
		}
	}
	r.Run(time.Second)
	r.nodes[0].Wipe()
	r.cutRepair()
	require.NoError(t, r.nodes[0].Start())
	r.Run(time.Second)
	require.Equal(t, batches, r.metric(0, "missed_batches"))
	bytes := 0
	require.NoError(t, r.core(0).index.store.Scan(nil, nil, func(key, value []byte) bool {
		bytes += len(key) + len(value)
		return true
	}))
	require.Less(t, bytes, 400<<10, fmt.Sprint("with all headers it takes ", batches*9*37, " more"))
	r.Filter = nil
	r.awaitReady(10*time.Second, 0)
	require.Equal(t, wire.StorageCause(0), r.ask(0, r.sent[batches-1]).Cause)
}

func TestARewriteThatWouldSaveNothingIsNotRepeatedForEver(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, 1, func(cfg node.Config) (node.Core, error) {
		cfg.Archiving.Packing.RangeSlots = 1
		cfg.Archiving.SegmentBytes = 512 // which each sync fills
		return Start(cfg)
	})
	for range 3 {
		r.send(r.seal(40))
		r.Run(slotEvery)
	}
	r.Run(4 * flushEvery)
	require.Zero(t, r.metric(0, "freed_segments_total"))
}

func TestANodeStartsAndArchivesPastABlockThatIsBadInBothCatalogs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.archiveFirst()
	r.nodes[0].Kill()
	r.nodes[0].DiskFault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "archived") {
			return syscall.EIO
		}
		return nil
	}
	require.NoError(t, r.nodes[0].Start())
	r.requireAllSign()
	r.awaitReady(30*time.Second, 0)
	r.Run(flushEvery + 2*time.Second)
	require.Len(t, r.core(0).log.Segments(), 1)
	r.readBack(0, 1, 2, 3)
}
