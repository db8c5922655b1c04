package result

import (
	"fmt"
	"slices"

	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// missedBounds describes each phase that was slower than its workload allows.
func (t *Tally) missedBounds() (missed []string) {
	for i, phase := range t.workload.Phases {
		first, own := t.boundedP99s(t.schedule[0]), t.boundedP99s(t.schedule[i])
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

func (t *Tally) boundedP99s(phase workload.Stretch) [2]Millis {
	w := &t.Cells.sum(phase.From, phase.Until).Waits
	return [2]Millis{w[boundedTransactions].times().P99, w[boundedBundles].times().P99}
}

// bound holds a valid submission to its phase's bounds. Exposed ones count, since a slow recovery would otherwise hide
// itself, but not those due on a chain while it is down.
func (t *Tally) bound(c *cell, s *record.Submission, e experience) {
	down := func(b record.Blackout) bool {
		return b.Chain != 0 && b.From <= s.Due && s.Due < b.Until && b.Covers(&s.Chains)
	}
	switch {
	case s.Culprit != 0 || slices.ContainsFunc(t.exposure.blackouts, down):
	case s.Bundle():
		c.Waits[boundedBundles].add(between(s.Due, e.final))
	default:
		c.Waits[boundedTransactions].add(between(s.Due, e.final))
	}
}
