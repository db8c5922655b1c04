package disklog_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/disklog"
	"harborline.example/harborline/internal/knownbug"
)

func (k *keeper) restart() {
	k.Run(time.Second)
	k.node.Kill()
	k.suspects = nil
	k.start()
	k.Run(time.Second)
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
	var broken error
	if k.alarms() == 0 {
		broken = errors.New("the loss raised no alarm")
	}
	knownbug.Shows(t, broken)
}
