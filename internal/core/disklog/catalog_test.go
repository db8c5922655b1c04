package disklog_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A folder of a release has only the first copy, and only that has room set aside.
func TestAFullDiskIsEmptiedThoughTheCatalogsSecondCopyHasNoBlock(t *testing.T) {
	for _, archived := range []string{"a", "abcd"} {
		k := newKeeper(t, 1)
		k.write(archived)
		k.pinned = true
		k.write("efghijk")
		k.node.Kill()
		require.NoError(t, k.node.Disk.FS.RemoveAll(catalogs[1]))
		full := func(path string) {
			k.node.DiskFault = func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, path) {
					return syscall.ENOSPC
				}
				return nil
			}
		}
		full("archived")
		k.pinned = false
		k.start()
		before := len(k.Segments())
		k.Run(10 * time.Second)
		require.Len(t, k.Segments(), before, "no segment leaves without an entry")

		full(catalogs[1])
		k.Run(time.Minute)
		require.Len(t, k.Segments(), 1)

		k.node.DiskFault = nil
		k.write("lmno")
		require.Equal(t, k.node.Disk.ReadFile(catalogs[0]), k.node.Disk.ReadFile(catalogs[1]))
		require.Equal(t, archived+"efghijklmno", k.all())
	}
}
