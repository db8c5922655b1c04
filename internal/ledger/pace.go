package ledger

import (
	"math"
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

// Traffic is counted in sections, each of which wakes a chain's executors.
const (
	bytesPerSection = 8 << 10
	// Between so many sections in each SlotInterval, the beat grows from leastShare of that interval to the whole.
	lightSections, fullSections = 2, 16
	leastShare                  = 1.0 / 16
	// Traffic fades over loadIntervals. It counts up to mostSections, so that a burst is soon forgotten.
	loadIntervals, mostSections = 8, 2 * fullSections
)

// Load says how far apart slots should be for the traffic that they have lately held. It goes by the traffic's rate and not
// by a slot's size, since quick slots are small under any load. Every node that observes the same slots comes to the same
// beat, so leaders, gateways and storage nodes keep step. The zero value is that of an idle log.
type Load struct {
	sections float64   // in an interval
	time     wire.Time // of the last slot
}

// Observe takes the batches of each slot.
func (l *Load) Observe(h *wire.BlockHeader, batches []wire.OrderedBatch, params wire.Params) {
	var sections float64
	for i := range batches {
		sections += sectionsIn(&batches[i].Header)
	}
	l.add(h, sections, params)
}

// ObserveBlock is Observe for a node that has the whole block.
func (l *Load) ObserveBlock(b *wire.Block, params wire.Params) {
	var sections float64
	for i := range b.Body.Batches {
		sections += sectionsIn(&b.Body.Batches[i].Header)
	}
	l.add(&b.Header, sections, params)
}

func sectionsIn(h *wire.BatchHeader) float64 {
	return float64(len(h.Sections)) + float64(h.Length())/bytesPerSection
}

func (l *Load) add(h *wire.BlockHeader, sections float64, params wire.Params) {
	intervals := float64(h.Time-min(l.time, h.Time)) / float64(params.SlotMicros)
	l.sections = min(l.sections*math.Exp(-intervals/loadIntervals)+sections/loadIntervals, mostSections)
	l.time = h.Time
}

// Beat is the time between slots that have work, given the interval at full load. A stretched one is never shortened.
func (l Load) Beat(interval time.Duration, params wire.Params) time.Duration {
	if interval > params.SlotInterval() || params.SteadySlots {
		return interval
	}
	share := (l.sections - lightSections) / (fullSections - lightSections)
	return time.Duration(float64(interval) * min(max(share, leastShare), 1))
}
