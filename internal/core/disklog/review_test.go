package disklog_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/testing/sim"
)

// restartedWithout starts a node again whose archive of so many files has lost one, and returns when it has checked that.
func restartedWithout(t *testing.T, files, lost int) *keeper {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", files) + "d")
	require.Len(t, k.archive.Files, files)
	k.node.Kill()
	if lost >= 0 {
		delete(k.archive.Files, slices.Sorted(maps.Keys(k.archive.Files))[lost])
	}
	k.archive.Gets = 0
	k.start()
	for end := k.Elapsed() + time.Second; !k.archiver.Vouches(); k.Run(10 * time.Microsecond) {
		require.Less(t, k.Elapsed(), end)
	}
	return k
}

func TestAStartChecksTheOldestArchivedFileToo(t *testing.T) {
	for _, files := range []int{1, 2, 64, 65, 103, 150} {
		require.Contains(t, restartedWithout(t, files, 0).suspects, disklog.Segment(1), "of %d", files)
	}
}

func TestANodeVouchesForNoFileThatWasLostBeforeItsStart(t *testing.T) {
	for _, lost := range []int{1, 70, 148} {
		require.Equal(t, []disklog.Segment{disklog.Segment(lost + 1)}, restartedWithout(t, 150, lost).suspects)
	}
}

func TestReadinessWaitsForFewReadsOfTheArchive(t *testing.T) {
	require.LessOrEqual(t, restartedWithout(t, 150, -1).archive.Gets, 2)
}

func TestAFileThatIsLostOrCutWhileTheNodeRunsIsSoonReported(t *testing.T) {
	k := restartedWithout(t, 150, -1)
	names := slices.Sorted(maps.Keys(k.archive.Files))
	delete(k.archive.Files, names[20])
	k.Run(11 * time.Second)
	require.Equal(t, []disklog.Segment{21}, k.suspects)
	k.archive.Files[names[90]] = k.archive.Files[names[90]][:100]
	k.Run(11 * time.Second)
	require.Equal(t, []disklog.Segment{21, 91}, k.suspects)
	require.True(t, k.archiver.Vouches())
}

// unlistable gives an error, or else an empty list.
type unlistable struct {
	*sim.Archive
	err error
}

func (a unlistable) List(string) ([]node.ArchivedFile, error) { return nil, a.err }

func TestWithoutATrueListEveryFileIsAskedFor(t *testing.T) {
	for _, err := range []error{errors.ErrUnsupported, errors.New("slow down"), nil} {
		k := restartedWithout(t, 150, 148)
		k.node.Kill()
		k.suspects, k.node.Archiving.Archive = nil, unlistable{k.archive, err}
		k.start()
		require.True(t, k.RunUntil(time.Second, k.archiver.Vouches))
		require.Equal(t, []disklog.Segment{149}, k.suspects)
	}
}

func TestAnArchiveThatComesBackIsCheckedBeforeItCounts(t *testing.T) {
	k := restartedWithout(t, 150, -1)
	k.archive.Down = true
	k.Run(time.Minute)
	delete(k.archive.Files, slices.Sorted(maps.Keys(k.archive.Files))[100])
	k.archive.Down = false
	require.True(t, k.RunUntil(2*time.Second, k.archiver.Vouches))
	require.Equal(t, []disklog.Segment{101}, k.suspects)
}

func TestAFileThatFailsItsReaderIsSoonReported(t *testing.T) {
	k := restartedWithout(t, 150, -1)
	k.archive.BadByte = map[string]int{slices.Sorted(maps.Keys(k.archive.Files))[40]: 0}
	_, err := k.WithArchive().Read(disklog.Segment(41).Start())
	require.ErrorIs(t, err, disklog.ErrUnreachable)
	k.Run(20 * time.Second)
	require.Equal(t, []disklog.Segment{41}, k.suspects)
}

// throttled fails most reads, whatever their file.
type throttled struct {
	*sim.Archive
	rand *rand.Rand
}

func (a throttled) Get(name string, offset int64, length int) ([]byte, error) {
	if a.rand.IntN(10) < 6 {
		return nil, errors.New("slow down")
	}
	return a.Archive.Get(name, offset, length)
}

func TestAThrottledArchiveIsNoDamage(t *testing.T) {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", 20) + "d")
	k.node.Kill()
	k.node.Archiving.Archive = throttled{k.archive, rand.New(rand.NewPCG(1, 1))}
	k.start()
	k.Run(time.Minute)
	require.False(t, k.RunUntil(30*time.Minute, func() bool { return !k.archiver.Vouches() }))
	require.Empty(t, k.suspects)
}

func TestTheLossOfAFileThatHadOneBadRecordIsReported(t *testing.T) {
	k := restartedWithout(t, 150, -1)
	k.pinned = true
	k.write("ABCD")
	path := k.node.Disk.Files()[0]
	data := k.node.Disk.ReadFile(path)
	data[100] ^= 1
	k.node.Disk.WriteFile(path, data)
	k.pinned = false
	k.Run(20 * time.Second)
	damaged := slices.Compact(k.suspects)
	require.Len(t, damaged, 1)

	k.suspects = nil
	delete(k.archive.Files, slices.Sorted(maps.Keys(k.archive.Files))[damaged[0]-1])
	k.Run(11 * time.Second)
	require.Equal(t, damaged, k.suspects)
	require.EqualValues(t, 1, k.alarms())
}

func TestSegmentsWithoutFilesDoNotAnswerForTheArchive(t *testing.T) {
	for name, dropped := range map[string]int{"some are kept on the disk before a dropped one": 1, "many were dropped": 640} {
		t.Run(name, func(t *testing.T) {
			k := restartedWithout(t, 3, -1)
			k.pinned = true
			put(t, k.owner.Log, blockRecords("ef")...)
			if dropped == 1 {
				k.write("ghijkl")
			}
			for range dropped {
				k.write("mno")
				onDisk := k.Segments()
				require.NoError(t, k.Drop(onDisk[len(onDisk)-2]))
			}
			k.Run(time.Minute)
			require.True(t, k.archiver.Vouches())
			k.archive.BadByte = map[string]int{}
			for name, data := range k.archive.Files { // it still lists them
				k.archive.BadByte[name] = len(data) - 1
			}
			require.True(t, k.RunUntil(27*time.Second, func() bool { return !k.archiver.Vouches() }))
			k.archive.BadByte = nil
			require.True(t, k.RunUntil(5*time.Second, k.archiver.Vouches))
		})
	}
}
