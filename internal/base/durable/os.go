package durable

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/system"
)

// OS is the real file system. The functions of this file use it directly, since a vfs.FS cannot give a file a mode.
var OS = vfs.Default

// CreateFile creates a file durably. If the path is taken, the error wraps fs.ErrExist. A crash leaves the whole file or
// none, unless the file system has no hard links.
func CreateFile(path string, data []byte, mode os.FileMode) error {
	draft := draftOf(path)
	if err := writeNew(draft, data, mode); err != nil {
		return err
	}
	err := os.Link(draft, path)
	if removal := os.Remove(draft); errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		err = errors.Join(writeNew(path, data, mode), removal)
	} else if err == nil {
		err = removal
	}
	if err != nil {
		return err
	}
	return SyncDir(OS, filepath.Dir(path))
}

func draftOf(path string) string { return path + "." + rand.Text() + ".draft" }

// WriteFile creates or replaces a file durably. A crash leaves the old content or the new, and so do several
// processes that write it at once.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	return WriteFileWith(path, mode, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteFileWith is WriteFile for content that fill writes.
func WriteFileWith(path string, mode os.FileMode, fill func(*os.File) error) error {
	draft := draftOf(path)
	file, err := system.Create(draft, mode)
	if err != nil {
		return err
	}
	if err := finish(OS, draft, file, fill(file)); err != nil {
		return err
	}
	return Rename(OS, draft, path)
}

func writeNew(path string, data []byte, mode os.FileMode) error {
	file, err := system.Create(path, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return finish(OS, path, file, err)
}
