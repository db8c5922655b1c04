package packing_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// packedWithin runs until every batch is packed, and says how far packs have come if that takes longer.
func (r *rig) packedWithin(limit time.Duration) error {
	last := r.batches[len(r.batches)-1].slot
	if r.RunUntil(limit, func() bool { return r.packed() >= last }) {
		return nil
	}
	return fmt.Errorf("after %v packs end at slot %d, a batch waits in slot %d, and the log is at %d", limit, r.packed(), last, r.head)
}

func TestPacksDoWithoutAMemberThatKeepsCrashing(t *testing.T) {
	const long = 40 * time.Second
	r := newRig(t, 12, func(n *sim.Node) { n.Archiving.Packing.Patience = long })
	r.save(1, 1000)
	r.awaitPacked()
	n := r.nodes[7]
	n.Kill()
	r.save(3, 1000)
	r.Run(time.Second)
	r.save(1, 1000)

	returns := 0
	r.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if offers, is := m.(*wire.PackOffers); is && from == n && offers.Signs {
			r.After(0, func() {
				if n.Up() {
					returns++
					n.Kill()
				}
			})
		}
		return m
	}
	for at := long / 2; at < 3*long; at += long / 2 {
		r.After(at, func() { require.NoError(t, n.Start()) })
	}
	broken := r.packedWithin(3 * long)
	require.Positive(t, returns)
	require.NoError(t, broken)
}

func TestPacksGoOnWhenWaitingShardsHaveTakenTheRoomOfTheirDraft(t *testing.T) {
	const reserved = 512 << 20 // which no draft takes
	t.Run("the draft fits in memory", func(t *testing.T) {
		r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots = 128 })
		r.packOnDisksOf(reserved + 2*wire.MaxBatchBytes + 10<<20)
	})
	t.Run("it does not, so the shards leave for the archives", func(t *testing.T) {
		r := newRigUnder(t, wire.RollingRules, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots, n.Archiving.Packing.PackBytes = 128, 64<<10 })
		r.packOnDisksOf(reserved + 12<<20)
		require.True(t, slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return isArchived(n, r.batches[1]) }))
	})
}

func (r *rig) packOnDisksOf(diskBytes uint64) {
	var measure func()
	measure = func() {
		for _, n := range r.nodes {
			used := uint64(0)
			for _, name := range n.Disk.Files() {
				if info, err := n.Disk.FS.Stat(name); err == nil {
					used += uint64(info.Size())
				}
			}
			n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: used, AvailBytes: diskBytes - used})
		}
		r.After(100*time.Millisecond, measure)
	}
	measure()
	r.save(1, 1000)
	r.awaitPacked() // so the disks are large enough while no shards wait

	r.save(16, 500_000)
	require.NoError(r.t, r.packedWithin(time.Minute))
}

// limitUplinks has the chunks that each node sends wait their turn on a line of so many bytes a second.
func (r *rig) limitUplinks(perSecond int) {
	busyUntil := map[*sim.Node]time.Duration{}
	r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		chunk, is := m.(*wire.FoundChunk)
		if !is || from == to {
			return m
		}
		late := *chunk
		late.Data = bytes.Clone(chunk.Data)
		busyUntil[from] = max(busyUntil[from], r.Elapsed()) + time.Duration(len(chunk.Data))*time.Second/time.Duration(perSecond)
		r.After(busyUntil[from]-r.Elapsed(), func() { to.Deliver(from.ID, &late) })
		return nil
	}
}

// The builder's line can carry the three vouchers' copies and all stripes in under two thirds of a turn, but not a copy for every member,
// nor copies that begin again.
func TestALargePackIsOrderedInItsTurnIfItsBuildersLineHasRoom(t *testing.T) {
	const long, batches, batchBytes = 24 * time.Second, 24, 500_000
	r := newRig(t, 12, func(n *sim.Node) { n.Archiving.Packing.RangeSlots, n.Archiving.Packing.Patience = 512, long })
	r.limitUplinks(batches * batchBytes / 3) // a copy in 3 s
	r.save(batches, batchBytes)
	require.Less(t, r.batches[batches-1].slot, wire.Slot(512), "all are in one pack")
	for r.head < 512 {
		r.save(1, 1000)
		r.Run(100 * time.Millisecond)
	}
	r.batches = r.batches[:batches]
	require.NoError(t, r.packedWithin(long))
}
