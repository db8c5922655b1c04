package result

import (
	"sync"

	"harborline.example/harborline/internal/bench/record"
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

// stages has the waits in each.
type stages [len(stageNames)]series

func (st *stages) add(s *record.Submission, e experience) {
	if e.final == record.Never {
		return
	}
	sent := between(s.Due, e.attempt.Sent)
	reached := sent
	st[0].add(s.Due, sent)
	for i, micros := range e.attempt.Milestones {
		next := max(reached, sent+Millis(micros)/1000)
		st[1+i].add(s.Due, next-reached)
		reached = next
	}
	st[len(st)-1].add(s.Due, max(between(s.Due, e.final)-reached, 0))
}

// times returns a list that is complete once sorting is done.
func (st *stages) times(sorting *sync.WaitGroup, from, until record.Time) []Stage {
	list := make([]Stage, len(st))
	for i, name := range stageNames {
		sorting.Go(func() { list[i] = Stage{name, st[i].times(from, until)} })
	}
	return list
}
