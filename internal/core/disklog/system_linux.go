package disklog

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// errBadStructure is how ext4 and XFS refuse a file whose metadata is damaged.
const errBadStructure = unix.EUCLEAN

// freeFiles is how many more files a folder's disk can make, or the most if it has no such limit or cannot say.
func freeFiles(fs vfs.FS, dir string) uint64 {
	var stat unix.Statfs_t
	if vfs.Root(fs) != vfs.Default || unix.Statfs(dir, &stat) != nil || stat.Files == 0 {
		return math.MaxUint64
	}
	return stat.Ffree
}

// uncache frees the memory that holds a file's first bytes, which are synced. It reports whether it could.
func uncache(file Handle, bytes int64) bool {
	return !inMemory(file) && bytes > 0 && unix.Fadvise(int(file.Fd()), 0, bytes, unix.FADV_DONTNEED) == nil
}

// disableReadAhead keeps blocks that are yet to be written out of the system's cache, which direct writes pass by.
func disableReadAhead(file vfs.File) {
	if !inMemory(file) {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // the kernel also drops them after each write
	}
}

// suitsDirect reports whether a file is on ext4 or XFS, where direct writes are known to be durable and cheap.
func suitsDirect(file vfs.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &stat) == nil &&
		(stat.Type == unix.EXT4_SUPER_MAGIC || stat.Type == unix.XFS_SUPER_MAGIC)
}

// setDirect has a file's writes go past the system's cache, or through it.
func setDirect(file vfs.File, direct bool) error {
	flags := 0 // a segment has no other flag that F_SETFL changes
	if direct {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err
}

// allocate gives a file blocks that read as zeros, and makes it long enough for them.
func allocate(file vfs.File, offset, length int64) error {
	return unix.Fallocate(int(file.Fd()), 0, offset, length)
}

// useHugePages asks for them for some memory, which holds only zeros. Only speed depends on it.
func useHugePages(memory []byte) {
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED) // drops the small pages that it may have
	}
}
