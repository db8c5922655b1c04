package ledger

import (
	"time"

	"harborline.example/harborline/internal/wire"
)

// ReportSlots is how many slots a prompt chain's report may take to reach the log.
const ReportSlots = 4

// LeastGap is the least time from this slot to the next. Deadlines count slots, so slots may come sooner than the
// SlotInterval only while no chain is late with a report. The state must have its registry.
func (s *State) LeastGap() time.Duration {
	n := s.registry
	isLate := func(t *topic) bool {
		return t.awaited(n, s.Slot) && t.unreported[0]+n.Params.Heartbeat+ReportSlots <= s.Slot
	}
	if !n.Rules().Since4() || s.topics.anyOwing(isLate) {
		return n.Params.SlotInterval()
	}
	return n.Params.LeastGap()
}

// A slot's cost to all nodes together is counted in sections, each of which wakes a chain's executors.
const (
	batchCost    = 6 // every storage node wakes, syncs and signs
	bytesPerCost = 8 << 10
	fullCost     = 64 // needs the whole SlotInterval
	// The mean goes over about loadSlots, of which none counts for more than mostCost.
	loadSlots, mostCost = 8, 4 * fullCost
	leastShare          = 1.0 / 16
)

// Load says how far apart slots should be for what they have lately held. Every node that observes the same slots
// comes to the same beat, so leaders, gateways and storage nodes keep step. The zero value is that of an idle log.
type Load struct {
	share float64 // the mean cost, of fullCost
}

// Observe takes the batches of each slot.
func (l *Load) Observe(batches []wire.OrderedBatch) {
	var cost uint64
	for i := range batches {
		h := &batches[i].Header
		cost += batchCost + uint64(len(h.Sections)) + h.Length()/bytesPerCost
	}
	l.share += (float64(min(cost, mostCost))/fullCost - l.share) / loadSlots
}

// Beat is the time between slots that have work, given the interval at full load. A stretched one is never shortened.
func (l Load) Beat(interval time.Duration, params wire.Params) time.Duration {
	if interval > params.SlotInterval() || params.SteadySlots {
		return interval
	}
	return time.Duration(float64(interval) * min(max(l.share, leastShare), 1))
}
