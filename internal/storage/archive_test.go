package storage

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

type archives []*sim.Archive

// behind has packs soon fall behind, so that a node with a tight disk archives its shards.
func behind(archive *sim.Archive) node.Archiving {
	return node.Archiving{Archive: archive, SegmentBytes: 8 << 10, Packing: node.Packing{RangeSlots: 1}}
}

// makeRoom keeps a node's shards on its disk, from its next start on.
func makeRoom(n *sim.Node) {
	n.Tight = false
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 90 << 30, TotalBytes: 100 << 30})
}

// newArchivingRig returns nodes whose first batches are in their archives.
func newArchivingRig(t *testing.T) (*rig, archives) { return newRigWithArchives(t, true) }

func newRigWithArchives(t *testing.T, tight bool) (r *rig, all archives) {
	t.Parallel()
	r = newRig(t, 1)
	for i, n := range r.nodes {
		all = append(all, sim.NewArchive())
		// No time has passed, and this start stands for the first.
		first := r.core(i).standing.start
		r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
			if h, is := m.(*wire.Holdings); is {
				h.Start = first
			}
			return m
		}
		n.Rewind(sim.NewDisk())
		n.Archiving, n.Tight = behind(all[len(all)-1]), tight
		require.NoError(t, n.Start())
		r.core(i).standing.start, r.Filter = first, nil
	}
	r.awaitReady(time.Second, span(0, 12)...)
	r.load(2 * time.Second)
	r.Run(flushEvery + 2*time.Second)
	return r, all
}

func (r *rig) requireAllSign() {
	r.load(time.Second)
	require.Len(r.t, r.sent[len(r.sent)-2].receipts, 12)
}

func TestArchivedShardsAreServedAfterCrashesAndToAWipedNode(t *testing.T) {
	r, all := newArchivingRig(t)
	for i, n := range r.nodes {
		require.Len(t, r.core(i).log.Segments(), 1)
		require.GreaterOrEqual(t, len(all[i].Files), 4)
		n.Crash()
		all[i].Gets = 0
		require.NoError(t, n.Start())
		require.Zero(t, all[i].Gets, "a start needs no archive")
	}
	r.readBack(0, 1, 2, 3)
	require.Less(t, all[0].Gets, len(r.sent)/2, "neighbouring pieces share a read")

	r.nodes[5].Wipe()
	require.NoError(t, r.nodes[5].Start())
	r.awaitReady(5*time.Second, span(0, 12)...)
	r.readBack(5, 6, 7, 8)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
}

func TestUnpackedShardsStayUntilTheDiskIsTight(t *testing.T) {
	r, all := newRigWithArchives(t, false)
	segments := len(r.core(0).log.Segments())
	require.Greater(t, segments, 4)
	r.nodes[0].Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 15 << 30, TotalBytes: 100 << 30})
	r.Run(2 * time.Second)
	require.Len(t, r.core(0).log.Segments(), 1)
	require.Len(t, all[0].Files, segments-1)
	require.Empty(t, all[1].Files)
}

func TestABadArchiveCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]func(*sim.Archive, bool){
		"down":  func(a *sim.Archive, bad bool) { a.Down = bad },
		"lying": func(a *sim.Archive, bad bool) { a.Lying = bad },
	} {
		t.Run(name, func(t *testing.T) {
			r, all := newArchivingRig(t)
			for i, a := range all {
				set(a, true)
				require.Equal(t, wire.ShardAnswer{Cause: wire.StorageBusy}, r.ask(i, r.sent[0]))
			}
			r.load(2 * time.Second)
			r.Run(70 * time.Second) // with a scrub
			r.requireAllSign()
			require.Greater(t, len(r.core(0).log.Segments()), 4, "nothing may be freed")
			require.Len(t, r.ask(0, r.sent[len(r.sent)-1]).Shards, 1)
			r.nodes[0].Crash()
			require.NoError(t, r.nodes[0].Start())
			r.awaitSigning(time.Second, 0)
			require.False(t, r.RunUntil(5*time.Second, r.core(0).Ready), "it cannot read what it has signed for")

			for _, a := range all {
				set(a, false)
			}
			r.Run(20 * time.Second)
			r.awaitReady(time.Second, span(0, 12)...)
			require.Len(t, r.core(0).log.Segments(), 1)
			require.Equal(t, 12, r.metric(0, "least_redundancy"))
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestWhatTheArchiveLosesIsRebuilt(t *testing.T) {
	r, all := newArchivingRig(t)
	names := slices.Sorted(maps.Keys(all[0].Files))
	delete(all[0].Files, names[1])
	all[0].Files[names[2]][100] ^= 1
	catalog := r.nodes[1].Disk.ReadFile("data/shards/archived.v1")
	for _, name := range []string{"archived.v1", "archived-copy.v1"} {
		r.nodes[1].Disk.WriteFile("data/shards/"+name, []byte{^catalog[0]})
	}
	r.Run(time.Duration(len(names)+1) * time.Minute)
	require.Positive(t, r.metric(0, "repaired_batches_total"))
	require.Positive(t, r.metric(1, "repaired_batches_total"))
	require.Zero(t, r.metric(2, "repaired_batches_total"))
	r.readBack(0, 1, 2, 3)
	require.Zero(t, r.metric(0, "unread_pieces_total"), "the scrub found it all before a reader did")
}

func TestAnIndexIsMadeAgainFromTheArchive(t *testing.T) {
	r, all := newArchivingRig(t)
	n := r.nodes[0]
	n.Kill()
	files := n.Disk.FS
	n.Wipe()
	n.Disk.FS, all[0].Down = files, true
	require.NoError(t, n.Start())
	r.Run(3 * time.Second)
	require.Less(t, all[0].Gets, 100, "it waits for the archive, and does not spin")
	all[0].Down = false
	r.awaitReady(3*time.Second, 0)
	r.readBack(0, 1, 2, 3)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
}

func TestANodeDoesNotStartWithoutItsArchive(t *testing.T) {
	r, _ := newArchivingRig(t)
	r.nodes[0].Kill()
	r.nodes[0].Archiving = node.Archiving{}
	require.ErrorContains(t, r.nodes[0].Start(), "[archive]")
}

func TestAnEmptyNodeIsRestoredFromCopiesOfItsSegments(t *testing.T) {
	r, all := newArchivingRig(t)
	n := r.nodes[0]
	n.Wipe()
	require.NoError(t, n.Disk.FS.MkdirAll("data/shards", 0o700))
	for name, data := range all[0].Files {
		n.Disk.WriteFile("data/"+name, data)
	}
	require.NoError(t, n.Start())
	r.awaitReady(3*time.Second, 0)
	r.readBack(0, 1, 2, 3)
	require.Less(t, r.metric(0, "repaired_batches_total"), len(r.sent)/3, "only the segment that was not sealed")
}
