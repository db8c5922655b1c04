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
	region, err := unix.Mmap(-1, 0, 2*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return make([]byte, hugeBytes)
	}
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // only a hint
	mapped.Add(hugeBytes)
	runtime.AddCleanup(owner, unmap, region)
	skip := -uintptr(unsafe.Pointer(&region[0])) % hugeBytes // the rest is never touched, and so costs nothing
	return region[skip:][:hugeBytes:hugeBytes]
}

func unmap(region []byte) {
	_ = unix.Munmap(region) // it cannot fail for a whole mapping
	mapped.Add(-hugeBytes)
}
