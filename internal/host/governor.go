package host

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

// Go's defaults suit a process that has a machine to itself and keeps it busy. A node mostly sleeps, and wakes for
// a fraction of a millisecond; with many processors each goroutine that it readies then wakes a thread, which
// costs more than the work. And its heap is either tiny, so that it is collected many times a second, or large
// and free of pointers, so that letting it double wastes memory. The governor fits both to the present load.
const (
	governEvery = 200 * time.Millisecond
	// decay is what is left of a past peak after each round: half after about two seconds.
	decay = 0.93
	// busyShare is how busy each processor may be. Work comes in a burst for each slot, so it is low.
	busyShare = 0.25
	// The heap may grow by a second of allocation between collections, within these bounds, and by at least
	// minGCPercent.
	minHeadroom, maxHeadroom = 16 << 20, 512 << 20
	minGCPercent             = 20
)

// Govern adjusts the runtime until ctx ends, never going below minProcs processors. It leaves alone what the
// environment sets with GOMAXPROCS or GOGC. A process calls it once.
func Govern(ctx context.Context, minProcs int) {
	setProcs, setGC := os.Getenv("GOMAXPROCS") == "", os.Getenv("GOGC") == ""
	maxProcs, gcPercent := runtime.GOMAXPROCS(0), 100.0
	var cores, allocation float64
	for last, tick := measure(), time.Tick(governEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		now := measure()
		seconds := max(now.at.Sub(last.at), governEvery).Seconds()
		cores = max(cores*decay, (now.cpu-last.cpu).Seconds()/seconds)
		allocation = max(allocation*decay, (now.allocated-last.allocated)/seconds)
		last = now
		// Either change stops the world for a moment, so small ones are not made.
		procs, want := runtime.GOMAXPROCS(0), cores/busyShare
		if setProcs && (want > float64(procs) || want < 0.7*float64(procs-1)) {
			runtime.GOMAXPROCS(min(max(int(math.Ceil(want)), minProcs), maxProcs))
		}
		if want := gcPercentFor(now.live, allocation); setGC && math.Abs(want-gcPercent) > gcPercent/4 {
			gcPercent = want
			debug.SetGCPercent(int(want))
		}
	}
}

func gcPercentFor(live, allocation float64) float64 {
	const leastLive = 4 << 20 // the runtime treats a smaller heap as if it had this size
	return max(100*min(max(allocation, minHeadroom), maxHeadroom)/max(live, leastLive), minGCPercent)
}

type usage struct {
	at              time.Time
	cpu             time.Duration
	allocated, live float64 // bytes
}

func measure() usage {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it cannot fail with these arguments
	return usage{
		at: time.Now(), cpu: time.Duration(own.Utime.Nano() + own.Stime.Nano()),
		allocated: float64(samples[0].Value.Uint64()), live: float64(samples[1].Value.Uint64()),
	}
}
