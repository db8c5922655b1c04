package disklog

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/system"
)

const (
	// diskBlockBytes is the most that a disk writes as one, and the alignment of direct writes. The simulator's disks
	// have smaller blocks, since each of their syncs copies the whole file.
	diskBlockBytes, memoryBlockBytes = 4096, 512
	// A write that passes the file's end prepares room for those to come. A small one writes zeros, if
	// Options.ZeroAhead is zeroRatio times its size. A larger direct one allocates blocks for allocateRatio more.
	zeroRatio, allocateRatio = 8, 32
	// maxAllocateBytes leaves most of a storage node's reserve, however large its segments are.
	maxAllocateBytes = DefaultSegmentBytes
	// A log is written once and seldom read. So only its last cachedBytes stay in the system's cache, and appends reuse
	// that memory in place of taking ever more.
	cachedBytes, uncacheEvery = 4 << 20, 1 << 20
)

// tail is the segment that is open for appends.
type tail struct {
	vfs.File
	synced int64 // its durable length, in whole blocks
	filled int64 // from the end up to here it has blocks that read as zeros
	stale  int64 // up to here it may hold parts of an append that found the disk full

	canDirect bool
	direct    bool // writes pass the system's cache by, and must be whole blocks from aligned memory
}

func newTail(file vfs.File) *tail {
	return &tail{File: file, canDirect: inMemory(file) || suitsDirect(file)}
}

func inMemory(file Handle) bool { return file.Fd() == vfs.InvalidFd }

func (t *tail) blockBytes() int64 {
	if inMemory(t) {
		return memoryBlockBytes
	}
	return diskBlockBytes
}

// preferDirect turns direct writes on if the system allows them, or off.
func (t *tail) preferDirect(direct bool) {
	switch {
	case direct == t.direct || (direct && !t.canDirect):
	case inMemory(t) || setDirect(t, direct) == nil:
		t.direct = direct
	default:
		t.canDirect = false
	}
}

// zerosAfter is how many zeros should follow a write of the bytes from one offset up to another.
func (t *tail) zerosAfter(from, to int64, zeroAhead int) int64 {
	if to <= t.filled {
		return 0
	}
	zeros := max(t.stale-to, 0)
	if (to-from)*zeroRatio <= int64(zeroAhead) {
		zeros = max(zeros, min(int64(zeroAhead), to)) // a short log stays small
	}
	return zeros
}

// allocateAfter prepares room for more direct writes like this one, up to a limit. Only speed depends on it.
func (t *tail) allocateAfter(from, to, limit int64) {
	length := min((to-from)*allocateRatio, limit-to, maxAllocateBytes)
	if t.direct && !inMemory(t) && to >= t.filled && length > 0 && allocate(t, to, length) == nil {
		t.filled = to + length
	}
}

func (t *tail) write(data []byte, offset int64) error {
	_, err := t.WriteAt(data, offset)
	if t.direct && errors.Is(err, syscall.EINVAL) { // the disk needs a larger alignment
		t.preferDirect(false)
		t.canDirect = false
		_, err = t.WriteAt(data, offset)
	}
	t.wrote(offset+int64(len(data)), err)
	return err
}

// wrote notes how a write that should reach this far has ended.
func (t *tail) wrote(reach int64, err error) {
	if err != nil {
		t.filled, t.stale = 0, max(t.stale, reach)
	} else {
		t.filled = max(t.filled, reach)
	}
}

func (t *tail) sync(end int64) error {
	if err := t.SyncData(); err != nil {
		return err
	}
	if !t.direct && end/uncacheEvery > t.synced/uncacheEvery {
		uncache(t, end-cachedBytes)
	}
	t.synced = end
	return nil
}

// trim gives back the room that was prepared past a file's length.
func trim(file vfs.File, length int64) {
	if !inMemory(file) {
		_ = system.Truncate(file.Fd(), length) // if it fails, only room is lost
	}
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }

// alignedBuffer returns an empty slice with at least this capacity, which starts at the start of a block of memory.
// A large one for direct writes asks for huge pages, which the disk gets in one piece, and not one for each 4 KiB.
func alignedBuffer(capacity int, direct bool) []byte {
	const hugePageBytes, hugeFromBytes = 2 << 20, 64 << 10
	unit := int64(diskBlockBytes)
	if direct && capacity >= hugeFromBytes {
		unit = hugePageBytes
	}
	size := roundUp(int64(capacity), unit)
	buf := make([]byte, size+unit)
	buf = buf[-uintptr(unsafe.Pointer(&buf[0]))%uintptr(unit):][:size:size]
	if unit == hugePageBytes {
		useHugePages(buf)
	}
	return buf[:0]
}
