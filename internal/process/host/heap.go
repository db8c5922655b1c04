package host

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap may grow by a second of allocation between collections, within these bounds, and by at least minGCPercent. Bytes without
	// pointers cost a collection nothing, so it grows by no more than scanTimes what is scanned.
	minHeadroom, maxHeadroom = 8 << 20, 512 << 20
	minGCPercent, scanTimes  = 20, 16
	// A collection that follows the pointers of over longScan bytes, as those of many clients, takes a tenth of a second or more. The heap
	// may then grow by longScanTimes what is scanned, up to longScanSeconds of allocation. The node also gets longScanProcs, with which
	// Go gives the collector a processor of its own, and not slices of the loop's.
	longScan, longScanTimes, longScanSeconds, longScanProcs = 48 << 20, 4, 4, 4
	// Even a tiny heap takes 3 ms to collect, which is a twentieth of a quiet executor's second. So up to smallHeadroom, it may
	// grow by smallSeconds of allocation. But a fresh megabyte can cost as much, so only a lasting load gets that, within about growTime.
	// The heap keeps its size for about shrinkTime, or each burst would pay for the same pages again (journal/fresh-memory.md).
	smallHeadroom, smallSeconds = 32 << 20, 4
	growTime, shrinkTime        = 4 * time.Second, 30 * time.Second
)

// gcGovernor decides how large the heap gets between collections, and has its pages ready before they are used.
type gcGovernor struct {
	setPercent bool
	percent    float64
	size       float64 // that the lasting load calls for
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
	want := g.percentFor(heap, peak, (heap.allocated-last.total)/passed.Seconds(), passed)
	g.memory.adjust(g.allocation.at, int64(heap.live))
	if g.setPercent && math.Abs(want-g.percent) > g.percent/8 {
		g.percent = want
		debug.SetGCPercent(int(want))
		heap = readHeap()
	}
	g.front.advance(heap, peak)
}

// percentFor takes the recent peak of the bytes allocated in a second, and their rate in the time that has passed since the last call.
func (g *gcGovernor) percentFor(heap heapState, peak, rate float64, passed time.Duration) float64 {
	const leastLive = 4 << 20 // the runtime treats a smaller heap as if it had this size
	lacking, takes := heap.live+max(heap.roomFor(rate), min(smallSeconds*rate, smallHeadroom))-g.size, growTime
	if lacking < 0 {
		takes = shrinkTime
	}
	g.size -= lacking * math.Expm1(-passed.Seconds()/takes.Seconds())
	if g.leastProcs = 0; heap.scanned > longScan {
		g.leastProcs = longScanProcs
	}
	headroom := min(max(heap.roomFor(peak), g.size-heap.live), maxHeadroom)
	return max(100*headroom/max(heap.live, leastLive), minGCPercent)
}

// roomFor is the headroom that a rate of allocation gets at once.
func (h heapState) roomFor(rate float64) float64 {
	room := min(rate, scanTimes*h.scanned)
	if h.scanned > longScan {
		room = max(room, min(longScanTimes*h.scanned, longScanSeconds*rate))
	}
	return min(max(room, minHeadroom), maxHeadroom)
}
