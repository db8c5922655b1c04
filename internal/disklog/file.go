package disklog

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile replaces a small file durably. A crash leaves the old content or the new.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	draft := path + ".draft"
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(append(appendHeader(nil, formatVersion, 0, headerOf(data, 0)), data...)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// ReadFile returns what WriteFile wrote. The error wraps fs.ErrNotExist or ErrCorrupt if that is lost.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	raw, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	h, ok := parseHeader(raw, formatVersion, 0)
	if !ok || int(h.length) != len(raw)-headerBytes || !h.matches(raw[headerBytes:]) {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, path)
	}
	return raw[headerBytes:], nil
}

// SyncDir makes the creation, renaming and removal of a folder's files durable.
func SyncDir(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
