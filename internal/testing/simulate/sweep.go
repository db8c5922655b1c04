package simulate

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// replayEvery is how many seeds share one that is run twice, to see that it gives the same trace.
const replayEvery = 16

// Summary adds up a sweep.
type Summary struct {
	Seeds, Failed int
	Seen          map[string]int
}

// Sweep runs count seeds from first on, on all cores, until ctx ends. failed gets one result at a time.
// A seed fails if it takes longer than limit in real time.
func Sweep(ctx context.Context, first, count uint64, limit time.Duration, failed func(*Result)) Summary {
	seeds, results := make(chan uint64), make(chan *Result)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := range seeds {
				results <- runWithin(seed, limit)
			}
		})
	}
	go func() {
		for seed := first; seed < first+count && ctx.Err() == nil; seed++ {
			seeds <- seed
		}
		close(seeds)
		workers.Wait()
		close(results)
	}()
	summary := Summary{Seen: map[string]int{}}
	for result := range results {
		for what, times := range result.Seen {
			summary.Seen[what] += times
		}
		if summary.Seeds++; len(result.Violations) > 0 {
			summary.Failed++
			failed(result)
		}
	}
	return summary
}

// runWithin gives up on a run without waiting for it, since a core that loops would never return.
func runWithin(seed uint64, limit time.Duration) *Result {
	var givenUp atomic.Bool
	ended := make(chan *Result, 1)
	go func() { ended <- runChecked(seed, &givenUp) }()
	select {
	case result := <-ended:
		return result
	case <-time.After(limit):
		givenUp.Store(true)
		detail := fmt.Sprintf("it had not ended after %v of real time", limit)
		return &Result{Seed: seed, Setup: "given up", Violations: []Violation{{runEnds, detail}}}
	}
}

func runChecked(seed uint64, givenUp *atomic.Bool) *Result {
	result := runUnless(givenUp, seed, nil)
	if seed%replayEvery != 0 {
		return result
	}
	result.Seen["checked/"+sameTrace]++
	if again := runUnless(givenUp, seed, nil); again.Trace != result.Trace {
		detail := fmt.Sprintf("one run has the trace %016x, and the next %016x", result.Trace, again.Trace)
		result.Violations = append(result.Violations, Violation{sameTrace, detail})
	}
	return result
}
