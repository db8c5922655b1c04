package apptest

import (
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/errand"
)

// Advance moves the time that later calls, queries and dry runs see. Nothing else moves it. It then makes the scheduled calls that are
// due, all at the new time, and returns their outcomes in order. Errands that have reached their end lapse, and their Lapsed are among those calls.
func (n *Network) Advance(d time.Duration) (outcomes []*Outcome) {
	n.t.Helper()
	n.now = n.now.Add(d)
	for slices.ContainsFunc(n.chains, (*Chain).hasDueCall) {
		if len(outcomes) > maxScheduled {
			n.t.Fatalf("scheduled calls keep scheduling others for the time at which they run")
		}
		n.slot++
		in := resolve.Input{Slot: n.slot, Time: n.now, Reports: n.reports}
		n.reports = nil
		for _, c := range n.chains {
			if in.Batches = nil; c.hasDueCall() {
				in.Batches = []resolve.Batch{{}} // tells it the time
			}
			outcomes = append(outcomes, c.scheduledOutcomes(c.step(in))...)
		}
	}
	return outcomes
}

// maxScheduled ends an Advance that would go on for ever.
const maxScheduled = 1 << 18

func (c *Chain) hasDueCall() bool {
	first, has := app.Agenda{Host: resolve.NewOverlay(c.replicas[0].state)}.Next()
	return has && first <= c.net.now
}

func (c *Chain) scheduledOutcomes(out *resolve.Output) (outcomes []*Outcome) {
	for i, final := range out.Outcomes {
		if out.Calls[i].Method == errand.Lapse {
			continue
		}
		o := &Outcome{Err: errorOf(final.Reason), Legs: []LegOutcome{{Events: final.Events}}, t: c.net.t}
		if o.Err != nil {
			o.Culprit, o.Panic = c, out.Panic
		}
		outcomes = append(outcomes, o)
	}
	return outcomes
}
