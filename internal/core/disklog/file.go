package disklog

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/durable"
)

const fileVersion = 1

// WriteFile replaces a small file durably. A crash leaves the old content or the new.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	return durable.Replace(fs, path, func(file vfs.File) error {
		_, err := file.Write(append(appendHeader(nil, fileVersion, 0, headerOf(data, 0)), data...))
		return err
	})
}

// Handle is an open file.
type Handle interface{ Fd() uintptr }

// Uncache frees the memory that holds the first bytes of a synced file, which will seldom be read again, so that the system uses the same
// pages for the next.
func Uncache(file Handle, bytes int64) { uncache(file, bytes) }

// ReadFile returns what WriteFile wrote. IsDamage tells whether an error says that it is lost or was never
// written. For a missing file it also wraps fs.ErrNotExist.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, Explain(err)
	}
	defer file.Close()
	raw, err := io.ReadAll(file)
	if err != nil {
		return nil, Explain(err)
	}
	h, ok := parseHeader(raw, fileVersion, 0)
	if !ok || int(h.length) != len(raw)-headerBytes || !h.matches(raw[headerBytes:]) {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, path)
	}
	return raw[headerBytes:], nil
}
