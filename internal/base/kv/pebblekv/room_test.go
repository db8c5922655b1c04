package pebblekv

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// lateFS finds out only at a manifest's sync that it is full, as NFS does, and then drops what was to be synced.
type lateFS struct {
	vfs.FS
	full *atomic.Bool // until one sync has failed
}

type lateFile struct {
	vfs.File
	full   *atomic.Bool
	synced int64
}

func (fs lateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		return file, err
	}
	return &lateFile{File: file, full: fs.full}, nil
}

func (f *lateFile) Sync() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if f.full.Swap(false) {
		_, _ = f.WriteAt(make([]byte, info.Size()-f.synced), f.synced)
		return syscall.ENOSPC
	}
	f.synced = info.Size()
	return f.File.Sync()
}

func TestADiskThatIsFullOnlyAtASyncLosesNothing(t *testing.T) {
	disk := lateFS{vfs.NewMem(), new(atomic.Bool)}
	s := open(t, disk)
	for number := range uint32(2) {
		require.NoError(t, commit(s, number+1))
		disk.full.Store(true)
		require.NoError(t, s.Flush())
		require.False(t, disk.full.Load())
	}
	require.NoError(t, s.Close())
	s = open(t, disk)
	require.EqualValues(t, 2, batches(t, s))
	require.NoError(t, s.Close())
}
