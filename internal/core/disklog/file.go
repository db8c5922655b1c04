package disklog

import (
	"fmt"
	"io"
	"math"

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

// Uncache frees the memory that holds a synced file which will seldom be read, so that the system uses the same pages for the next.
func Uncache(file vfs.File) { uncache(file, math.MaxInt64) }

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
