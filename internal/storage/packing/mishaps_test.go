package packing_test

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/testing/sim"
)

// Each of these mishaps once lost or hid archived shards. They are staged here for stripes.

// newPackedRig has batches in several packs, of which no shard, draft or frame is left.
func newPackedRig(t *testing.T, edits ...func(*sim.Node)) *rig {
	r := newRig(t, 4, edits...)
	for range 3 {
		r.save(1, 100_000)
		r.awaitPacked()
	}
	r.release(1, 100_000)
	r.Run(10 * time.Second)
	return r
}

// requireEnough requires that two nodes of the four can rebuild every batch by themselves.
func (r *rig) requireEnough(a, b *sim.Node) {
	r.t.Helper()
	for _, n := range r.nodes {
		if n != a && n != b {
			n.Wipe()
		}
	}
	r.restart(a, b) // which empties their memory
	r.readBack()
}

// awaitCalm also lets all catch up with the slots that a start has rushed, since the scripted gateway sends no batch twice.
func (r *rig) awaitCalm() {
	r.t.Helper()
	r.awaitReady()
	r.Run(2 * time.Second)
}

func dropIndex(n *sim.Node) {
	n.Kill()
	files := n.Disk.FS
	n.Wipe()
	n.Disk.FS = files
}

// failing has the reads of some files fail, until they are written again.
type failing struct {
	*sim.Archive
	fault func(name string) error
	fresh map[string]bool
}

func failReads(n *sim.Node, fault func(name string) error) {
	n.Archiving.Archive = failing{archiveOf(n), fault, map[string]bool{}}
}

func (a failing) Get(name string, offset int64, length int) ([]byte, error) {
	if err := a.fault(name); err != nil && !a.fresh[name] {
		return nil, err
	}
	return a.Archive.Get(name, offset, length)
}

func (a failing) Put(name string, data *io.SectionReader) error {
	a.fresh[name] = true
	return a.Archive.Put(name, data)
}

func TestAShortageOfDescriptorsCostsNoStripeAndNoIndex(t *testing.T) {
	r := newPackedRig(t)
	short := false
	fault := func() error {
		if short && r.Chance(0.5) {
			return syscall.EMFILE
		}
		return nil
	}
	for _, n := range r.nodes[:2] {
		failReads(n, func(string) error { return fault() })
		n.DiskFault = func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpList {
				return fault()
			}
			return nil
		}
		r.restart(n)
	}
	r.awaitReady()
	r.forbidLacks()
	short = true
	for _, b := range r.batches {
		r.askFor(b, r.nodes...)
		r.save(1, 1000)
		r.Run(5 * time.Second)
	}
	short = false
	r.awaitReady()
	r.awaitPacked()
	require.Zero(t, sum("storage_reindexes_total", r.nodes...)+sum("packs_damaged_total", r.nodes...))
	r.requireEnough(r.nodes[0], r.nodes[1])
}

func TestANewIndexSignsBesideADeadArchive(t *testing.T) {
	r := newPackedRig(t)
	n, packs := r.nodes[0], len(r.packs)
	dropIndex(n)
	archiveOf(n).Down = true
	require.NoError(t, n.Start())
	r.nodes[1].Crash()
	r.Run(30 * time.Second)
	r.save(1, 1000) // which takes its receipt
	require.False(t, n.Core.Ready())

	archiveOf(n).Down = false
	r.restart(r.nodes[1])
	r.awaitReady()
	require.LessOrEqual(t, int(sum("packs_repaired_total", n)), len(r.packs)-packs, "only the packs that it has missed")
	r.requireEnough(n, r.nodes[1])
}

// As under a mount point whose mount is away. What is written there meanwhile is hidden once that is back.
func TestArchivesThatAllLookEmptyForAWhileLoseNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"while their nodes run": func(*rig) {},
		"to new indexes": func(r *rig) {
			for _, n := range r.nodes {
				dropIndex(n)
			}
			r.restart(r.nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPackedRig(t)
			mounted := map[*sim.Node]map[string][]byte{}
			for _, n := range r.nodes {
				a := archiveOf(n)
				mounted[n], a.Files, a.Forgetful = a.Files, map[string][]byte{}, true
			}
			meanwhile(r)
			r.Run(30 * time.Second)
			r.save(1, 100_000)
			for n, files := range mounted {
				archiveOf(n).Files, archiveOf(n).Forgetful = files, false
			}
			r.awaitReady()
			r.awaitPacked()
			r.requireEnough(r.nodes[2], r.nodes[3])
		})
	}
}

func TestEveryNodeBearsTheLossOfItsListsOfWhatIsArchived(t *testing.T) {
	for name, spoil := range map[string]func(d *sim.Disk, file string){
		"zeroed":  func(d *sim.Disk, file string) { d.WriteFile(file, make([]byte, len(d.ReadFile(file)))) },
		"deleted": func(d *sim.Disk, file string) { _ = d.FS.Remove(file) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newPackedRig(t)
			spoilt := 0
			for i, n := range r.nodes {
				if n.Kill(); i%2 == 0 {
					dropIndex(n) // which lists the packs
				}
				for _, file := range n.Disk.Files() {
					if strings.Contains(file, "archived") {
						spoil(n.Disk, file)
						spoilt++
					}
				}
			}
			require.GreaterOrEqual(t, spoilt, 2*len(r.nodes))
			r.restart(r.nodes...)
			r.awaitCalm()
			r.release(1, 100_000)
			r.requireEnough(r.nodes[0], r.nodes[1])
		})
	}
}

func TestAnOldDiskChangesNoStripeInItsArchive(t *testing.T) {
	r := newRig(t, 4)
	n := r.nodes[0]
	var snapshots []*sim.Disk
	for range 4 {
		r.save(1, 100_000)
		r.Run(time.Duration(len(snapshots)) * 150 * time.Millisecond) // so that they meet different steps of a pack
		snapshots = append(snapshots, n.Backup())
	}
	r.release(1, 100_000)
	for _, snapshot := range snapshots {
		before := maps.Clone(archiveOf(n).Files)
		n.Rewind(snapshot)
		require.NoError(t, n.Start())
		r.awaitCalm()
		r.save(1, 1000)
		r.awaitPacked()
		for name, file := range before {
			require.True(t, bytes.Equal(file, archiveOf(n).Files[name]), name)
		}
		require.Zero(t, sum("packs_repaired_total", n))
	}
	r.requireEnough(n, r.nodes[1])
}

func TestSoundNodesReportNoDamageWhateverTheLoad(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.ScrubBytes = 8 << 30 })
	for round := range 2 {
		r.save(40, 10) // whose segments are mostly padding
		r.release(3, 200_000)
		r.Run(20 * time.Second)
		for _, name := range []string{"archive_damaged_segments_total", "packs_damaged_total", "packs_repaired_total", "storage_repaired_batches_total"} {
			require.Zero(t, sum(name, r.nodes...), "%s, in round %d", name, round)
		}
		r.restart(r.nodes...)
		r.awaitCalm()
	}
}

// The operator trusts the figure: whenever it is whole, the next archive is lost.
func TestALostArchiveIsNotCountedUntilAllItsStripesAreBack(t *testing.T) {
	for name, lose := range map[string]func(*rig, *sim.Node){
		"while its node runs, and has spent its budget": func(r *rig, n *sim.Node) {
			clear(archiveOf(n).Files)
			r.Run(8 * time.Second) // in which a probe finds that
		},
		"beside a restart": func(r *rig, n *sim.Node) {
			clear(archiveOf(n).Files)
			r.restart(n)
			r.Run(3 * time.Second) // in which the others hear of that
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPackedRig(t, func(n *sim.Node) { n.Archiving.ScrubBytes = 1 << 20 })
			whole := func() bool {
				return slices.ContainsFunc(r.nodes, func(n *sim.Node) bool { return sum("storage_least_redundancy", n) == 4 })
			}
			var saved []string
			for _, b := range r.batches {
				saved = append(saved, r.stripeOf(r.nodes[0], b))
			}
			for _, n := range r.nodes {
				r.await("the figure is whole", whole)
				archiveOf(n).Forgetful = true
				lose(r, n)
				for range 50 {
					require.False(t, whole() || n.Core.Ready())
					r.Run(200 * time.Millisecond)
				}
				archiveOf(n).Forgetful = false
				r.await("it counts again", func() bool { return whole() || n.Core.Ready() })
				require.Subset(t, stripesOf(n), saved)
			}
			r.requireEnough(r.nodes[0], r.nodes[3])
		})
	}
}

func TestADiskThatBeganWithoutItsArchiveHidesNoStripe(t *testing.T) {
	r := newPackedRig(t)
	three := r.nodes[1:]
	for _, n := range three {
		n.Wipe()
		archiveOf(n).Down = true
	}
	r.restart(three...)
	r.Run(10 * time.Second)
	for _, n := range three {
		archiveOf(n).Down = false
	}
	r.awaitCalm()
	r.release(2, 100_000)
	for _, n := range three {
		n.Wipe()
	}
	r.requireEnough(three[0], three[1])
}

func TestANewDiskAdoptsAnArchiveThatHasReplacedALostOne(t *testing.T) {
	r := newPackedRig(t)
	n := r.nodes[0]
	n.Archiving.Archive = sim.NewArchive()
	r.restart(n)
	r.awaitReady()
	require.Positive(t, sum("packs_repaired_total", n))
	n.Wipe()
	r.restart(n)
	r.awaitReady()
	require.Zero(t, sum("packs_repaired_total", n))
	r.requireEnough(n, r.nodes[1])
}

// The archive still has the rotten file, and the disk the mended one.
func TestANewIndexKeepsAMendedStripe(t *testing.T) {
	r := newPackedRig(t)
	n := r.nodes[0]
	rot(n, r.stripeOf(n, r.batches[0]), 130)
	n.Archiving.Archive = locked{archiveOf(n)}
	r.restart(n)
	r.awaitReady()
	r.audit(r.batches[0])
	r.await("the stripe is rebuilt", func() bool { return sum("packs_repaired_total", n) > 0 })
	dropIndex(n)
	require.NoError(t, n.Start())
	r.awaitCalm()
	r.release(1, 100_000)
	require.Zero(t, sum("packs_repaired_total", n))
	r.requireEnough(n, r.nodes[3])
}

// No file then shows the node that its archive answers.
func TestStripesThatAllCannotBeReadAreMadeAgain(t *testing.T) {
	r := newPackedRig(t)
	n := r.nodes[0]
	failReads(n, func(name string) error {
		if _, has := n.Archiving.Archive.(failing).Files[name]; has && strings.HasSuffix(name, ".stripe") {
			return syscall.EACCES
		}
		return nil
	})
	r.restart(n)
	require.True(t, r.RunUntil(5*time.Minute, n.Core.Ready))
	r.requireEnough(n, r.nodes[3])
}

func TestUnreadableStripesOfDifferentPacksCostOnlyThemselves(t *testing.T) {
	r := newPackedRig(t)
	three := r.nodes[:3]
	for i, n := range three {
		bad := r.stripeOf(n, r.batches[i])
		failReads(n, func(name string) error {
			if name == bad {
				return syscall.EIO
			}
			return nil
		})
	}
	r.restart(three...)
	r.readBack()
	for _, b := range r.batches[:3] {
		r.audit(b)
	}
	r.await("each is rebuilt", func() bool { return sum("packs_repaired_total", three...) >= 3 })
	r.awaitReady()
	require.EqualValues(t, 3, sum("packs_repaired_total", r.nodes...))
	r.requireEnough(three[0], three[1])
}

// As after a restore that has just fitted. Each byte of shards here stands for a thousand.
func TestANewIndexOnADiskThatIsFullOfPackedShardsMakesRoom(t *testing.T) {
	r := keepAll(t)
	n := r.nodes[0]
	used := func() (bytes uint64) {
		for _, name := range n.Disk.Files() {
			if info, err := n.Disk.FS.Stat(name); err == nil && strings.HasSuffix(name, ".log") {
				bytes += 1000 * uint64(info.Size())
			}
		}
		return bytes
	}
	dropIndex(n)
	total := used() + 100<<20 // which leaves less than the reserve
	var measure func()
	measure = func() {
		n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: total - min(used(), total)})
		r.After(100*time.Millisecond, measure)
	}
	measure()
	require.NoError(t, n.Start())
	r.Run(time.Second / 4)
	require.EqualValues(t, 1, sum("storage_disk_full", n))
	r.awaitReady()
	require.Zero(t, sum("storage_repaired_batches_total", n))
	r.readBack()
}

// Other reads go on meanwhile, as they do in an audit.
func TestAnAuditSoonPassesNoBatchWhoseStripesAreAllLost(t *testing.T) {
	r := newRig(t, 4)
	for range 8 {
		r.save(1, 1000)
		r.awaitPacked()
	}
	r.release(1, 1000)
	r.Run(10 * time.Second)
	lost, name := r.batches[0], r.stripeOf(r.nodes[0], r.batches[0])
	r.audit(lost)
	r.Run(time.Second)
	for _, n := range r.nodes {
		delete(archiveOf(n).Files, name)
	}
	for _, b := range r.batches[1:8] {
		r.audit(b)
		r.Run(time.Second)
	}
	r.gateway.Do(func() {
		r.fetcher.Fetch(retrieval.Batch{Slot: lost.slot, Root: lost.root, Coding: lost.Header.Coding}, lost.Header.Sections[1], func([]byte) {
			t.Error("the section has come from memory, 7 s after its loss")
		}).AskAll()
	})
	r.Run(10 * time.Second)
}
