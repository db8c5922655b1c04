package consensus

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/base/steps"
	"harborline.example/harborline/internal/protocol/wire"
)

// stepTimes times the way from one block to the reports on it.
type stepTimes struct {
	built                                      prometheus.Observer
	checked, voted, notarized, final, reported prometheus.Observer

	recent [16]struct {
		slot wire.Slot
		seen time.Time
	}
}

func newSteps(family metric.Family) stepTimes {
	buckets := []float64{0.001, 0.002, 0.004, 0.006, 0.008, 0.012, 0.016, 0.024, 0.032, 0.048, 0.064, 0.128, 0.256}
	lead := family.HistogramBy("step", "lead_seconds", "How long a leader takes to build a block.", buckets)
	round := family.HistogramBy("step", "round_seconds", "The time from a block's arrival to each step that follows.", buckets)
	return stepTimes{
		built:   lead.WithLabelValues("built"),
		checked: round.WithLabelValues("checked"), voted: round.WithLabelValues("voted"), notarized: round.WithLabelValues("notarized"),
		final: round.WithLabelValues("final"), reported: round.WithLabelValues("reported"),
	}
}

// timeStep passes over a block that is missing.
func (e *Engine) timeStep(step prometheus.Observer, c *candidate) {
	if c != nil {
		step.Observe(e.cfg.Now().Sub(c.seen).Seconds())
	}
}

func noteStep(step steps.Step, c *candidate) {
	if c != nil && c.block != nil {
		steps.Note(step, c.block.Header.Slot)
	}
}

func noteProposed(c *candidate) {
	if !steps.On() {
		return
	}
	step := steps.ProposedVerdicts
	for i := range c.block.Body.Batches {
		step = steps.ProposedBatches
		steps.Note(steps.Ordered, steps.KeyOf(c.block.Body.Batches[i].Header.Root()))
	}
	noteStep(step, c)
}

func (e *Engine) timeFinal(c *candidate) {
	s := &e.metrics.steps
	e.timeStep(s.final, c)
	noteStep(steps.Final, c)
	at := &s.recent[c.state.Slot%wire.Slot(len(s.recent))]
	at.slot, at.seen = c.state.Slot, c.seen
}

// Reported says that an executor has sent shares for a slot.
func (e *Engine) Reported(slot wire.Slot) {
	s := &e.metrics.steps
	if at := &s.recent[slot%wire.Slot(len(s.recent))]; at.slot == slot && slot != 0 {
		s.reported.Observe(e.cfg.Now().Sub(at.seen).Seconds())
	}
}
