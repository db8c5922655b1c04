package host

import (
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
	// The load is judged every governEvery, and as often as every reactEvery while there are events.
	governEvery, reactEvery = time.Second, 30 * time.Millisecond
	// halfLife is how quickly a past peak is forgotten.
	halfLife = 2 * time.Second
	// busyShare is how busy each processor may be. Work comes in a burst for each slot, so it is low.
	busyShare = 0.3
	// The heap may grow by a second of allocation between collections, within these bounds, and by at least
	// minGCPercent.
	minHeadroom, maxHeadroom = 16 << 20, 512 << 20
	minGCPercent             = 20
)

// Govern adjusts the runtime until the node stops, never going below minProcs processors. It leaves alone what the
// environment sets with GOMAXPROCS or GOGC. Only one host of a process may govern.
func (h *Host) Govern(minProcs int) {
	procs := procsGovernor{least: minProcs, most: runtime.GOMAXPROCS(0), cores: peakRate{at: time.Now(), total: cpuSeconds()}}
	gc := gcGovernor{percent: 100, allocation: peakRate{at: time.Now()}}
	setProcs, setGC := os.Getenv("GOMAXPROCS") == "", os.Getenv("GOGC") == ""
	for tick := time.Tick(governEvery); ; {
		select {
		case <-h.ended:
			return
		case <-tick:
		case <-h.active:
		}
		if setProcs {
			procs.adjust()
		}
		if setGC && time.Since(gc.allocation.at) > governEvery/4 {
			gc.adjust()
		}
	}
}

// nudgeGovernor is called by each event, so that a burst is seen at once and yet an idle node is not woken.
func (h *Host) nudgeGovernor() {
	if time.Since(h.nudged) > reactEvery {
		h.nudged = time.Now()
		select {
		case h.active <- struct{}{}:
		default:
		}
	}
}

// peakRate follows the recent peak of a counter's rate.
type peakRate struct {
	at          time.Time
	total, peak float64
}

func (r *peakRate) update(total float64) float64 {
	passed := time.Since(r.at)
	r.peak *= math.Exp2(-passed.Seconds() / halfLife.Seconds())
	r.peak = max(r.peak, (total-r.total)/max(passed, reactEvery).Seconds())
	r.at, r.total = r.at.Add(passed), total
	return r.peak
}

// Either governor's change stops the world for a moment, so neither makes small ones.

type procsGovernor struct {
	least, most int
	cores       peakRate
}

func (g *procsGovernor) adjust() {
	procs, want := float64(runtime.GOMAXPROCS(0)), g.cores.update(cpuSeconds())/busyShare
	if want > procs+0.5 || want < 0.7*(procs-1) {
		runtime.GOMAXPROCS(min(max(int(math.Ceil(want)), g.least), g.most))
	}
}

func cpuSeconds() float64 {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it cannot fail with these arguments
	return time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
}

type gcGovernor struct {
	percent    float64
	allocation peakRate
}

func (g *gcGovernor) adjust() {
	const leastLive = 4 << 20 // the runtime treats a smaller heap as if it had this size
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	headroom := min(max(g.allocation.update(float64(samples[0].Value.Uint64())), minHeadroom), maxHeadroom)
	want := max(100*headroom/max(float64(samples[1].Value.Uint64()), leastLive), minGCPercent)
	if math.Abs(want-g.percent) > g.percent/4 {
		g.percent = want
		debug.SetGCPercent(int(want))
	}
}
