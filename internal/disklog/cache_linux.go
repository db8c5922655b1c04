package disklog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// uncache frees the memory that holds a file's first bytes, which are synced.
func uncache(file vfs.File, bytes int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd && bytes > 0 {
		_ = unix.Fadvise(int(fd), 0, bytes, unix.FADV_DONTNEED) // only speed depends on it
	}
}
