package observer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

// sizedDisk tells of a usage that is not this machine's.
type sizedDisk struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return d.usage, nil }

func TestStatesGoOnlyWhenTheObserverNeedsTheirRoom(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		total, free uint64
		stateBytes  int64
		left        int
	}{
		"a large disk that others have filled": {250 * gib, 23 * gib, 8 * mib, 3},
		"a small disk that is half free":       {gib, 512 * mib, 8 * mib, 3},
		"a disk that is nearly full":           {250 * gib, 900 * mib, 1, 2},
		"no room for two more checkpoints":     {250 * gib, gib + 15*mib, 8 * mib, 2},
	} {
		t.Run(name, func(t *testing.T) {
			disk := sizedDisk{vfs.Default, vfs.DiskUsage{TotalBytes: c.total, AvailBytes: c.free}}
			s := &states{cfg: node.Config{FS: disk}, dir: t.TempDir(), suffix: "-era", keptAt: time.Now().Add(time.Hour)} // so none is due
			for slot := range wire.Slot(3) {
				require.NoError(t, os.Mkdir(s.path(slot), 0o700))
				require.NoError(t, os.WriteFile(filepath.Join(s.path(slot), "pages"), make([]byte, c.stateBytes), 0o600))
			}
			require.NoError(t, s.tend(6))
			slots, _ := s.list()
			require.Len(t, slots, c.left)
		})
	}
}
