package disklog

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestADiskWithoutInodesIsFull(t *testing.T) {
	var room *Room
	n := sim.NewWorld(1, sim.NewNetwork(sim.SmallShape)).Add(wire.NodeID{Role: wire.RoleStorage},
		func(cfg node.Config) (node.Core, error) {
			room = WatchRoom(cfg, 1<<20)
			return nil, os.ErrClosed // only the room is needed
		})
	require.ErrorIs(t, n.Start(), os.ErrClosed)
	for _, files := range []uint64{0, 1000} {
		room.note(space{vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, files, true})
		require.Equal(t, files == 0, room.Full())
	}

	var stat syscall.Statfs_t
	dir := t.TempDir()
	require.NoError(t, syscall.Statfs(dir, &stat))
	require.Equal(t, stat.Files == 0, measure(vfs.Default, dir).files == math.MaxUint64)
}

func TestTheCatalogKeepsRoomForItsNextEntries(t *testing.T) {
	dir := t.TempDir()
	probe, err := vfs.Default.Create(filepath.Join(dir, "probe"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer probe.Close()
	var stat syscall.Stat_t
	if probe.Preallocate(0, spareBytes) != nil || syscall.Fstat(int(probe.Fd()), &stat) != nil || stat.Blocks*512 < spareBytes {
		t.Skip("this file system cannot set room aside")
	}
	var c catalog
	require.NoError(t, c.open(vfs.Default, dir, true))
	defer c.close()
	for _, entries := range []Segment{0, blockEntries, 2 * blockEntries, 3 * blockEntries} {
		if entries > 0 {
			require.NoError(t, c.set(entries, listing{size: 1}))
		}
		for _, name := range catalogNames {
			require.NoError(t, syscall.Stat(filepath.Join(dir, name), &stat))
			require.EqualValues(t, entries*entryBytes, stat.Size)
			require.Greater(t, stat.Blocks*512, stat.Size)
		}
	}
}
