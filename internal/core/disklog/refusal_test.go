package disklog_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
)

// refuse fails one kind of call on the files whose paths have a part.
func (k *keeper) refuse(kind errorfs.OpKind, part string) {
	k.node.DiskFault = func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, part) {
			return syscall.EIO
		}
		return nil
	}
}

func TestNoEntryIsWrittenOverWhileItCannotBeRead(t *testing.T) {
	for name, harm := range map[string]func(*keeper){
		"both copies": func(k *keeper) { k.refuse(errorfs.OpFileReadAt, "archived") },
		"the only sound copy": func(k *keeper) {
			k.zero(catalogs[1])
			k.refuse(errorfs.OpFileReadAt, catalogs[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, 1)
			k.write("abcdefg")
			before := k.node.Disk.ReadFile(catalogs[0])
			harm(k)
			k.write("hij")
			require.Equal(t, "abcdefghij", k.all(), "the archive's own list serves meanwhile")
			k.node.DiskFault = nil
			k.Run(2 * time.Minute)
			require.Len(t, k.Segments(), 1, "moves go on")
			require.Empty(t, k.suspects)
			for _, path := range catalogs {
				require.Equal(t, before, k.node.Disk.ReadFile(path)[:len(before)])
			}
		})
	}
}

func TestOneUnreadableCopyOfTheCatalogStopsNothing(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefg")
	k.refuse(errorfs.OpFileReadAt, catalogs[0])
	k.node.Kill()
	k.start()
	k.write("hijk")
	require.Len(t, k.Segments(), 1)
	require.Equal(t, "abcdefghijk", k.all())
	require.True(t, k.archiver.Vouches())
}

func TestAFileOfUnknownSizeKeepsItsNumber(t *testing.T) {
	k := newKeeper(t, 1)
	k.refuse(errorfs.OpRemove, ".log")
	k.write("abcd") // the first segment is both archived and on the disk
	k.node.Kill()
	k.refuse(errorfs.OpStat, "0000000001-")
	require.ErrorIs(t, k.node.Start(), syscall.EIO)
	k.node.DiskFault = nil
	k.start()
	require.Zero(t, k.renumbered)
	require.Equal(t, "abcd", k.all())
}

func TestAnArchivedFileThatStaysUnreadableIsReported(t *testing.T) {
	for name, offset := range map[string]int{"at its end": -1, "within": 5000} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, 1)
			k.write("abcdefghijklm")
			files := slices.Sorted(maps.Keys(k.archive.Files))
			size := len(k.archive.Files[files[1]])
			k.archive.BadByte = map[string]int{files[1]: (size + offset) % size}
			k.Run(10 * time.Minute)
			require.Equal(t, []disklog.Segment{2}, slices.Compact(k.suspects))
			require.Contains(t, k.all(), "?", "so that the owner gets another copy")
			require.True(t, k.archiver.Vouches())

			delete(k.archive.Files, files[3])
			k.Run(30 * time.Second)
			require.Contains(t, k.suspects, disklog.Segment(4))
			k.archive.BadByte = nil
			require.Equal(t, "abcdefghi!m", k.all())
		})
	}
}

func TestALongOutageOfTheArchiveIsNoDamage(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefghijklm")
	for range 5 {
		k.archive.Down = true
		k.Run(10 * time.Minute)
		k.archive.Down = false
		k.Run(10 * time.Second)
	}
	require.Empty(t, k.suspects)
}

func TestSegmentsMoveOnPastABlockThatIsBadInBothCatalogs(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefg")
	k.refuse(errorfs.OpFileReadAt, "archived")
	k.write("hij")
	k.Run(10 * time.Minute)
	require.Equal(t, "abcdefghij", k.all())
	require.Len(t, k.Segments(), 1)
	require.True(t, k.archiver.Vouches())
}

// spoil has the disk refuse these copies of the catalog. Writes fail too, as for a part of a bad sector.
func (k *keeper) spoil(paths ...string) {
	k.node.DiskFault = func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileWriteAt) && slices.Contains(paths, op.Path) {
			return syscall.EIO
		}
		return nil
	}
}

func TestABlockThatIsBadInBothCatalogsIsMadeAgain(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcdefg")
	k.pinned = true
	k.write("hijklm")
	k.pinned = false
	k.node.Kill()
	k.spoil(catalogs...)
	k.start()
	require.True(t, k.RunUntil(30*time.Second, k.archiver.Vouches))
	require.Equal(t, []disklog.Segment{1, 2}, k.suspected(), "only the owner can tell that they are the right files")
	k.Run(2 * time.Minute)
	require.Len(t, k.Segments(), 1)

	k.suspects, k.node.Archiving.Archive = nil, unlistable{k.archive, errors.ErrUnsupported}
	for range 2 { // and then with a sound disk
		k.node.Crash()
		k.start()
		require.True(t, k.RunUntil(time.Second, k.archiver.Vouches))
		require.Equal(t, "abcdefghijklm", k.all())
		require.Empty(t, k.suspects)
		k.spoil()
	}
	require.NotContains(t, strings.Join(k.node.Disk.Files(), " "), "archived-from")
}

func TestALongRefusalOfTheCatalogLosesNoEntry(t *testing.T) {
	for seed := range uint64(20) {
		k := newKeeper(t, seed)
		k.node.Kill()
		k.node.Archiving.Archive = unlistable{k.archive, errors.ErrUnsupported}
		k.start()
		k.write("abcdefg")
		k.refuse(errorfs.OpFileReadAt, "archived")
		k.write("hijklm")
		k.Run(time.Minute)
		require.Len(t, k.Segments(), 1)
		_, err := k.WithArchive().Read(disklog.Segment(1).Start())
		require.ErrorIs(t, err, disklog.ErrUnreadable, "which lets nobody forget the record")

		k.node.DiskFault = nil
		k.node.CrashAtLaterSync(k.Rand.IntN(4))
		k.Run(5 * time.Minute)
		k.node.Crash()
		k.start()
		k.write("")
		require.Equal(t, "abcdefghijklm", k.all(), "seed %d", seed)
	}
}

func TestSegmentsMoveOnPastABlockThatTakesNoWritesInOneCatalog(t *testing.T) {
	for _, path := range catalogs {
		k := newKeeper(t, 1)
		k.write("abcdefg")
		k.spoil(path)
		k.write("hijklm")
		require.Len(t, k.Segments(), 1)
		k.node.Crash()
		k.spoil(catalogs...)
		k.start()
		require.True(t, k.RunUntil(time.Second, k.archiver.Vouches))
		require.Equal(t, "abcdefghijklm", k.all())
		require.Empty(t, k.suspects)
	}
}
