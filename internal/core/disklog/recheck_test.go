package disklog_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// newCopier keeps four closed segments and an open one on its disk, and has copies of all in its archive.
func newCopier(t *testing.T) (_ *keeper, sound map[string][]byte) {
	t.Parallel()
	k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleSequencer})
	k.copied, k.pinned = true, true
	k.start()
	k.write(strings.Repeat("abc", 4) + "d")
	k.node.Do(k.archiver.CopyToEnd)
	k.Run(3 * time.Second)
	sound = map[string][]byte{}
	for name, data := range k.archive.Files {
		if strings.Contains(name, ".log") {
			sound[name] = bytes.Clone(data)
		}
	}
	require.Len(t, sound, 5)
	return k, sound
}

func TestRottenEarlyCopiesAreReplacedWithinARound(t *testing.T) {
	for name, restarts := range map[string]bool{"in one run": false, "with a start each day": true} {
		t.Run(name, func(t *testing.T) {
			k, sound := newCopier(t)
			for i, name := range slices.Sorted(maps.Keys(sound)) {
				k.archive.Files[name][[]int{100, 0, 5000, 9000, len(sound[name]) - 4096}[i]%len(sound[name])]++
			}
			for range wire.MaxUnreadDays {
				if k.node.Skew += day - 2*time.Minute; restarts {
					k.stayDown(0)
				}
				k.Run(2 * time.Minute)
			}
			for name, data := range sound {
				require.True(t, bytes.Equal(data, k.archive.Files[name]), name)
			}
		})
	}
}

func TestARottenDiskSpoilsNoEarlyCopy(t *testing.T) {
	k, sound := newCopier(t)
	for _, name := range k.node.Disk.Files() {
		if strings.HasSuffix(name, ".log") {
			data := k.node.Disk.ReadFile(name)
			data[100]++
			k.node.Disk.WriteFile(name, data)
		}
	}
	k.passDays(wire.MaxUnreadDays)
	for name, data := range sound {
		require.True(t, bytes.Equal(data, k.archive.Files[name]), name)
	}
}

// That release made no early copies, as this log makes none.
func TestARestoreFromAnArchiveThatOnlyTheLastReleaseWroteHasTheClosedSegments(t *testing.T) {
	k := addKeeper(t, sim.NewWorld(1, network), wire.NodeID{Role: wire.RoleSequencer})
	k.node.Archiving.KeepBytes = 2 * int64(k.node.Archiving.SegmentBytes)
	k.start()
	k.write("abcdefghijklm")
	k.node.Wipe()
	cfg := node.Config{Network: network, Archiving: k.node.Archiving, FS: k.node.Disk.FS, Dir: sim.Dir}
	_, err := disklog.Extend(cfg, "log", disklog.Extension{Fetch: true})
	require.NoError(t, err)
	k.start()
	require.Contains(t, k.all(), "abcdef")
	var broken error
	if !strings.Contains(k.all(), "abcdefghijkl") {
		broken = fmt.Errorf("it has only %q", k.all())
	}
	knownbug.Shows(t, broken)
}
