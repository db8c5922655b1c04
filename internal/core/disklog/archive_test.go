package disklog_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var catalogs = []string{dir + "/archived.v1", dir + "/archived-copy.v1"}

// keeper is a node whose log has an archive. A segment holds three blockRecords.
type keeper struct {
	owner
	*sim.World
	t          *testing.T
	node       *sim.Node
	archive    *sim.Archive
	archiver   *disklog.Archiver
	pinned     bool // nothing may be moved
	suspects   []disklog.Segment
	renumbered int
	noGuessing bool
	takesUp    bool
	copied     bool
}

func newKeeper(t *testing.T, seed uint64) *keeper {
	k := addKeeper(t, sim.NewWorld(seed, network), wire.NodeID{Role: wire.RoleStorage})
	k.start()
	return k
}

func addKeeper(t *testing.T, world *sim.World, seat wire.NodeID) *keeper {
	k := &keeper{World: world, t: t, archive: sim.NewArchive()}
	k.node = k.Add(seat, func(cfg node.Config) (core node.Core, err error) {
		opts := disklog.Options{Copied: k.copied, NoGuessing: k.noGuessing, KeptErasOnly: k.noGuessing, Renumbering: func() error { k.renumbered++; return nil }}
		if k.owner.Log, err = disklog.OpenArchived(cfg, "log", opts); err == nil {
			archive := func() { k.archiver = disklog.NewArchiver(cfg, k.owner.Log, disklog.WatchRoom(cfg, 0), k) }
			if k.archiver = nil; k.takesUp {
				disklog.TakeUp(cfg, k.owner.Log, archive)
			} else {
				archive()
			}
		}
		return &k.owner, err
	})
	k.node.Archiving = node.Archiving{Archive: k.archive, SegmentBytes: 3 * 4096}
	return k
}

func (k *keeper) start() { require.NoError(k.t, k.node.Start()) }

func (k *keeper) Movable(disklog.Segment) bool { return !k.pinned }

func (k *keeper) Suspect(stretches []disklog.Stretch) {
	for _, s := range stretches {
		k.suspects = slices.AppendSeq(k.suspects, s.Segments())
	}
}

// write also gives the archiver time to move what is sealed.
func (k *keeper) write(letters string) {
	put(k.t, k.owner.Log, blockRecords(letters)...)
	k.Run(3 * time.Second)
}

func (k *keeper) all() string { return outline(k.t, k.WithArchive()) }

func (k *keeper) alarms() float64 {
	families, err := k.node.Metrics.Gather()
	require.NoError(k.t, err)
	for _, f := range families {
		if strings.HasSuffix(f.GetName(), "archive_damaged_segments_total") {
			return f.GetMetric()[0].GetCounter().GetValue()
		}
	}
	panic("no such metric")
}

func (k *keeper) zero(paths ...string) {
	for _, path := range paths {
		k.node.Disk.WriteFile(path, make([]byte, len(k.node.Disk.ReadFile(path))))
	}
}

func TestAnOldDiskReplacesNothingInTheArchive(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("a")
	snapshot := k.node.Backup()
	k.write("bcd")
	before, newer := maps.Clone(k.archive.Files), k.node.Backup()
	require.Len(t, before, 1)

	k.node.Rewind(snapshot)
	k.start()
	k.write("x")
	require.Equal(t, "ax", k.all())
	require.Len(t, k.archive.Files, 2)
	for name, data := range before {
		require.True(t, bytes.Equal(data, k.archive.Files[name]), name)
	}

	k.node.Rewind(newer)
	k.start()
	require.Equal(t, "abcd", k.all())
}

func TestTheRecordsOfAShortenedFileAreRead(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcd")
	for name, data := range k.archive.Files {
		k.archive.Files[name] = data[:4096]
	}
	require.Equal(t, "a!d", k.all())
}

func TestNoCrashDuringAMoveLosesAnEarlierEntry(t *testing.T) {
	for seed := range uint64(100) {
		k := newKeeper(t, seed)
		want := ""
		for range 6 {
			k.pinned = true
			k.write("abcd")
			want, k.pinned = want+"abcd", false
			k.node.CrashAtLaterSync(k.Rand.IntN(3))
			k.Run(3 * time.Second)
			k.node.Crash()
			k.start()
			k.Run(3 * time.Second)
			require.Empty(t, k.suspects, "seed %d", seed)
		}
		require.Equal(t, want, k.all(), "seed %d", seed)
	}
}

func TestEachCopyOfTheCatalogMendsTheOther(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefg")
	for _, path := range catalogs {
		k.node.Kill()
		k.zero(path)
		k.start()
		k.write("")
		require.Equal(t, "abcdefg", k.all())
		require.Empty(t, k.suspects)
	}
}

func TestALostCatalogIsMadeAgainFromTheArchive(t *testing.T) {
	for name, lose := range map[string]func(*keeper){
		"zeroed": func(k *keeper) { k.zero(catalogs...) },
		"deleted": func(k *keeper) {
			for _, path := range catalogs {
				require.NoError(t, k.node.Disk.FS.Remove(path))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, 1)
			k.write("abcdefg")
			k.node.Kill()
			lose(k)
			k.archive.Down = true
			k.start()
			_, err := k.WithArchive().Read(disklog.Segment(1).Start())
			require.ErrorIs(t, err, disklog.ErrUnreachable)
			k.archive.Down = false
			require.Equal(t, "abcdefg", k.all())
			k.Run(2 * time.Minute)
			require.Equal(t, []disklog.Segment{1, 2}, k.suspects, "only the owner can tell that they are the right files")

			k.suspects = nil
			k.node.Crash()
			k.start()
			k.write("")
			require.Empty(t, k.suspects)
			require.Equal(t, "abcdefg", k.all())
		})
	}
}

func TestASearchTakesTheLatestDisksFiles(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefg")
	k.node.Wipe()
	k.start()
	k.write("ABCDEFG")
	k.node.Kill()
	k.zero(catalogs...)
	k.start()
	require.Equal(t, "ABCDEFG", k.all())
}

func TestADroppedSegmentRaisesNoAlarm(t *testing.T) {
	for _, hadArchive := range []bool{true, false} {
		k := newKeeper(t, 1)
		k.node.Kill()
		if k.pinned = true; !hadArchive {
			k.node.Archiving.Archive = nil
		}
		k.start()
		k.write("abcdefg")
		require.NoError(t, k.Drop(1))
		k.node.Kill()
		k.node.Archiving.Archive, k.pinned = k.archive, false
		k.start()
		k.Run(10 * time.Minute)
		require.Len(t, k.archive.Files, 1)
		require.Zero(t, k.alarms())
		require.True(t, k.archiver.Vouches())
		require.Equal(t, "defg", k.all())
	}
}

func TestALostArchiveIsReportedWholeAndSoon(t *testing.T) {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", 150) + "d")
	require.True(t, k.archiver.Vouches())
	require.Len(t, k.archive.Files, 150)
	clear(k.archive.Files)
	for len(k.suspects) == 0 {
		k.Run(10 * time.Microsecond)
		require.Less(t, k.Elapsed(), 10*time.Second)
	}
	for len(k.suspects) < 150 {
		require.False(t, k.archiver.Vouches())
		k.Run(10 * time.Microsecond)
		require.Less(t, k.Elapsed(), 10*time.Second)
	}
	k.Run(10 * time.Minute)
	require.True(t, k.archiver.Vouches())
	require.EqualValues(t, 150, k.alarms(), "one for each")
}

func TestASilentArchiveIsNotVouchedFor(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcd")
	k.archive.Down = true
	k.Run(30 * time.Second)
	require.False(t, k.archiver.Vouches())
	k.archive.Down = false
	k.Run(6 * time.Second)
	require.True(t, k.archiver.Vouches())
	require.Empty(t, k.suspects)
}

func sorted(letters string) string { return string(slices.Sorted(slices.Values([]rune(letters)))) }

func TestFilesOfTwoDisksAreAllRead(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefg")
	k.node.Wipe()
	k.start()
	k.write("hijklmn")
	k.node.Wipe()
	require.NoError(t, k.node.Disk.FS.MkdirAll(dir, 0o700))
	for name, data := range k.archive.Files {
		k.node.Disk.WriteFile(sim.Dir+"/"+name, data)
	}
	for range 2 {
		k.start()
		k.write("z")
		require.Equal(t, "abcdefhijklm", strings.TrimRight(sorted(k.all()), "z"))
		require.Equal(t, 1, k.renumbered)
		k.node.Kill()
	}
}

func TestAFileDoesNotTakeTheNumberOfAnArchivedOne(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcd")
	earlier := maps.Clone(k.archive.Files)
	k.node.Wipe()
	k.start()
	k.write("efgh")
	k.node.Kill()
	for name, data := range earlier {
		k.node.Disk.WriteFile(sim.Dir+"/"+name, data)
	}
	k.start()
	k.write("z")
	require.Equal(t, "efghabcz", k.all())
	require.Equal(t, 1, k.renumbered)
}

func TestOnlyALogWithNothingArchivedOpensWithoutItsArchive(t *testing.T) {
	k := newKeeper(t, 1)
	opensWithout := func() bool {
		k.node.Kill()
		k.node.Archiving.Archive = nil
		err := k.node.Start()
		k.node.Kill()
		k.node.Archiving.Archive = k.archive
		k.start()
		return err == nil
	}
	k.pinned = true
	k.write("abcdefg")
	require.NoError(t, k.Drop(1))
	require.True(t, opensWithout())
	k.pinned = false
	k.write("")
	require.False(t, opensWithout())
	k.zero(catalogs...)
	require.False(t, opensWithout())
}
