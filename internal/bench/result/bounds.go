package result

import (
	"fmt"

	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/bench/workload"
)

// missedBounds describes each phase that was slower than its workload allows.
func missedBounds(w *workload.Workload, rec *record.Record) (missed []string) {
	schedule := w.Schedule()
	for i, phase := range w.Phases {
		if phase.P99Under == 0 && phase.P99TimesFirst == 0 {
			continue
		}
		first, own := p99sOf(rec, schedule[0]), p99sOf(rec, schedule[i])
		for kind, name := range [...]string{"transactions", "bundles"} {
			for _, bound := range []Millis{Millis(phase.P99Under), Millis(phase.P99TimesFirst) * first[kind]} {
				if bound > 0 && own[kind] >= bound {
					missed = append(missed,
						fmt.Sprintf("phase %d: the p99 of valid %s is %v, and must be under %v ms", i+1, name, own[kind], bound))
				}
			}
		}
	}
	return missed
}

// p99sOf returns those of the valid transactions and bundles due in a stretch. Exposed ones count, since a slow recovery
// would otherwise hide itself, but not those due on a chain while it is down.
func p99sOf(rec *record.Record, stretch workload.Stretch) [2]Millis {
	var down exposure
	for _, b := range record.Blackouts(rec.Network, rec.Outages) {
		if b.Chain != 0 {
			down.blackouts = append(down.blackouts, b)
		}
	}
	var waits [2][]Millis
	for row := range rec.Submissions {
		s := &rec.Submissions[row]
		if s.Culprit == 0 && s.Due >= stretch.From && s.Due < stretch.Until && !down.exposed(&s.Chains, s.Due, s.Due) {
			kind := min(len(s.Chains.List())-1, 1)
			waits[kind] = append(waits[kind], between(s.Due, experienceOf(rec, s).final))
		}
	}
	return [2]Millis{summarize(waits[0]).P99, summarize(waits[1]).P99}
}
