package simulate

import (
	"context"
	"fmt"
	"runtime"
	"sync"
)

// replayEvery is how many seeds share one that is run twice, to see that it gives the same trace.
const replayEvery = 16

// Summary adds up a sweep.
type Summary struct {
	Seeds, Failed int
	Seen          map[string]int
}

// Sweep runs count seeds from first on, on all cores, until ctx ends. failed gets one result at a time.
func Sweep(ctx context.Context, first, count uint64, failed func(*Result)) Summary {
	seeds, results := make(chan uint64), make(chan *Result)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := range seeds {
				results <- runChecked(seed)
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

func runChecked(seed uint64) *Result {
	result := Run(seed, nil)
	if seed%replayEvery != 0 {
		return result
	}
	result.Seen["checked/"+sameTrace]++
	if again := Run(seed, nil); again.Trace != result.Trace {
		detail := fmt.Sprintf("one run has the trace %016x, and the next %016x", result.Trace, again.Trace)
		result.Violations = append(result.Violations, Violation{sameTrace, detail})
	}
	return result
}
