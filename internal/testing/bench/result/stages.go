package result

import (
	"harborline.example/harborline/internal/testing/bench/record"
)

// Stage is one part of the wait of the valid bundles that committed, or of the transactions.
type Stage struct {
	Name string `json:"name"`
	Times
}

// stageNames are the stretches between a submission being due, being sent, each of record.Attempt's milestones, and
// its client holding the outcome. The last also has the way to the gateway, and any attempts that it gave up.
var stageNames = [...]string{
	"generator", "admission", "batching", "storing", "ordering", "running", "resolving", "client_and_transit",
}

// addStages counts a wait's stages in consecutive histograms.
func addStages(st []histogram, s *record.Submission, e experience) {
	if e.final == record.Never {
		return
	}
	sent := between(s.Due, e.attempt.Sent)
	reached := sent
	st[0].add(sent)
	for i, micros := range e.attempt.Milestones {
		next := max(reached, sent+Millis(micros)/1000)
		st[1+i].add(next - reached)
		reached = next
	}
	st[len(stageNames)-1].add(max(between(s.Due, e.final)-reached, 0))
}

func stageTimes(st []histogram) (list []Stage) {
	for i, name := range stageNames {
		list = append(list, Stage{name, st[i].times()})
	}
	return list
}
