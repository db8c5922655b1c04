package hugepage

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// next is touched ahead of its use, since the first touch can take 5 ms (journal/fresh-memory.md).
var next struct {
	sync.Mutex // held while it is being touched
	page       []byte
}

// Take returns a page of zeros, or nil if the system refuses. It does not wait for one that is being touched.
func Take() (page []byte) {
	if next.TryLock() {
		page = next.page
		go func() {
			defer next.Unlock()
			next.page = mapPage()
			_ = unix.Madvise(next.page, unix.MADV_POPULATE_WRITE) // only speed depends on it
		}()
	}
	if page == nil {
		return mapPage()
	}
	return page
}

// Release unmaps the page that starts at an address.
func Release(page unsafe.Pointer) {
	_ = unix.MunmapPtr(page, Bytes) // if it fails, only memory is lost
}

func mapPage() []byte {
	// Twice the size has an aligned page in it. The rest is given back, since limits on memory count all that is mapped.
	region, err := unix.MmapPtr(-1, 0, nil, 2*Bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	skip := -uintptr(region) % Bytes
	start := unsafe.Add(region, skip)
	if skip > 0 {
		_ = unix.MunmapPtr(region, skip) // if it fails, that part is never touched
	}
	_ = unix.MunmapPtr(unsafe.Add(start, Bytes), Bytes-skip)
	page := unsafe.Slice((*byte)(start), Bytes)
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE) // only a hint
	return page
}
