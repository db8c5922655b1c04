package host

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap may grow by a second of allocation between collections, within these bounds, and by at least
	// minGCPercent.
	minHeadroom, maxHeadroom = 8 << 20, 512 << 20
	minGCPercent             = 20
	// Even a tiny heap takes 3 ms to collect, which is a twentieth of a quiet executor's second. So up to smallHeadroom, it may
	// grow by smallSeconds of allocation.
	smallHeadroom, smallSeconds = 32 << 20, 4
	// Bytes without pointers cost a collection nothing. So past cheapHeadroom, the heap may grow by no more than cheapTimes what is scanned.
	cheapHeadroom, cheapTimes = 64 << 20, 16
	// A collection that follows the pointers of over longScan bytes, as those of many clients, takes a tenth of a second or more. The heap
	// may then grow by longScanTimes what is scanned, up to longScanSeconds of allocation. The node also gets longScanProcs, with which
	// Go gives the collector a processor of its own, and not slices of the loop's.
	longScan, longScanTimes, longScanSeconds, longScanProcs = 48 << 20, 4, 4, 4
	// Fresh memory costs up to 2.5 ms a megabyte, as much as a whole collection of a small heap, and a burst of load is the worst time to
	// pay that. So the heap takes growTime to come near the size that its load calls for, and shrinkTime to give it back (journal/fresh-memory.md).
	growTime, shrinkTime = 4 * time.Second, 30 * time.Second
)

// gcGovernor decides how large the heap gets between collections, and has its pages ready before they are used.
type gcGovernor struct {
	setPercent bool
	percent    float64
	size       float64 // that the heap is to reach
	memory     memoryGovernor
	allocation peakRate
	leastProcs int
	front      *front
}

// heapState is in bytes.
type heapState struct {
	allocated, live, scanned, goal float64
	held                           float64 // the pages that Go has used, and has not given back
}

func readHeap() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	at := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	return heapState{allocated: at(0), live: at(1), scanned: min(at(1), at(2)), goal: at(3), held: at(4) + at(5) + at(6) + at(7)}
}

// newGCGovernor does not count what was allocated before it, such as the addresses of PreferHugePages.
func newGCGovernor(now time.Time) gcGovernor {
	return gcGovernor{
		setPercent: os.Getenv("GOGC") == "", percent: 100, memory: newMemoryGovernor(),
		allocation: peakRate{at: now, total: readHeap().allocated}, front: advised.Load(),
	}
}

func (g *gcGovernor) adjust() {
	heap, last := readHeap(), g.allocation
	peak := g.allocation.update(heap.allocated)
	passed := max(g.allocation.at.Sub(last.at), gcEvery)
	want := g.percentFor(heap, (heap.allocated-last.total)/passed.Seconds(), passed)
	g.memory.adjust(g.allocation.at, int64(heap.live))
	if g.setPercent && math.Abs(want-g.percent) > g.percent/8 {
		g.percent = want
		debug.SetGCPercent(int(want))
		heap = readHeap()
	}
	g.front.advance(heap, peak)
}

// percentFor moves the heap's size on by the time that has passed, in which it has had so many bytes a second allocated.
func (g *gcGovernor) percentFor(heap heapState, rate float64, passed time.Duration) float64 {
	const leastLive = 4 << 20 // the runtime treats a smaller heap as if it had this size
	headroom := max(min(rate, max(cheapHeadroom, cheapTimes*heap.scanned)), min(smallSeconds*rate, smallHeadroom))
	if g.leastProcs = 0; heap.scanned > longScan {
		headroom, g.leastProcs = max(headroom, min(longScanTimes*heap.scanned, longScanSeconds*rate)), longScanProcs
	}
	lacking, takes := heap.live+min(headroom, maxHeadroom)-g.size, growTime
	if lacking < 0 {
		takes = shrinkTime
	}
	g.size -= lacking * math.Expm1(-passed.Seconds()/takes.Seconds())
	g.size = heap.live + min(max(g.size-heap.live, minHeadroom), maxHeadroom)
	return max(100*(g.size-heap.live)/max(heap.live, leastLive), minGCPercent)
}
