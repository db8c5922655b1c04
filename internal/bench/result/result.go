// Package result turns the record of a run into its figures. docs/benchmark.md defines each of them.
package result

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/bench/check"
	"harborline.example/harborline/internal/bench/record"
	"harborline.example/harborline/internal/bench/workload"
	"harborline.example/harborline/internal/wire"
)

// Result is all that a run found.
type Result struct {
	Name       string  `json:"name"`
	OfferedTPS float64 `json:"offered_tps"`
	SavedMBs   float64 `json:"saved_mb_s"`
	SavedCount int     `json:"saved_submissions"`
	Service
	WorstWindow           Millis         `json:"worst_window_ms"`
	WorstWindowFrom       Millis         `json:"worst_window_from_ms"`
	LongestSlotGap        Millis         `json:"longest_slot_gap_ms"`
	Recovery              Millis         `json:"recovery_ms"`
	ValidBundlesCommitted float64        `json:"valid_bundles_committed"`
	Outcomes              map[string]int `json:"outcomes"`
	ReadErrors            map[string]int `json:"read_errors"`
	MostOpenLegs          uint32         `json:"most_open_legs"`
	MostSlotsToResolve    wire.Slot      `json:"most_slots_to_resolve"`
	MostSlotsForBundle    wire.Slot      `json:"most_slots_to_resolve_bundle"`
	SlowestBundles        []Millis       `json:"slowest_bundle_by_second_ms"`
	Crowd
	*Cost

	Chains  map[string]Chain `json:"chains"`
	Aborted map[string]Times `json:"aborted_ms"` // by the key in Outcomes

	Phases   []Phase    `json:"phases"`
	Timeline []Interval `json:"timeline"`
	Faults   []Fault    `json:"faults"`

	Checked    map[string]int    `json:"checked"`
	Broken     map[string]int    `json:"broken"`
	Violations []check.Violation `json:"violations"`
	// Failures are what else makes a run fail: a node that ended unasked, a fault that did not take hold, a
	// check that could not be made, or a phase that missed its bound.
	Failures []string `json:"failures"`
	Notes    []string `json:"notes"`

	served     int // submissions with the right outcome
	savedBytes int64
}

// Service is how fast a stretch of the load was served.
type Service struct {
	FinalTPS       float64 `json:"final_tps"`
	Saved          Times   `json:"saved_ms"`
	TxFinal        Times   `json:"tx_final_ms"`
	Read           Times   `json:"read_ms"`
	BundleFinal    Times   `json:"bundle_final_ms"`
	HotBundleFinal Times   `json:"hot_bundle_final_ms"`
	FourLegFinal   Times   `json:"four_leg_final_ms"`
	BundleStages   []Stage `json:"bundle_stages_ms"`
	TxStages       []Stage `json:"tx_stages_ms"`
	// Served and Refused are of the submissions that had that fate, which the others hide if much is refused.
	Served  Times `json:"served_ms"`
	Refused Times `json:"refused_ms"`
}

// Phase has the times of what was due in one phase, and the rate of the outcomes that arrived in it.
type Phase struct {
	Seconds    float64 `json:"seconds"`
	OfferedTPS float64 `json:"offered_tps"`
	Service
}

// Fault is what was done to one node.
type Fault struct {
	Do    string `json:"do"`
	Node  string `json:"node"`
	From  Millis `json:"from_ms"`
	Until Millis `json:"until_ms"`
}

// Passed reports whether the run kept every promise and was a valid test.
func (r *Result) Passed() bool { return len(r.Violations) == 0 && len(r.Failures) == 0 }

// Summarize computes the figures that come from the record.
func Summarize(w *workload.Workload, rec *record.Record) *Result {
	r := &Result{
		Name: w.Name, Outcomes: map[string]int{}, ReadErrors: map[string]int{},
		Faults: []Fault{}, Failures: []string{}, Notes: []string{},
	}
	length, schedule := w.Duration(), w.Schedule()
	t := &tally{Result: r, rec: rec, exposure: exposureOf(rec), schedule: schedule, arrived: make([]int, len(schedule))}
	t.timeline, t.breakdown = newTimeline(length), newBreakdown(rec.Network)
	for i := range rec.Submissions {
		t.submission(&rec.Submissions[i])
	}
	for i := range rec.Reads {
		t.read(&rec.Reads[i])
	}

	var sorting sync.WaitGroup
	t.fill(&sorting, &r.Service, 0, length)
	r.Phases = make([]Phase, len(schedule))
	for i, stretch := range schedule {
		phase := &r.Phases[i]
		phase.Seconds = (stretch.Until - stretch.From).Seconds()
		phase.OfferedTPS = round(float64(len(t.all.window(stretch.From, stretch.Until))) / phase.Seconds)
		phase.FinalTPS = round(float64(t.arrived[i]) / phase.Seconds)
		t.fill(&sorting, &phase.Service, stretch.From, stretch.Until)
	}
	sorting.Go(func() { r.Timeline = t.timeline.finish(&t.transactions, &t.bundles, &t.finals) })
	sorting.Go(func() { r.Chains, r.Aborted = t.breakdown.finish(rec.Network) })
	r.WorstWindow, r.WorstWindowFrom = t.bundles.worstWindow(length)
	for from := time.Duration(0); from < length; from += time.Second {
		r.SlowestBundles = append(r.SlowestBundles, t.bundles.times(from, from+time.Second).Max)
	}
	sorting.Wait()
	r.Failures = append(r.Failures, missedBounds(w, rec)...)

	r.OfferedTPS = round(float64(len(rec.Submissions)) / length.Seconds())
	r.FinalTPS = round(float64(r.served) / length.Seconds())
	r.SavedMBs = round(float64(r.savedBytes) / 1e6 / length.Seconds())
	r.ValidBundlesCommitted = 1
	if valid := len(t.bundles.due); valid > 0 {
		r.ValidBundlesCommitted = float64(len(t.bundleStages[0].due)) / float64(valid)
	}
	r.Recovery, r.MostOpenLegs = t.recovery, t.mostOpenLegs(rec.OpenLegs)
	r.LongestSlotGap = longestSlotGap(rec, length)
	for _, o := range rec.Outages {
		r.Faults = append(r.Faults, Fault{o.Action, record.NameOf(rec.Network, o.Node), millis(o.From), between(0, o.Until)})
	}
	return r
}

// AddChecks takes in what the checker found.
func (r *Result) AddChecks(report *check.Report) {
	r.Checked, r.Broken, r.Violations = map[string]int{}, map[string]int{}, report.Violations
	for i, cases := range report.Checked {
		name := check.Check(i).String()
		if r.Checked[name] = cases; report.Broken[i] > 0 {
			r.Broken[name] = report.Broken[i]
		}
	}
}

// tally sorts the record's rows into the series that the figures are taken from.
type tally struct {
	*Result
	exposure
	rec       *record.Record
	schedule  workload.Schedule
	timeline  timeline
	breakdown breakdown

	all, saved, transactions, reads, bundles, hot, fourLegs series
	finals, refusals                                        series
	bundleStages, txStages                                  stages
	arrived                                                 []int // right outcomes, by phase
}

func (t *tally) submission(s *record.Submission) {
	e := experienceOf(t.rec, s)
	t.all.add(s.Due, 0)
	t.timeline.add(s.Due, e)
	if _, saved := t.rec.SavedAt(s); saved {
		t.SavedCount++
		t.savedBytes += int64(s.Size)
	}
	if a := t.rec.Resolved(s); a != nil {
		o := t.rec.Verdict(a)
		slots := o.Slot - min(o.Place.Slot, o.Slot)
		if t.MostSlotsToResolve = max(t.MostSlotsToResolve, slots); s.Bundle() {
			t.MostSlotsForBundle = max(t.MostSlotsForBundle, slots)
		}
	}
	if e.final != record.Never {
		t.served++
		phase, _ := slices.BinarySearchFunc(t.schedule, e.final, func(s workload.Stretch, at record.Time) int {
			return cmp.Compare(s.Until, at)
		})
		t.arrived[min(phase, len(t.arrived)-1)]++
	}
	outcome := outcomeName(t.rec, s, e)
	if s.Tight {
		outcome = "tight:" + outcome
	}
	if t.exposed(&s.Chains, s.Due, e.ended) {
		t.Outcomes["exposed:"+outcome]++
		return
	}
	t.Outcomes[outcome]++
	t.breakdown.add(s, e, outcome)
	t.saved.add(s.Due, between(s.Due, e.saved))
	if e.final != record.Never {
		t.finals.add(s.Due, between(s.Due, e.final))
	} else if e.attempt != nil && e.attempt.Fate == record.Refused {
		t.refusals.add(s.Due, between(s.Due, e.ended))
	}
	switch {
	case s.Culprit != 0:
	case s.Bundle():
		t.bundle(s, e)
	default:
		t.transactions.add(s.Due, between(s.Due, e.final))
		t.txStages.add(s, e)
	}
}

// bundle counts one that is valid and not exposed.
func (t *tally) bundle(s *record.Submission, e experience) {
	wait := between(s.Due, e.final)
	t.bundles.add(s.Due, wait)
	if s.Hot {
		t.hot.add(s.Due, wait)
	}
	if len(s.Chains.List()) == 4 {
		t.fourLegs.add(s.Due, wait)
	}
	t.bundleStages.add(s, e)
}

func (t *tally) read(r *record.Read) {
	answered := r.Ended
	if r.Answers.Count == 0 {
		answered = record.Never
		if r.Sent == record.Never {
			t.ReadErrors["unsent"]++
		} else {
			t.ReadErrors[t.rec.Text(r.Error)]++
		}
	}
	if !t.exposed(&r.Chains, r.Due, r.Ended) {
		t.reads.add(r.Due, between(r.Due, answered))
	}
}

func (t *tally) fill(sorting *sync.WaitGroup, into *Service, from, until record.Time) {
	for times, waits := range map[*Times]*series{
		&into.Saved: &t.saved, &into.TxFinal: &t.transactions, &into.Read: &t.reads,
		&into.BundleFinal: &t.bundles, &into.HotBundleFinal: &t.hot, &into.FourLegFinal: &t.fourLegs,
		&into.Served: &t.finals, &into.Refused: &t.refusals,
	} {
		sorting.Go(func() { *times = waits.times(from, until) })
	}
	into.BundleStages = t.bundleStages.times(sorting, from, until)
	into.TxStages = t.txStages.times(sorting, from, until)
}

func longestSlotGap(rec *record.Record, length time.Duration) Millis {
	moments := []record.Time{0, length}
	for at := range rec.NewSlots.All() {
		moments = append(moments, min(max(*at, 0), length))
	}
	slices.Sort(moments)
	var longest time.Duration
	for i := range moments[1:] {
		longest = max(longest, moments[i+1]-moments[i])
	}
	return millis(longest)
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
