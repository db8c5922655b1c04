package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/durable"
)

// bytesPerSync spreads a copy's writes, so that they do not hold up a log on the same device.
const bytesPerSync = 512 << 10

// Folder is an archive in a folder. It never creates that folder, whose absence may mean that it is not mounted.
type Folder struct {
	FS   vfs.FS
	Root string
}

// reach flattens its error, since a missing root does not say that a file is missing.
func (f Folder) reach() error {
	if _, err := f.FS.Stat(f.Root); err != nil {
		return fmt.Errorf("the archive's folder: %s", err.Error())
	}
	return nil
}

// Put implements node.Archive.
func (f Folder) Put(name string, data *io.SectionReader) error {
	if err := f.reach(); err != nil {
		return err
	}
	path := f.FS.PathJoin(f.Root, name)
	if err := durable.MkdirAll(f.FS, f.FS.PathDir(path), 0o700); err != nil {
		return err
	}
	return durable.Replace(f.FS, path, func(file vfs.File) error {
		spread := vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
		_, err := io.CopyBuffer(spread, data, make([]byte, bytesPerSync))
		return err
	})
}

// Get implements node.Archive.
func (f Folder) Get(name string, offset int64, length int) ([]byte, error) {
	file, err := f.FS.Open(f.FS.PathJoin(f.Root, name))
	if err != nil {
		if unreached := f.reach(); unreached != nil {
			return nil, unreached
		}
		return nil, err
	}
	defer file.Close()
	data := make([]byte, length)
	n, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

// uncancelled is a Folder as a place. A call to a file system cannot be taken back.
type uncancelled struct{ Folder }

func (u uncancelled) put(_ context.Context, name string, data *io.SectionReader) error {
	return u.Put(name, data)
}

func (u uncancelled) get(_ context.Context, name string, offset int64, length int) ([]byte, error) {
	return u.Get(name, offset, length)
}
