package state

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePage returns hugeBytes of zeros that the kernel is asked to map as one page, since a random access to a large
// state otherwise misses the TLB as well as the cache. They lie outside Go's heap, so the collector leaves no
// headroom for them, and they are valid while their owner is reachable.
func hugePage[T any](owner *T) []byte {
	// Twice the size has an aligned page in it. The rest is given back, since limits on memory count all that is mapped.
	region, err := unix.MmapPtr(-1, 0, nil, 2*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return make([]byte, hugeBytes)
	}
	skip := -uintptr(region) % hugeBytes
	start := unsafe.Add(region, skip)
	if skip > 0 {
		_ = unix.MunmapPtr(region, skip) // if it fails, that part is never touched
	}
	_ = unix.MunmapPtr(unsafe.Add(start, hugeBytes), hugeBytes-skip)
	page := unsafe.Slice((*byte)(start), hugeBytes)
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE) // only a hint
	mapped.Add(hugeBytes)
	runtime.AddCleanup(owner, unmap, start)
	return page
}

func unmap(page unsafe.Pointer) {
	_ = unix.MunmapPtr(page, hugeBytes) // if it fails, only memory is lost
	mapped.Add(-hugeBytes)
}
