package pebblekv

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/kv"
)

// retryFullEvery is how often a full disk is tried again.
const retryFullEvery = 250 * time.Millisecond

// waitingFS has writes to a full disk wait for room. Pebble panics if some of its writes fail.
type waitingFS struct {
	vfs.FS
	log     *slog.Logger
	waiting *atomic.Int32 // operations
}

func (fs waitingFS) hasRoom(dir string) bool {
	usage, err := fs.GetDiskUsage(dir)
	return err != nil || usage.AvailBytes >= kv.MinRoomBytes
}

// retry repeats an operation for as long as it finds the disk full.
func (fs waitingFS) retry(operation func() error) error {
	for tries := 0; ; tries++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		if tries == 0 {
			fs.waiting.Add(1)
			defer fs.waiting.Add(-1)
			fs.log.Warn("a store waits for room on the disk", "error", err)
		}
		time.Sleep(retryFullEvery)
	}
}

func (fs waitingFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, mode) })
}

func (fs waitingFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

func (fs waitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := fs.retry(func() (err error) {
		file, err = fs.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	if strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") { // Pebble makes these again after a failure
		return waitingFile{file, fs}, nil
	}
	return &vitalFile{waitingFile: waitingFile{file, fs}}, nil
}

func (fs waitingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return waitingDir{dir, fs}, nil
}

type waitingDir waitingFile

func (d waitingDir) Sync() error { return d.fs.retry(d.File.Sync) }

type waitingFile struct {
	vfs.File
	fs waitingFS
}

func (f waitingFile) Write(data []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

// vitalFile also waits at a sync, which is where NFS finds the disk full. The system may have dropped the bytes of a sync that
// failed, so they are written again.
type vitalFile struct {
	waitingFile
	synced   int64
	unsynced []byte
}

func (f *vitalFile) Write(data []byte) (int, error) {
	before := len(f.unsynced)
	f.unsynced = append(f.unsynced, data...) // a write may change its argument
	written, err := f.waitingFile.Write(data)
	f.unsynced = f.unsynced[:before+written]
	return written, err
}

func (f *vitalFile) Sync() error {
	failed := false
	err := f.fs.retry(func() error {
		if failed {
			if _, err := f.WriteAt(slices.Clone(f.unsynced), f.synced); err != nil {
				return err
			}
		}
		failed = true
		return f.File.Sync()
	})
	if err == nil {
		f.synced, f.unsynced = f.synced+int64(len(f.unsynced)), nil
	}
	return err
}
