package state

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePage returns hugeBytes of zeros that the kernel is asked to map as one page, since a random access to a large
// state otherwise misses the TLB as well as the cache. They lie outside Go's heap, so the collector leaves no
// headroom for them, and they are valid while their owner is reachable.
func hugePage[T any](owner *T) []byte {
	page := takePage()
	if page == nil {
		return make([]byte, hugeBytes)
	}
	mapped.Add(hugeBytes)
	runtime.AddCleanup(owner, unmap, unsafe.Pointer(&page[0]))
	return page
}

// nextPage is touched ahead of its use. The first touch can take 5 ms, for which a chain would stand still (journal/fresh-memory.md).
var nextPage struct {
	sync.Mutex // held while it is being touched
	page       []byte
}

// takePage does not wait for the next page.
func takePage() (page []byte) {
	if nextPage.TryLock() {
		page = nextPage.page
		go func() {
			defer nextPage.Unlock()
			nextPage.page = mapPage()
			_ = unix.Madvise(nextPage.page, unix.MADV_POPULATE_WRITE) // only speed depends on it
		}()
	}
	if page == nil {
		return mapPage()
	}
	return page
}

// mapPage returns nil if the system refuses.
func mapPage() []byte {
	// Twice the size has an aligned page in it. The rest is given back, since limits on memory count all that is mapped.
	region, err := unix.MmapPtr(-1, 0, nil, 2*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	skip := -uintptr(region) % hugeBytes
	start := unsafe.Add(region, skip)
	if skip > 0 {
		_ = unix.MunmapPtr(region, skip) // if it fails, that part is never touched
	}
	_ = unix.MunmapPtr(unsafe.Add(start, hugeBytes), hugeBytes-skip)
	page := unsafe.Slice((*byte)(start), hugeBytes)
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE) // only a hint
	return page
}

func unmap(page unsafe.Pointer) {
	_ = unix.MunmapPtr(page, hugeBytes) // if it fails, only memory is lost
	mapped.Add(-hugeBytes)
}
