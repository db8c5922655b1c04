package host

import (
	"sync/atomic"

	"harborline.example/harborline/internal/base/hugepage"
)

const (
	// unusedShare is about what stacks and the gaps between objects add to a heap.
	unusedShare = 0.1
	// mostLead is the share of the huge pages that may be ready and unused.
	mostLead = 1.0 / 8
)

// advised is nil unless PreferHugePages has had its way.
var advised atomic.Pointer[front]

// front has the system provide the heap's next huge pages before Go uses them, on another thread. The first touch of one takes 5 ms
// if the hypervisor has to find it, or the kernel to compact memory, and a node on one processor would stand still for that long.
//
// Go fills the lowest addresses first and gives the highest back, so what it holds shows where it will go on. Only speed depends on that.
type front struct {
	below, length int                // bytes of the heap before the huge pages, and of those
	provide       func(from, to int) // takes offsets in the huge pages, and leaves their content as it is

	ready, held int // such offsets
	providing   atomic.Bool
}

// advance gets the pages that the heap could reach before the next call but one. Go neither counts nor gives back a page that it has
// never used. So it gets none past the heap's goal, and at most mostLead of all, which is under 1% of the process's memory.
func (f *front) advance(heap heapState, rate float64) {
	if f == nil || f.providing.Load() {
		return
	}
	held := max(int(heap.held)-f.below, 0)
	if held+hugepage.Bytes < f.held { // Go has given some back
		f.ready, f.held = min(f.ready, held), held
	}
	f.held = max(f.held, held)
	reach := min(heap.goal*(1+unusedShare), heap.held+min(2*gcEvery.Seconds()*rate, mostLead*float64(f.length)))
	from, to := max(f.ready, held)&^(hugepage.Bytes-1), min((int(reach)-f.below+hugepage.Bytes-1)&^(hugepage.Bytes-1), f.length)
	if reach <= heap.held || to <= from {
		return
	}
	f.ready = to
	f.providing.Store(true)
	go func() {
		f.provide(from, to)
		f.providing.Store(false)
	}()
}
