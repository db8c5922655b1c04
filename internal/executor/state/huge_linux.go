package state

import (
	"runtime"
	"unsafe"

	"harborline.example/harborline/internal/base/hugepage"
)

// hugePage returns hugeBytes of zeros that the kernel is asked to map as one page, since a random access to a large
// state otherwise misses the TLB as well as the cache. They lie outside Go's heap, so the collector leaves no
// headroom for them, and they are valid while their owner is reachable.
func hugePage[T any](owner *T) []byte {
	page := hugepage.Take()
	if page == nil {
		return make([]byte, hugeBytes)
	}
	mapped.Add(hugeBytes)
	runtime.AddCleanup(owner, unmap, unsafe.Pointer(&page[0]))
	return page[:hugeBytes]
}

func unmap(page unsafe.Pointer) {
	hugepage.Release(page)
	mapped.Add(-hugeBytes)
}
