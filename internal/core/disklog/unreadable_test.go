package disklog_test

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/testing/sim"
)

// locking lists some files in full, and refuses to read them.
type locking struct {
	node.Archive
	locked map[string]bool
	tells  bool // in its list
}

func (a locking) Get(name string, offset int64, length int) ([]byte, error) {
	if a.locked[path.Base(name)] {
		return nil, fs.ErrPermission
	}
	return a.Archive.Get(name, offset, length)
}

func (a locking) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	for i := range files {
		files[i].Locked = a.tells && a.locked[files[i].Name]
	}
	return files, err
}

// restartLocked starts a node again whose archive of 150 files refuses these.
func restartLocked(t *testing.T, tells bool, segments []disklog.Segment) *keeper {
	k := restartedWithout(t, 150, -1)
	k.node.Kill()
	names, archive := slices.Sorted(maps.Keys(k.archive.Files)), locking{k.archive, map[string]bool{}, tells}
	for _, segment := range segments {
		archive.locked[path.Base(names[segment-1])] = true
	}
	k.node.Archiving.Archive = archive
	k.start()
	return k
}

func run(first, last disklog.Segment) []disklog.Segment {
	return slices.Collect(disklog.Stretch{From: first.Start(), To: (last + 1).Start()}.Segments())
}

func (k *keeper) suspected() []disklog.Segment {
	return slices.Compact(slices.Sorted(slices.Values(k.suspects)))
}

func TestAStartVouchesForNoFileThatIsListedAsLocked(t *testing.T) {
	for _, locked := range [][]disklog.Segment{{70}, {2, 149}, run(20, 50)} {
		k := restartLocked(t, true, locked)
		require.True(t, k.RunUntil(30*time.Second, k.archiver.Vouches))
		require.Equal(t, locked, k.suspected())
	}
}

func TestAStartVouchesForNoOldFilesThatHaveGoneCold(t *testing.T) {
	k := restartLocked(t, false, run(1, 5))
	require.True(t, k.RunUntil(time.Minute, k.archiver.Vouches))
	require.Equal(t, run(1, 5), k.suspected())
}

func TestAFileThatOnlyAReadShowsToBeLockedIsReportedSoonAfterAStart(t *testing.T) {
	for _, locked := range []disklog.Segment{2, 70, 150} {
		k := restartLocked(t, false, []disklog.Segment{locked})
		k.Run(21 * time.Second)
		require.Equal(t, []disklog.Segment{locked}, k.suspected())
	}
}

func TestARunOfUnreadableFilesIsReportedTogether(t *testing.T) {
	for _, tells := range []bool{true, false} {
		k := restartLocked(t, tells, run(11, 130))
		k.Run(30 * time.Second)
		require.Equal(t, run(11, 130), k.suspected())
		require.True(t, k.archiver.Vouches())

		k.archive.Down = true
		k.Run(30 * time.Second)
		require.False(t, k.archiver.Vouches(), "the failure of a bad file is no answer")
	}
}

func TestOneBadFileHasAllOthersAskedFor(t *testing.T) {
	k := restartLocked(t, false, nil)
	k.Run(time.Second)
	names := slices.Sorted(maps.Keys(k.archive.Files))
	for _, i := range []int{9, 69, 139} {
		k.node.Archiving.Archive.(locking).locked[path.Base(names[i])] = true
	}
	_, err := k.WithArchive().Read(disklog.Segment(70).Start())
	require.Error(t, err)
	require.True(t, k.RunUntil(20*time.Second, func() bool { return len(k.suspects) > 0 }))
	require.True(t, k.RunUntil(20*time.Second, k.archiver.Vouches))
	require.Equal(t, []disklog.Segment{10, 70, 140}, k.suspected())
}

func TestALargeThrottledArchiveStaysVouchedForWhileEachFileIsAskedFor(t *testing.T) {
	k := restartedWithout(t, 300, -1)
	k.node.Kill()
	k.node.Archiving.Archive = throttled{k.archive, rand.New(rand.NewPCG(2, 2))}
	k.start()
	require.True(t, k.RunUntil(20*time.Second, k.archiver.Vouches))
	require.False(t, k.RunUntil(5*time.Minute, func() bool { return !k.archiver.Vouches() }))
	require.Empty(t, k.suspects)
}

// failingLists fails the first lists, and counts all.
type failingLists struct {
	*sim.Archive
	failures, lists int
}

func (a *failingLists) List(prefix string) ([]node.ArchivedFile, error) {
	if a.lists++; a.lists <= a.failures {
		return nil, errors.New("the list has timed out")
	}
	return a.Archive.List(prefix)
}

// Each such list can take 10 s.
func TestAListThatFailsIsTriedAgainButSeldom(t *testing.T) {
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", 700) + "d")
	restart := func(failures int) (lists int) {
		k.node.Kill()
		archive := &failingLists{Archive: k.archive, failures: failures}
		k.node.Archiving.Archive, k.archive.Gets = archive, 0
		k.start()
		for end := k.Elapsed() + time.Second; !k.archiver.Vouches(); k.Run(10 * time.Microsecond) {
			require.Less(t, k.Elapsed(), end)
		}
		return archive.lists
	}
	require.Equal(t, 2, restart(1))
	require.Less(t, k.archive.Gets, 100)
	require.LessOrEqual(t, restart(1000), 4)
}

func TestAnOutageDuringAReviewCallsForAnother(t *testing.T) {
	k := restartedWithout(t, 150, -1)
	k.node.Kill()
	names := slices.Sorted(maps.Keys(k.archive.Files))
	delete(k.archive.Files, names[20])
	k.node.Archiving.Archive = &downAfterAList{Archive: k.archive}
	k.start()
	k.Run(time.Minute)
	delete(k.archive.Files, names[100])
	k.archive.Down = false
	require.True(t, k.RunUntil(2*time.Second, k.archiver.Vouches))
	require.Equal(t, []disklog.Segment{21, 101}, k.suspected())
}

type downAfterAList struct {
	*sim.Archive
	listed bool
}

func (a *downAfterAList) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	a.Down, a.listed = a.Down || !a.listed, true
	return files, err
}

func TestAStartGetsPastARottenFileThatHasBecomeUnreadable(t *testing.T) {
	k := restartedWithout(t, 3, -1)
	name := slices.Sorted(maps.Keys(k.archive.Files))[1]
	clear(k.archive.Files[name][:100])
	k.Run(5 * time.Minute)
	require.EqualValues(t, 1, k.alarms())
	k.node.Kill()
	k.node.Archiving.Archive, k.suspects = locking{k.archive, map[string]bool{path.Base(name): true}, false}, nil
	k.start()
	require.True(t, k.RunUntil(30*time.Second, k.archiver.Vouches))
	require.Equal(t, []disklog.Segment{2}, k.suspected())
}
