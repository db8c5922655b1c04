package disklog_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
)

// forgetful is a page cache over a disk that, like Linux, never again tries the writes of a sync that failed.
type forgetful struct {
	vfs.FS
	failing      bool
	dirty, saved map[int64]byte
}

type forgetfulFile struct {
	vfs.File
	fs *forgetful
}

func (f *forgetful) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, c)
	return forgetfulFile{file, f}, err
}

func (f *forgetful) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, c)
	return forgetfulFile{file, f}, err
}

func (f forgetfulFile) WriteAt(data []byte, offset int64) (int, error) {
	for i, b := range data {
		f.fs.dirty[offset+int64(i)] = b
	}
	return f.File.WriteAt(data, offset)
}

func (f forgetfulFile) SyncData() error {
	defer clear(f.fs.dirty)
	if f.fs.failing {
		return errors.New("injected")
	}
	for offset, b := range f.fs.dirty {
		f.fs.saved[offset] = b
	}
	return nil
}

func TestWhatAFailedSyncLeftIsOnDiskAfterARestart(t *testing.T) {
	disk := &forgetful{FS: vfs.NewMem(), dirty: map[int64]byte{}, saved: map[int64]byte{}}
	l, err := disklog.Open(disk, "/log", disklog.Options{})
	require.NoError(t, err)
	put(t, l, "first")
	require.NoError(t, l.Sync())
	_, err = l.Append([]byte("second"), []byte("third"))
	require.NoError(t, err)
	disk.failing = true
	require.Error(t, l.Sync())

	disk.failing = false
	l, err = disklog.Open(disk, "/log", disklog.Options{})
	require.NoError(t, err)
	require.Len(t, replay(t, l, 0), 3)
	for offset := range int64(l.End() - l.End().Segment().Start()) {
		require.Contains(t, disk.saved, offset)
	}
}
