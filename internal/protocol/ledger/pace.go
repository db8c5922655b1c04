package ledger

import (
	"math"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// ReportSlots is how many slots a prompt chain's report may take to reach the log.
const ReportSlots = 4

// UsualTrain is how many slots a beat has under load: one with batches, one with verdicts, and one with decisions.
const UsualTrain = 3

// LeastGap is the least time from this slot to the next. Deadlines count slots, so slots may come sooner than the
// SlotInterval only while no chain is late with a report. The state must have its registry.
func (s *State) LeastGap() time.Duration {
	n := s.registry
	if !n.Rules().Since4() || (s.mayBeLate() && s.topics.anyOwing(s.isLate)) {
		return n.Params.SlotInterval()
	}
	return n.Params.LeastGap()
}

func (s *State) isLate(t *topic) bool {
	return t.awaited(s.registry, s.Slot) && s.overdue(t.unreported[0])
}

// mayBeLate spares each turn of a sequencer a look at every chain.
func (s *State) mayBeLate() bool { return s.overdue(s.owedSince) }

// overdue reports whether a prompt chain would have reported on a slot.
func (s *State) overdue(work wire.Slot) bool {
	n, prompt := s.registry, wire.Slot(ReportSlots)
	if n.Rules().Since6() {
		prompt *= UsualTrain
	}
	return work+n.Params.Heartbeat+prompt <= s.Slot
}

// Late reports whether a chain has owed a report for longer than a prompt one does.
func (s *State) Late(id wire.ChainID) bool { return s.isLate(s.topics.at(id)) }

// lateFor returns the first slots without a report of the chains that are late, and do not count as lagging yet.
func (s *State) lateFor() (slots []wire.Slot) {
	if !s.mayBeLate() {
		return nil
	}
	for _, t := range s.topics.owing() {
		if s.isLate(t) && s.Slot-t.unreported[0] <= s.registry.Params.ReportAge {
			slots = append(slots, t.unreported[0])
		}
	}
	return slots
}

// MostBeats is how many beats an interval has under the lightest load.
const MostBeats = 16

// Traffic is counted in sections, each of which wakes a chain's executors.
const (
	bytesPerSection = 8 << 10
	// Between so many sections in each SlotInterval, the beat grows from leastShare of that interval to the whole.
	lightSections, fullSections = 2, 16
	leastShare                  = 1.0 / MostBeats
	// Traffic fades over loadIntervals. It counts up to mostSections, so that a burst is soon forgotten.
	loadIntervals, mostSections = 8, 2 * fullSections
)

// Load says how far apart slots should be for the traffic that they have lately held. It goes by the traffic's rate and not
// by a slot's size, since quick slots are small under any load. Every sequencer observes the same slots, and so comes to
// the same beat. The zero value is that of an idle log.
type Load struct {
	sections float64   // in an interval
	time     wire.Time // of the last slot
}

// Observe takes each slot.
func (l *Load) Observe(b *wire.Block, params wire.Params) {
	var sections float64
	for i := range b.Body.Batches {
		h := &b.Body.Batches[i].Header
		sections += float64(len(h.Sections)) + float64(h.Length())/bytesPerSection
	}
	intervals := float64(b.Header.Time-min(l.time, b.Header.Time)) / float64(params.SlotMicros)
	l.sections = min(l.sections*math.Exp(-intervals/loadIntervals)+sections/loadIntervals, mostSections)
	l.time = b.Header.Time
}

// Beat is the time between slots that have work, given the interval at full load. A stretched one is never shortened.
func (l Load) Beat(interval time.Duration, params wire.Params) time.Duration {
	if interval > params.SlotInterval() || params.SteadySlots {
		return interval
	}
	// Each beat is half of the next longer one, so gateways that hear of a change at different moments stay in step.
	return time.Duration(float64(interval) * math.Exp2(math.Ceil(math.Log2(min(max(l.share(), leastShare), 1)))))
}

// Light reports whether the traffic would allow a beat under the interval.
func (l Load) Light() bool { return l.share() <= 0.5 }

func (l Load) share() float64 { return (l.sections - lightSections) / (fullSections - lightSections) }
