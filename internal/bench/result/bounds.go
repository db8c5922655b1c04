package result

import (
	"fmt"

	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/bench/workload"
)

// missedBounds describes each phase that was slower than its workload allows. Exposed submissions count here, since
// a slow recovery would otherwise hide itself.
func missedBounds(w *workload.Workload, rec *record.Record) (missed []string) {
	for i, stretch := range w.Schedule() {
		bound := Millis(w.Phases[i].P99Under)
		if bound == 0 {
			continue
		}
		var waits [2][]Millis
		for row := range rec.Submissions {
			if s := &rec.Submissions[row]; s.Culprit == 0 && s.Due >= stretch.From && s.Due < stretch.Until {
				kind := min(len(s.Chains.List())-1, 1)
				waits[kind] = append(waits[kind], between(s.Due, experienceOf(rec, s).final))
			}
		}
		for kind, name := range [...]string{"transactions", "bundles"} {
			if p99 := summarize(waits[kind]).P99; p99 >= bound {
				missed = append(missed,
					fmt.Sprintf("phase %d: the p99 of valid %s is %v, and must be under %v ms", i+1, name, p99, bound))
			}
		}
	}
	return missed
}
