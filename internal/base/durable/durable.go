// Package durable creates files and folders so that they survive a power cut.
//
// Syncing a file saves its content. Its name is an entry of its folder, which must be synced too, and the same holds
// for a new folder and its parent (fsync(2)).
package durable

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the creation, renaming and removal of a folder's entries durable.
func SyncDir(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// MkdirAll creates a folder and its missing parents durably.
func MkdirAll(fs vfs.FS, dir string, mode os.FileMode) error {
	dir = fs.PathJoin(dir) // without a final slash
	parent := fs.PathDir(dir)
	if info, err := fs.Stat(dir); err == nil && info.IsDir() {
		// A process may have made it and died before the sync. If the parent cannot be synced, it was not one of ours.
		err = SyncDir(fs, parent)
		if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil
		}
		return err
	}
	if parent != dir {
		if err := MkdirAll(fs, parent, mode); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, mode); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Rename moves a file or a folder within its parent, durably.
func Rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(to))
}

// Write creates a file with what fill writes. That makes its content durable. Its name needs a SyncDir, which
// several files can share.
func Write(fs vfs.FS, path string, fill func(vfs.File) error) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return finish(fs, path, file, fill(file))
}

// Replace creates or replaces a file durably. A crash leaves the old content or the new. One process may use a path.
func Replace(fs vfs.FS, path string, fill func(vfs.File) error) error {
	draft := path + ".draft"
	if err := Write(fs, draft, fill); err != nil {
		return err
	}
	return Rename(fs, draft, path)
}

type syncCloser interface {
	io.Closer
	Sync() error
}

// finish syncs and closes a new file. It removes one that could not be written whole.
func finish(fs vfs.FS, path string, file syncCloser, err error) error {
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(path))
	}
	return nil
}
