package host

import (
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/base/cputime"
	"harborline.example/harborline/internal/base/parallel"
)

// Go's defaults suit a process that has a machine to itself and keeps it busy. A node mostly sleeps, and wakes for
// a fraction of a millisecond; with many processors each goroutine that it readies then wakes a thread, which
// costs more than the work. And its heap is either tiny, so that it is collected many times a second, or large
// and free of pointers, so that letting it double wastes memory. The governor fits both to the present load.
const (
	// While there are events, the load is judged every reactEvery, and the heap every gcEvery.
	reactEvery, gcEvery = 30 * time.Millisecond, 250 * time.Millisecond
	// limitEvery is how often a node finds out how much memory it may have, and how many processors if it wants more.
	limitEvery = 10 * time.Second
	// choreTime covers a busy chain's checkpoint.
	choreTime = 150 * time.Millisecond
	// halfLife is how quickly a past peak is forgotten.
	halfLife = 2 * time.Second
)

// A node gets enough processors to keep each under targetLoad busy. It gets more only past fullLoad, since every further
// one makes its goroutines wake more threads: a gateway at peak takes a quarter more CPU time on five than on one.
const targetLoad, fullLoad = 0.7, 0.85

// governor is run by the turns themselves, so that a burst is seen at once and yet an idle node is not woken.
type governor struct {
	procs      procsGovernor
	gc         gcGovernor
	setProcs   bool
	leastProcs int
}

// Govern adjusts the runtime from now on. It leaves alone what the
// environment sets with GOMAXPROCS or GOGC, and keeps within GOMEMLIMIT. Only one host of a process may govern.
// The node keeps leastProcs processors, if it may have so many.
func (h *Host) Govern(leastProcs int) {
	h.Do(func() {
		now := time.Now()
		h.governor = &governor{
			procs:    procsGovernor{cores: peakRate{at: now}, used: cputime.Used(), delayed: h.computeDelay()},
			gc:       newGCGovernor(now),
			setProcs: os.Getenv("GOMAXPROCS") == "", leastProcs: leastProcs,
		}
		h.governor.gc.memory.adjust(now, 0) // loading a state can take long, and makes no turn
	})
}

// adjust takes how long all Compute so far has been delayed.
func (g *governor) adjust(now time.Time, delayed time.Duration) {
	if g == nil {
		return
	}
	if g.setProcs && !g.procs.changing.Load() && now.Sub(g.procs.cores.at) > reactEvery {
		g.procs.least = max(g.leastProcs, g.gc.leastProcs, parallel.Demanded())
		g.procs.adjust(cputime.Used(), delayed)
	}
	if now.Sub(g.gc.allocation.at) > gcEvery {
		g.gc.adjust()
	}
}

// beside returns a chore that runs with at least two processors. On one, Go would let it keep the loop waiting for 10 ms or more at a time.
// Its first choreTime does not count as load, so the second processor is given up right after it.
func (g *governor) beside(chore func()) func() {
	if g == nil || !g.setProcs || g.leastProcs > 1 || g.procs.changing.Swap(true) {
		return chore
	}
	return func() {
		p := &g.procs
		if runtime.GOMAXPROCS(0) == 1 && p.most > 1 {
			runtime.GOMAXPROCS(2)
		}
		resume := sync.OnceFunc(func() {
			p.cores.at, p.used = time.Now(), cputime.Used()
			p.changing.Store(false)
		})
		defer resume()
		defer time.AfterFunc(choreTime, resume).Stop()
		chore()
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

// procsGovernor makes its changes beside the loop, since Go holds one back until the collection that is running has ended.
type procsGovernor struct {
	changing atomic.Bool // while it is set, the rest belongs to change or to a chore

	least  int
	most   int // what Go would use by itself
	mostAt time.Time
	cores  peakRate

	used, delayed time.Duration // at the last adjustment
}

// adjust takes how long the node has used processors so far, and how long its work has waited for them. Use alone would
// hide a need. On a busy machine the system gives a thread only part of a core, so a node whose queue is growing would
// seem to have processors to spare. But there more threads also take time from the loop, so waiting counts for at most
// half of the use.
func (g *procsGovernor) adjust(used, delayed time.Duration) {
	wanted := used - g.used + min(delayed-g.delayed, (used-g.used)/2)
	g.used, g.delayed = used, delayed
	before := g.cores.peak
	procs, load := float64(runtime.GOMAXPROCS(0)), g.cores.update(g.cores.total+wanted.Seconds())
	want := max(load/targetLoad, float64(g.least))
	if load > fullLoad*procs || procs < float64(min(g.least, g.most)) || want < min(procs-1, 0.8*procs) {
		if next := max(int(math.Ceil(want)), 1); min(next, g.most) != int(procs) || time.Since(g.mostAt) > limitEvery {
			g.changing.Store(true)
			go g.change(next, before)
		}
	}
}

// change sets the number of processors. A collection fills all that are idle, which is no need for more. So if one was running, the load
// goes back to what it was before.
func (g *procsGovernor) change(want int, loadBefore float64) {
	defer g.changing.Store(false)
	cycles := collections()
	if g.most == 0 || (want > runtime.GOMAXPROCS(0) && time.Since(g.mostAt) > limitEvery) {
		// Once GOMAXPROCS has been set, only this makes Go read the machine's or the container's limit again.
		runtime.SetDefaultGOMAXPROCS()
		g.most, g.mostAt = runtime.GOMAXPROCS(0), time.Now()
	}
	if runtime.GOMAXPROCS(min(want, g.most)); collections() != cycles {
		g.cores.peak, g.cores.at, g.used = min(g.cores.peak, loadBefore), time.Now(), cputime.Used()
	}
}

// collections counts those that have ended.
func collections() uint64 {
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
