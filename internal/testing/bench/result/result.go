// Package result turns the record of a run into its figures. The benchmark's README.md defines each of them.
package result

import (
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/check"
	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/traffic"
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
	Seconds               []Second       `json:"seconds"`
	Packs                 *Packs         `json:"packs,omitempty"` // only of a network that the run started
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

	served      int // submissions with the right outcome
	savedBytes  int64
	savedBySlot savedSlots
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

// Summarize computes the figures, given the run's last sheet. plan is needed only for a crowd.
func (t *Tally) Summarize(last *record.Record, plan func(number uint64) *traffic.Plan) *Result {
	t.exposure = exposureOf(record.Blackouts(last.Network, last.Outages), t.held)
	for _, sheet := range t.held {
		t.count(sheet)
	}
	t.Bundles.sort()
	r := &Result{
		Name: t.workload.Name, Outcomes: t.Outcomes, ReadErrors: t.ReadErrors, SavedCount: t.Saved, savedBytes: t.SavedBytes,
		savedBySlot:        t.savedBySlot,
		MostSlotsToResolve: t.MostSlots, MostSlotsForBundle: t.MostSlotsForBundle,
		Faults: []Fault{}, Failures: append([]string{}, t.missedBounds()...), Notes: []string{},
	}
	length := t.workload.Duration()
	r.Service = t.service(0, length)
	for i, stretch := range t.schedule {
		phase := Phase{Seconds: (stretch.Until - stretch.From).Seconds(), Service: t.service(stretch.From, stretch.Until)}
		if i == len(t.schedule)-1 {
			stretch.Until = record.Never
		}
		sum := t.Cells.sum(stretch.From, stretch.Until)
		phase.OfferedTPS, phase.FinalTPS = round(float64(sum.Offered)/phase.Seconds), round(float64(sum.Served)/phase.Seconds)
		r.Phases = append(r.Phases, phase)
	}
	r.Timeline = t.timeline(length)
	r.Chains, r.Aborted = t.Breakdown.finish(last.Network)
	r.WorstWindow, r.WorstWindowFrom = t.Bundles.worstWindow(length)
	r.Seconds = t.seconds(length)
	for _, second := range r.Seconds {
		r.SlowestBundles = append(r.SlowestBundles, second.BundleFinal.Max)
	}

	all := t.Cells.sum(0, record.Never)
	r.served = all.Served
	r.OfferedTPS = round(float64(all.Offered) / length.Seconds())
	r.FinalTPS = round(float64(r.served) / length.Seconds())
	r.SavedMBs = round(float64(r.savedBytes) / 1e6 / length.Seconds())
	r.ValidBundlesCommitted = 1
	if valid := len(t.Bundles); valid > 0 {
		r.ValidBundlesCommitted = float64(r.BundleStages[0].Count) / float64(valid)
	}
	r.Recovery, r.MostOpenLegs = t.exposure.recovery, t.exposure.mostOpenLegs(last.OpenLegs)
	r.LongestSlotGap = longestSlotGap(last, length)
	for _, o := range last.Outages {
		r.Faults = append(r.Faults, Fault{o.Action, record.NameOf(last.Network, o.Node), millis(o.From), between(0, o.Until)})
	}
	t.addCrowd(r, last, plan)
	return r
}

func (t *Tally) service(from, until record.Time) Service {
	w := &t.Cells.sum(from, until).Waits
	return Service{
		Saved: w[toSaved].times(), TxFinal: w[ofTransactions].times(), Read: w[ofReads].times(),
		BundleFinal: t.Bundles.times(from, until), HotBundleFinal: w[ofHotBundles].times(), FourLegFinal: w[ofFourLegs].times(),
		Served: w[ofServed].times(), Refused: w[ofRefused].times(),
		BundleStages: stageTimes(w[bundleStages:]), TxStages: stageTimes(w[txStages:]),
	}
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
