package disklog_test

import (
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

// billed counts what a bucket charges for. A request for a list gives 1,000 names at most.
type billed struct {
	*sim.Archive
	lists, listed, bytes int
}

func (a *billed) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	a.lists, a.listed = a.lists+max((len(files)+999)/1000, 1), a.listed+len(files)
	return files, err
}

func (a *billed) Get(name string, offset int64, length int) ([]byte, error) {
	data, err := a.Archive.Get(name, offset, length)
	a.bytes += len(data)
	return data, err
}

func TestAnIdleArchiveKeepsToItsBudget(t *testing.T) {
	const budget = 16 << 20
	for seat, mostGets := range map[wire.NodeID]int{{Role: wire.RoleStorage}: 17_400, {Role: wire.RoleExecutor, Chain: 1}: 150} {
		k := addKeeper(t, sim.NewWorld(1, network), seat)
		a := &billed{Archive: k.archive}
		k.node.Archiving = node.Archiving{Archive: a, SegmentBytes: 100 * 4096, ScrubBytes: budget}
		k.start()
		k.write(strings.Repeat("a", 301))
		k.Run(day)
		*a, k.archive.Gets = billed{Archive: k.archive}, 0
		k.Run(day)
		require.InDelta(t, budget/2/(64<<10), a.lists, 10)
		require.InDelta(t, budget/2, a.bytes, 1<<20)
		require.Less(t, k.archive.Gets, mostGets)

		delete(k.archive.Files, slices.Sorted(maps.Keys(k.archive.Files))[1])
		k.Run(12 * time.Minute)
		require.Equal(t, []disklog.Segment{2}, k.suspected())
	}
}

func TestAStartChecksASampleOfALargeArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("archives 40,000 files")
	}
	const files = 40_000
	k := newKeeper(t, 1)
	for range files / 500 {
		k.write(strings.Repeat("abc", 500))
	}
	k.write("d")
	require.Len(t, k.archive.Files, files)
	names, a := slices.Sorted(maps.Keys(k.archive.Files)), &billed{Archive: k.archive}
	restart := func() {
		k.node.Kill()
		*a, k.archive.Gets, k.suspects, k.node.Archiving.Archive = billed{Archive: k.archive}, 0, nil, a
		k.start()
		require.True(t, k.RunUntil(4*time.Second, k.archiver.Vouches))
	}
	restart()
	require.Zero(t, a.lists)
	k.Run(time.Minute)
	require.Less(t, k.archive.Gets, 300)

	// What the sample passes over is found in its turn, and any loss has every file checked.
	delete(k.archive.Files, names[1500])
	k.Run(4 * time.Minute)
	require.Equal(t, []disklog.Segment{1501}, k.suspected())
	restart()
	require.Equal(t, []disklog.Segment{1501}, k.suspected(), "what was found once is asked for at each start")
	require.Zero(t, a.lists)
	delete(k.archive.Files, names[1501])
	for _, inSample := range []int{0, files - 1} {
		kept := k.archive.Files[names[inSample]]
		delete(k.archive.Files, names[inSample])
		restart()
		require.ElementsMatch(t, []disklog.Segment{1501, 1502, disklog.Segment(inSample + 1)}, k.suspected())
		k.archive.Files[names[inSample]] = kept
	}
}

func TestAnEmptiedArchiveIsNoticedThoughTheBudgetIsSpent(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("a")
	for round := range disklog.Segment(4) { // in the later ones, most files are known to be lost
		k.write("bcdefghij")
		k.Run(3 * time.Hour)
		clear(k.archive.Files)
		k.Run(6 * time.Second)
		require.Equal(t, run(1, 3*round+3), k.suspected())
	}
}

func TestTheScrubKeepsPaceWithALargeArchive(t *testing.T) {
	const files = 3000
	k := newKeeper(t, 1)
	k.write(strings.Repeat("abc", files) + "d")
	rotten := k.archive.Files[slices.Sorted(maps.Keys(k.archive.Files))[1500]]
	rotten[len(rotten)/2] ^= 1
	for range 91 { // of each day, only the first minutes are simulated
		k.node.Skew += day
		k.Run(4 * time.Minute)
	}
	require.Equal(t, []disklog.Segment{1501}, k.suspected())
}

// rotsAt returns a keeper of 60 archived files, too large for the budget to read many. Some have just had a bit flipped.
func rotsAt(t *testing.T, segments ...disklog.Segment) *keeper {
	k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleStorage})
	k.node.Archiving.SegmentBytes = 200 * 4096
	k.start()
	k.write(strings.Repeat("a", 60*200+1))
	k.Run(6 * time.Hour) // the budget that it started with is spent
	names := slices.Sorted(maps.Keys(k.archive.Files))
	for _, segment := range segments {
		file := k.archive.Files[names[segment-1]]
		file[len(file)/2] ^= 1
	}
	return k
}

func TestTheFirstRotThatIsFoundHasAllOtherFilesRead(t *testing.T) {
	rotten := []disklog.Segment{6, 18, 30, 42, 54}
	k := rotsAt(t, rotten...)
	require.True(t, k.RunUntil(24*time.Hour, func() bool { return len(k.suspects) > 0 }))
	k.Run(90 * time.Minute)
	require.ElementsMatch(t, rotten, k.suspected())
}

// This is a limit of docs/reference/faults.md: nothing shows rot between two reads.
func TestRotCountsAsHeldUntilItsFileIsRead(t *testing.T) {
	k := rotsAt(t, 30)
	k.Run(time.Hour)
	require.True(t, k.archiver.Vouches())
	require.Empty(t, k.suspected())
	require.InDelta(t, 7*time.Hour, k.archiver.Unread(), float64(time.Minute), "it says how long a file has gone unread")
	k.passDays(90)
	require.Equal(t, []disklog.Segment{30}, k.suspected())
}

// tiered is a bucket under Intelligent-Tiering. It counts the reads of one byte, with which files are asked for.
type tiered struct {
	*sim.Archive
	probes int
}

func (a *tiered) List(prefix string) ([]node.ArchivedFile, error) {
	files, err := a.Archive.List(prefix)
	for i := range files {
		files[i].Locked = true
	}
	return files, err
}

func (a *tiered) Get(name string, offset int64, length int) ([]byte, error) {
	if length == 1 && strings.HasSuffix(name, ".log") {
		a.probes++
	}
	return a.Archive.Get(name, offset, length)
}

func (a *tiered) Peek(name string) int64 {
	if _, frozen := a.BadByte[name]; frozen || a.Down {
		return 0
	}
	return int64(len(a.Files[name]))
}

func TestAFileThatAReadWouldMakeDearerIsOnlyPeekedAt(t *testing.T) {
	k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleStorage})
	a := &tiered{Archive: k.archive}
	k.node.Archiving.Archive = a
	k.start()
	k.write(strings.Repeat("abc", 20) + "d")
	k.restart()
	k.Run(10 * time.Minute)
	require.True(t, k.archiver.Vouches())
	require.Zero(t, a.probes)

	names := slices.Sorted(maps.Keys(a.Files))
	delete(a.Files, names[3])
	a.BadByte = map[string]int{names[7]: len(a.Files[names[7]]) - 1}
	k.Run(time.Minute)
	require.Equal(t, []disklog.Segment{4, 8}, k.suspected(), "a lost file, and one that must be restored before a read")
	a.Down = true
	k.Run(30 * time.Second)
	require.False(t, k.archiver.Vouches())
}
