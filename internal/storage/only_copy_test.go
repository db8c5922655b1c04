package storage

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (r *rig) startWithoutIndex() {
	n := r.nodes[0]
	n.Kill()
	files := n.Disk.FS
	n.Wipe()
	n.Disk.FS = files
	require.NoError(r.t, n.Start())
}

func TestANewIndexKeepsTheShardsOfLostSlots(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.load(10 * time.Second)
	n := r.nodes[0]
	n.LostSlots = []slots{{After: 64, Until: 128}}
	r.withhold(n.LostSlots[0])
	r.startWithoutIndex()
	r.awaitReady(10*time.Second, 0)
	r.load(4 * flushEvery)
	n.Kill()
	n.LostSlots, r.Filter = nil, nil
	require.NoError(t, n.Start())
	r.awaitReady(10*time.Second, 0)
	r.requireHoldsAll(0)
	require.Zero(t, r.metric(0, "repaired_batches_total"))
}

func TestANewIndexKeepsTheRepairOfArchivedRot(t *testing.T) {
	r, all := newOldRig(t)
	r.nodes[0].Kill()
	makeRoom(r.nodes[0])
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(10*time.Second, 0)
	all[0].Files[namesIn(all[0], "shards")[2]][100] ^= 1
	for _, b := range r.sent {
		r.ask(0, b)
	}
	r.Run(20 * time.Second)
	require.Positive(t, r.metric(0, "repaired_batches_total"))
	r.startWithoutIndex()
	r.awaitReady(10*time.Second, 0)
	r.load(3 * flushEvery)
	r.requireHoldsAll(0)
}

// The mended copies have gone back to the archive, so the disk does not show that the old page is out of date.
func TestANewIndexKeepsARepairThatHasGoneToTheArchive(t *testing.T) {
	for name, loseIndex := range map[string]func(*rig){
		"at a start":    (*rig).startWithoutIndex,
		"with its disk": func(r *rig) { r.empty(0) },
		"while it runs": func(r *rig) { r.core(0).indexFailed(ofIndex(disklog.ErrCorrupt)) },
	} {
		t.Run(name, func(t *testing.T) {
			r, all := newOldRig(t)
			all[0].Files[namesIn(all[0], "shards")[2]][100] ^= 1
			for _, b := range r.sent {
				r.ask(0, b)
			}
			r.Run(20 * time.Second)
			require.Positive(t, r.metric(0, "repaired_batches_total"))
			r.age(4 * slotEvery)
			require.Len(t, r.core(0).log.Segments(), 1)
			loseIndex(r)
			r.awaitReady(10*time.Second, 0)
			r.age(6 * time.Second) // until a fold has forgotten the records that no slot claims
			r.requireHoldsAll(0)
		})
	}
}

func TestAnEmptiedNodeWaitsForNoMarkInALostSlot(t *testing.T) {
	r, _ := newOldRig(t)
	mark := r.core(0).backfill.folded.Slot
	lost := slots{After: mark - 1, Until: mark}
	r.load(time.Second)
	r.nodes[0].LostSlots = []slots{lost}
	r.withhold(lost)
	r.empty(0)
	r.awaitReady(20*time.Second, 0)
	r.sent = slices.DeleteFunc(r.sent, func(b *sent) bool { return lost.Has(b.slot) })
	r.requireHoldsAll(0)
}

func TestASegmentThatMayNotBeOpenedIsRebuilt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	n := r.nodes[0]
	r.load(2 * time.Second)
	n.Kill()
	require.NoError(t, n.Start())
	r.load(2 * flushEvery)
	n.Kill()
	locked := r.segmentFiles(0)[0]
	n.DiskFault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, locked) {
			return syscall.EACCES
		}
		return nil
	}
	require.NoError(t, n.Start())
	r.Run(45 * time.Second)
	r.requireHoldsAll(0)
}

// locking refuses to read some files.
type locking struct {
	node.Archive
	locked []string
}

func (a locking) Get(name string, offset int64, length int) ([]byte, error) {
	if slices.Contains(a.locked, name) {
		return nil, syscall.EACCES
	}
	return a.Archive.Get(name, offset, length)
}

func TestPagesThatAllCannotBeReadAreMadeAgain(t *testing.T) {
	r, all := newOldRig(t)
	for range 2 { // so that no later start has anything to fold
		r.nodes[0].Kill()
		require.NoError(t, r.nodes[0].Start())
		r.Run(2 * flushEvery)
	}
	r.nodes[0].Kill()
	r.nodes[0].Archiving.Archive = locking{all[0], namesIn(all[0], "slot-index")}
	require.NoError(t, r.nodes[0].Start())
	r.awaitReady(90*time.Second, 0)
	r.requireHoldsAll(0)
}

func TestARestoreTakesTheFilesOfEveryDiskOfTheSeat(t *testing.T) {
	r, all := newArchivingRig(t)
	n, archived := r.nodes[0], r.sent[:len(r.sent)/2]
	all[0].Down = true
	r.cutRepair()
	r.empty(0)
	r.Run(10 * time.Second)
	all[0].Down = false
	r.age(time.Second)
	files := 0
	for try := range 2 {
		n.Wipe()
		_, err := Extend(node.Config{Network: network, FS: n.Disk.FS, Dir: sim.Dir, Archiving: n.Archiving})
		require.NoError(t, err)
		require.True(t, try == 0 || len(all[0].Files) == files, "no file is copied twice")
		files = len(all[0].Files)
	}
	require.NoError(t, n.Start())
	r.Run(20 * time.Second)
	r.sent = archived
	r.requireHoldsAll(0)
}

func TestAnEmptiedNodeFindsWhatOnlyAnEarlierDiskOfTheSeatHasArchived(t *testing.T) {
	r, all := newArchivingRig(t)
	archived := r.sent[:len(r.sent)/2]
	all[0].Down = true
	r.cutRepair()
	r.empty(0)
	r.Run(10 * time.Second)
	all[0].Down = false
	r.age(time.Second)
	r.empty(0)
	r.Run(40 * time.Second)
	r.sent = archived
	r.requireHoldsAll(0)
}

func TestARestoreRaisesNoAlarmForALastSegmentThatWasRewrittenAfterTheBackup(t *testing.T) {
	r, all := newArchivingRig(t)
	require.NoError(t, r.core(0).log.Roll())
	r.send(r.seal(8))
	r.Run(time.Second)
	n, open := r.nodes[0], r.core(0).log.End().Segment()
	backup, cfg := n.Backup(), r.core(0).cfg
	r.send(r.seal(60_000), 0) // never ordered, so that its segment is rewritten
	r.age(3 * time.Second)
	r.Run(3 * flushEvery)
	require.True(t, r.core(0).log.Dropped(open))

	n.Rewind(backup)
	cfg.FS, cfg.Archiving.Archive = n.Disk.FS, all[0]
	count, err := Extend(cfg)
	require.NoError(t, err)
	require.Positive(t, count)
	r.cutOff(0, wire.RoleSequencer) // as while the sequencers await their recovery
	r.startWithoutIndex()
	require.NoError(t, r.core(0).log.Roll()) // as at its next batch
	r.Run(10 * time.Second)
	n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: reserveBytes - 1, TotalBytes: 100 << 30}) // so that no shard waits for a pack
	require.True(t, r.RunUntil(10*time.Second, func() bool { return r.core(0).log.Archived(open) }))
	makeRoom(n)
	r.Filter = nil
	r.awaitReady(20*time.Second, 0)
	r.Run(3 * flushEvery)
	r.requireHoldsAll(0)
	families, err := n.Metrics.Gather()
	require.NoError(t, err)
	alarms := -1.0
	for _, family := range families {
		if family.GetName() == "harborline_archive_damaged_segments_total" {
			alarms = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.Zero(t, alarms)
}

func TestANodeThatMissedLostSlotsGetsReadyAndKeepsWhatItSignedFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		missed     int
		markIsLost bool
	}{
		"a few slots":                     {missed: batchLife / 2},
		"a few, and the last that it had": {missed: batchLife / 2, markIsLost: true},
		"many, and the last that it had":  {missed: (windowLives + 1) * batchLife, markIsLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			n := r.nodes[0]
			r.load(time.Second)
			r.stalled = true
			r.Run(2 * flushEvery)
			signed := r.send(r.seal(1234))
			r.Run(slotEvery)
			require.Len(t, signed.receipts, 12)
			lost := slots{After: r.core(0).books.checkpoint.Head}
			n.Kill()
			had, until := len(r.sent), len(r.slots)+c.missed
			for r.stalled = false; len(r.slots) < until; {
				r.load(slotEvery)
			}
			if lost.Until = wire.Slot(len(r.slots)); c.markIsLost {
				lost.After = 0
			}
			require.True(t, lost.Has(signed.slot))
			r.load(4 * slotEvery)
			n.LostSlots = []slots{lost}
			r.withhold(lost)
			require.NoError(t, n.Start())
			r.awaitReady(10*time.Second, 0)
			r.Run(3 * flushEvery)

			n.Kill() // the slots turn up again, and no peer can help
			for _, peer := range r.nodes[1:] {
				peer.Kill()
			}
			n.LostSlots, r.Filter = nil, nil
			require.NoError(t, n.Start())
			r.Run(3 * time.Second)
			for _, b := range r.sent[:had] {
				require.NotEmpty(t, r.ask(0, b).Shards)
			}
		})
	}
}

func TestANodeLeapsOverLostSlotsIntoNoSecondLog(t *testing.T) {
	t.Parallel()
	r, _ := newFrailRig(t)
	n, restore := r.nodes[0], r.runPastABackup()
	lost := slots{After: wire.Slot(len(r.slots)), Until: wire.Slot(len(r.slots)) + 8}
	n.Kill()
	restore()
	r.stalled = false
	require.True(t, r.RunUntil(time.Minute, func() bool { return len(r.slots) > int(lost.Until)+8 }))
	r.lastFull = lost.Until // so that only the marked block tells the logs apart
	r.Run(2 * slotEvery)
	n.LostSlots = []slots{lost}
	r.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, delivers := m.(*wire.ProvenSlice); delivers {
			return nil
		}
		return m
	}
	require.NoError(t, n.Start())
	r.Run(3 * time.Second)
	require.ErrorIs(t, n.Err, follower.ErrSecondLog)
}
