package disklog_test

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/testing/sim"
)

func (k *keeper) restart() {
	k.Run(time.Second)
	k.node.Kill()
	k.suspects = nil
	k.start()
	k.Run(time.Second)
}

func TestABackupDoesNotCountOnFilesThatWereLostBeforeIt(t *testing.T) {
	k := restartedWithout(t, 5, -1)
	extend := func() error {
		cfg := node.Config{Network: k.node.Network, FS: k.node.Disk.FS, Dir: sim.Dir, Archiving: k.node.Archiving}
		_, err := disklog.Extend(cfg, "log", disklog.Extension{})
		return err
	}
	loseLastFile := func() {
		k.node.Kill()
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(k.archive.Files)), func(name string) bool { return !disklog.IsSegment(path.Base(name)) })
		delete(k.archive.Files, names[len(names)-1])
	}
	loseLastFile()
	require.ErrorIs(t, extend(), disklog.ErrHollow)
	k.start()
	k.Run(time.Second)
	k.node.Kill()
	require.NoError(t, extend(), "the node had found that loss")
	loseLastFile()
	require.ErrorIs(t, extend(), disklog.ErrHollow)
}

func TestALostFileRaisesOneAlarmHoweverOftenTheNodeStarts(t *testing.T) {
	k := restartedWithout(t, 20, 4)
	require.EqualValues(t, 1, k.alarms())
	k.restart()
	require.Zero(t, k.alarms())
	require.Equal(t, []disklog.Segment{5}, k.suspects, "the owner may not have its records yet")

	delete(k.archive.Files, slices.Sorted(maps.Keys(k.archive.Files))[10])
	k.restart()
	require.EqualValues(t, 1, k.alarms())

	k.zero(dir + "/archived-reported.v1")
	k.restart()
	require.EqualValues(t, 2, k.alarms(), "a damaged record hides none")
}

func TestAFileThatCameBackRaisesTheAlarmWhenItIsLostAgain(t *testing.T) {
	k := restartedWithout(t, 2, -1)
	name := slices.Sorted(maps.Keys(k.archive.Files))[0]
	data := k.archive.Files[name]
	for range 2 {
		delete(k.archive.Files, name)
		k.restart()
		require.EqualValues(t, 1, k.alarms())
		k.archive.Files[name] = data
		k.restart()
		k.Run(3 * time.Minute)
	}
}

func TestFilesThatWereAwayForOneStartRaiseTheAlarmWhenTheyAreLost(t *testing.T) {
	k := restartedWithout(t, 20, -1)
	files := k.archive.Files
	k.archive.Files = map[string][]byte{}
	k.restart()
	require.EqualValues(t, 20, k.alarms())
	k.archive.Files = files
	k.restart()
	k.Run(11 * time.Second)
	delete(files, slices.Sorted(maps.Keys(files))[10])
	k.restart()
	require.EqualValues(t, 1, k.alarms())
}

func TestFilesThatWerePutBackWhileTheNodeRanRaiseTheAlarmWhenTheyAreLost(t *testing.T) {
	k := restartedWithout(t, 20, -1)
	files := k.archive.Files
	k.archive.Files = map[string][]byte{}
	k.restart()
	k.archive.Files = files
	k.Run(30 * time.Second)
	k.node.Kill()
	delete(files, slices.Sorted(maps.Keys(files))[10])
	k.suspects = nil
	k.start()
	k.Run(time.Second)
	require.Equal(t, []disklog.Segment{11}, k.suspects)
	require.EqualValues(t, 1, k.alarms())
}

func TestAFileThatWasPutBackIsReportedAgainWithinOneRun(t *testing.T) {
	k := restartedWithout(t, 20, -1)
	name := slices.Sorted(maps.Keys(k.archive.Files))[10]
	data := k.archive.Files[name]
	for round := range 3 {
		delete(k.archive.Files, name)
		k.Run(11 * time.Second)
		require.EqualValues(t, round+1, k.alarms())
		require.Len(t, k.suspects, round+1)
		k.archive.Files[name] = data
		k.Run(11 * time.Second)
	}
}

func TestADamagedFileRaisesOneAlarmHoweverOftenTheNodeStarts(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"all zeros":    func(data []byte) []byte { return make([]byte, len(data)) },
		"partly zeros": func(data []byte) []byte { return append(make([]byte, 100), data[100:]...) },
		"cut":          func(data []byte) []byte { return data[:4096] },
	} {
		t.Run(name, func(t *testing.T) {
			k := restartedWithout(t, 2, -1)
			file := slices.Sorted(maps.Keys(k.archive.Files))[1]
			k.archive.Files[file] = damage(k.archive.Files[file])
			for _, want := range []float64{1, 0, 0} {
				k.restart()
				k.Run(3 * time.Minute)
				require.Equal(t, want, k.alarms())
				require.Contains(t, k.suspects, disklog.Segment(2))
			}
		})
	}
}

func TestAFileOfZerosThatWasReplacedRaisesTheAlarmWhenItIsLost(t *testing.T) {
	k := restartedWithout(t, 2, -1)
	name := slices.Sorted(maps.Keys(k.archive.Files))[1]
	data := k.archive.Files[name]
	k.archive.Files[name] = make([]byte, len(data))
	k.Run(3 * time.Minute)
	require.EqualValues(t, 1, k.alarms())
	k.archive.Files[name] = data
	k.restart()
	delete(k.archive.Files, name)
	k.Run(11 * time.Second)
	require.EqualValues(t, 1, k.alarms())
}

// The owner may have crashed before it had noted what it was told.
func TestAStartTellsOfKnownRotBeforeItVouches(t *testing.T) {
	for _, rotten := range []int{100, 3 * 4096} {
		k := restartedWithout(t, 2, -1)
		data := k.archive.Files[slices.Sorted(maps.Keys(k.archive.Files))[1]]
		clear(data[:min(rotten, len(data))])
		k.Run(3 * time.Minute)
		require.EqualValues(t, 1, k.alarms())
		k.node.Kill()
		k.suspects = nil
		k.start()
		require.True(t, k.RunUntil(time.Second, k.archiver.Vouches))
		require.Equal(t, []disklog.Segment{2}, k.suspected())
	}
}

// The owner may rely on what it has read, though no list had the file.
func TestALostFileThatWasReadAndWentAgainIsReportedAgain(t *testing.T) {
	k := restartedWithout(t, 20, -1)
	name := slices.Sorted(maps.Keys(k.archive.Files))[10]
	data := k.archive.Files[name]
	delete(k.archive.Files, name)
	k.Run(11 * time.Second)
	k.archive.Files[name], k.suspects = data, nil
	require.NotContains(t, k.all(), "!")
	delete(k.archive.Files, name)
	k.Run(20 * time.Second)
	require.Equal(t, []disklog.Segment{11}, k.suspects)
}

func TestTheLossOfOneOfTwoFilesOfANumberIsReportedAfterALostCatalog(t *testing.T) {
	k := newKeeper(t, 1)
	k.write("abcd")
	earlier := maps.Clone(k.archive.Files)
	k.node.Wipe()
	k.start()
	k.write("wxyz")
	k.node.Kill()
	k.zero(catalogs...)
	k.start()
	k.Run(3 * time.Minute)
	require.Equal(t, "wxyz", k.all())
	k.archive.Files, k.suspects = earlier, nil
	k.Run(3 * time.Minute)
	require.Equal(t, []disklog.Segment{1}, k.suspected())
}
