package host

import (
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"harborline.example/harborline/internal/base/durable"
)

// Freeing a file's blocks is work for the disk, and every sync waits behind it: 0.4 ms for each MB on one that is told of them by
// discards. Nodes delete hundreds of MB at a time, and those of a storage group all at the same moment. So a large file loses its name
// at once, and its blocks step by step (journal/freeing-blocks.md).
const (
	// A step frees one part in freeShare of what waits, so it keeps up with any rate, and at least leastFreeBytes.
	freeEvery                 = 50 * time.Millisecond
	freeShare, leastFreeBytes = 128, 1 << 20
	// A file goes at once if it has only a few steps' bytes, or so many wait, or the disk has less than roomRatio times their bytes free.
	leastHeldBytes, maxHeldFiles, roomRatio = 4 * leastFreeBytes, 32, 4
)

// disks is the file system of every node in the process.
var disks vfs.FS = &freeing{FS: vfs.Default, pause: func() { time.Sleep(freeEvery) }}

type freeing struct {
	vfs.FS
	pause func()

	mu   sync.Mutex
	held []*heldFile // oldest first; a goroutine takes steps while there are any
}

// heldFile has no name. Its descriptor keeps its blocks, until the process ends at the latest.
type heldFile struct {
	fd     int
	device uint64
	bytes  int64
	folder string // that had the name, until it is synced
}

func (f *freeing) Unwrap() vfs.FS { return f.FS }

// GetDiskUsage counts the blocks that wait as free, so that nobody deletes or refuses more because of them.
func (f *freeing) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	var stat unix.Stat_t
	if err == nil && unix.Stat(path, &stat) == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		waiting := min(uint64(f.waiting(stat.Dev)), usage.UsedBytes)
		usage.AvailBytes, usage.UsedBytes = usage.AvailBytes+waiting, usage.UsedBytes-waiting
	}
	return usage, err
}

// waiting needs the lock.
func (f *freeing) waiting(device uint64) (bytes int64) {
	for _, h := range f.held {
		if h.device == device {
			bytes += h.bytes
		}
	}
	return bytes
}

func (f *freeing) Remove(path string) error {
	h, free := holdLarge(path)
	err := f.FS.Remove(path)
	if h != nil && (err != nil || !f.keep(h, free)) {
		_ = unix.Close(h.fd) // nothing was written through it
	}
	return err
}

// holdLarge returns nil for a file that should go at once. It also returns the room on its disk.
func holdLarge(path string) (_ *heldFile, free int64) {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Nlink != 1 || bytesOf(&stat) < leastHeldBytes {
		return nil, 0
	}
	var disk unix.Statfs_t // a network's file system would keep a name for an open file
	if unix.Statfs(path, &disk) != nil || (disk.Type != unix.EXT4_SUPER_MAGIC && disk.Type != unix.XFS_SUPER_MAGIC) {
		return nil, 0
	}
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, 0
	}
	return &heldFile{fd: fd, device: stat.Dev, bytes: bytesOf(&stat), folder: filepath.Dir(path)}, roomOf(&disk)
}

func bytesOf(stat *unix.Stat_t) int64  { return min(stat.Size, stat.Blocks*512) }
func roomOf(disk *unix.Statfs_t) int64 { return int64(disk.Bavail) * int64(disk.Frsize) } //nolint:unconvert // it differs by processor

func (f *freeing) keep(h *heldFile, free int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.held) == maxHeldFiles || free < roomRatio*(f.waiting(h.device)+h.bytes) {
		return false
	}
	if f.held = append(f.held, h); len(f.held) == 1 {
		go f.run()
	}
	return true
}

func (f *freeing) run() {
	for more := true; more; {
		f.pause()
		f.mu.Lock()
		h := f.held[0]
		waiting := f.waiting(h.device)
		f.mu.Unlock()
		left := h.bytes - max(waiting/freeShare, leastFreeBytes)
		var disk unix.Statfs_t
		shortened := left > 0 && unix.Fstatfs(h.fd, &disk) == nil && roomOf(&disk) >= roomRatio*waiting && h.shorten(left)
		if !shortened {
			_ = unix.Close(h.fd) // nothing depends on what it holds
		}
		f.mu.Lock()
		if h.bytes = left; !shortened {
			f.held = f.held[1:]
		}
		more = len(f.held) > 0
		f.mu.Unlock()
	}
}

// shorten changes a file only if nobody can see that: no crash can give it its name back, and no reader or backup has it open.
// Linux gives a lease for writing only on a file that is not open elsewhere (fcntl(2)).
func (h *heldFile) shorten(length int64) bool {
	if h.folder != "" && durable.SyncDir(vfs.Default, h.folder) != nil {
		return false
	}
	h.folder = ""
	var stat unix.Stat_t
	if unix.Fstat(h.fd, &stat) != nil || stat.Nlink != 0 {
		return false
	}
	for _, lease := range []int{unix.F_WRLCK, unix.F_UNLCK} {
		if _, err := unix.FcntlInt(uintptr(h.fd), unix.F_SETLEASE, lease); err != nil {
			return false
		}
	}
	return unix.Ftruncate(h.fd, length) == nil
}
