package simulate

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	diskSeeds = flag.Uint64("disk-seeds", 8, "how many storms of disk faults to run")
	diskLog   = flag.Bool("disk-log", false, "print their logs")
)

var (
	reads  = []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpFileRead}
	writes = []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpCreate}
	syncs  = []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}
	opens  = []errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList}
)

// None of these loses a byte that was synced, so they may strike any number of nodes. The last two keep to the fault model.
var diskFaults = []fault{
	{"failed reads", failCalls(syscall.EIO, reads)}, {"failed writes", failCalls(syscall.EIO, writes)},
	{"failed syncs", failCalls(syscall.EIO, syncs)}, {"full disk", failCalls(syscall.ENOSPC, writes)},
	{"no descriptors", failCalls(syscall.EMFILE, opens)}, {"hung disk", (*run).hangDisk},
	{"crash in a later sync", (*run).crashInLaterSync}, {"power cut", (*run).powerCut},
	{"bad archive", (*run).spoilArchive}, {"wipe", (*run).wipe}, {"rewind", (*run).rewind},
}

// failCalls fails all calls of some kinds, or a few of them.
func failCalls(err error, kinds []errorfs.OpKind) func(*run, time.Duration) func() {
	return func(r *run, _ time.Duration) func() {
		chance := pick(r, 0.1, 1)
		return r.strike("", r.diskOwners(), func(m *machine) {
			m.DiskFault = func(op errorfs.Op) error {
				if !slices.Contains(kinds, op.Kind) || !r.Chance(chance) {
					return nil
				}
				m.diskFailed = true
				return err
			}
		}, func(m *machine) { m.DiskFault = nil })
	}
}

// hangDisk holds each call that begins now for up to as long as the fault lasts.
func (r *run) hangDisk(lasts time.Duration) func() {
	return r.strike("", r.diskOwners(), func(m *machine) { m.WorkTime = lasts }, func(m *machine) { m.WorkTime = 0 })
}

func (r *run) crashInLaterSync(time.Duration) func() {
	return r.strike("", r.diskOwners(), func(m *machine) { m.CrashAtLaterSync(r.Rand.IntN(40)) }, r.reboot)
}

// spoilArchive has archives fail, return wrong bytes, or be empty, as under a bare mount point.
func (r *run) spoilArchive(time.Duration) func() {
	hidden, how := map[*sim.Archive]map[string][]byte{}, r.Rand.IntN(3)
	each := func(do func(*sim.Archive)) func(*machine) {
		return func(m *machine) {
			if a, ok := m.Archiving.Archive.(*sim.Archive); ok {
				do(a)
			}
		}
	}
	return r.strike("", r.diskOwners(), each(func(a *sim.Archive) {
		if a.Down, a.Lying = how == 0, how == 1; how == 2 {
			hidden[a], a.Files = a.Files, map[string][]byte{}
		}
	}), each(func(a *sim.Archive) {
		a.Down, a.Lying = false, false
		maps.Copy(a.Files, hidden[a])
	}))
}

// archiving is what storage nodes put in their archives. Shards go there from tight disks, while no pack is made.
type archiving string

const stripes, shards archiving = "stripes", "shards"

func eachArchiving(t *testing.T, test func(*testing.T, archiving)) {
	for _, a := range []archiving{stripes, shards} {
		t.Run(string(a), func(t *testing.T) {
			t.Parallel()
			test(t, a)
		})
	}
}

func (a archiving) equip(m *machine, archive node.Archive) {
	m.Archiving = node.Archiving{Archive: archive, SegmentBytes: 8 << 10, Packing: node.Packing{RangeSlots: 32, Patience: 2 * time.Second}}
	if a == shards && m.ID.Role == wire.RoleStorage {
		m.Tight, m.Archiving.Packing.RangeSlots = true, 1
	}
}

func (a archiving) begin(r *run) {
	if a == shards {
		r.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
			if _, is := m.(*wire.PackOffers); is {
				return nil
			}
			return r.filter(from, to, m)
		}
	}
}

// newArchivingRun has liars and traffic, and an archive for each node.
func newArchivingRun(a archiving, seed uint64, log io.Writer) (*run, []*sim.Archive) {
	r := newRun(seed, log)
	a.begin(r)
	r.calmAt = 16 * time.Second // for segments to settle and move
	r.castLiars()
	r.addNodes()
	var archives []*sim.Archive
	for _, m := range r.machines {
		archives = append(archives, sim.NewArchive())
		a.equip(m, archives[len(archives)-1])
	}
	r.scheduleTraffic()
	return r, archives
}

// diskStorm is a run with archives whose only faults, beside its liars, are those of disks.
func diskStorm(a archiving, seed uint64, log io.Writer) (result *Result, archived int) {
	r, archives := newArchivingRun(a, seed, log)
	for range 16 {
		f, at := pick(r, diskFaults...), 50*ms+r.Upto(r.calmAt-100*ms)
		lasts := min(r.Upto(pick(r, 50*ms, 400*ms, 3*time.Second)), r.calmAt-at-ms)
		r.After(at, func() {
			r.note("%s begins, for %v", f.name, lasts)
			r.After(lasts, f.begin(r, lasts))
		})
	}
	r.supervise()
	r.auditCheckpoints()
	if r.RunUntil(r.calmAt, r.broken); r.recovers() {
		r.inspect()
	}
	for _, a := range archives {
		archived += len(a.Files)
	}
	return r.result, archived
}

func TestStormsOfDiskFaults(t *testing.T) { eachArchiving(t, stormDisks) }

func stormDisks(t *testing.T, a archiving) {
	seeds := *diskSeeds
	if testing.Short() {
		seeds = 2
	}
	var archived atomic.Int64
	t.Cleanup(func() { require.Positive(t, archived.Load()) })
	for seed := uint64(1); seed <= seeds; seed++ {
		if newRun(seed, nil).drops.alone { // its batches live so long that a wiped node is not ready within the calm
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var log io.Writer
			if *diskLog {
				log = t.Output()
			}
			result, files := diskStorm(a, seed, log)
			archived.Add(int64(files))
			require.Empty(t, result.Violations, result.Setup)
		})
	}
}
