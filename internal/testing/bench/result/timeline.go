package result

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/harborline/internal/testing/bench/record"
)

const maxIntervals = 30

// Interval is one stretch of the load, for seeing what drifts.
type Interval struct {
	From        float64 `json:"from_s"`
	FinalTPS    float64 `json:"final_tps"` // of the outcomes that arrived in it
	TxFinal     Times   `json:"tx_final_ms"`
	BundleFinal Times   `json:"bundle_final_ms"`
	Served      Times   `json:"served_ms"`
	Backlog     float64 `json:"backlog"` // the mean number of submissions that were due and had not ended
	Memory
}

// Memory is what the nodes held in an interval.
type Memory struct {
	RSSMB     map[string]float64 `json:"rss_mb,omitempty"`     // the highest sum for each role
	StateKeys int                `json:"state_keys,omitempty"` // of all chains, if they were counted
}

// Sample is the nodes' memory at one time.
type Sample struct {
	At        record.Time
	RSSBytes  map[string]int64 // by role
	StateKeys int
}

// IntervalOf is the whole number of seconds that each interval of a load lasts.
func IntervalOf(length time.Duration) time.Duration {
	return time.Duration(math.Ceil(length.Seconds()/maxIntervals)) * time.Second
}

// timeline divides a load into intervals, of which the last may be shorter.
func (t *Tally) timeline(length time.Duration) (intervals []Interval) {
	for from := time.Duration(0); from < length; from += IntervalOf(length) {
		until := min(from+IntervalOf(length), length)
		sum, seconds := t.Cells.sum(from, until), (until - from).Seconds()
		intervals = append(intervals, Interval{
			From: from.Seconds(), FinalTPS: round(float64(sum.Served) / seconds), Backlog: round(sum.Waited.Seconds() / seconds),
			TxFinal: sum.Waits[ofTransactions].times(), BundleFinal: t.Bundles.times(from, until), Served: sum.Waits[ofServed].times(),
		})
	}
	return intervals
}

// AddSamples takes in the nodes' memory over a load's length.
func (r *Result) AddSamples(length time.Duration, samples []Sample) {
	for _, s := range samples {
		m := &r.Timeline[min(int(max(s.At, 0)/IntervalOf(length)), len(r.Timeline)-1)].Memory
		if m.StateKeys = max(m.StateKeys, s.StateKeys); m.RSSMB == nil {
			m.RSSMB = map[string]float64{}
		}
		for role, bytes := range s.RSSBytes {
			m.RSSMB[role] = max(m.RSSMB[role], round(float64(bytes)/1e6))
		}
	}
}

func (r *Result) writeTimeline(w io.Writer) {
	roles := slices.Sorted(maps.Keys(r.Timeline[0].RSSMB))
	fmt.Fprint(w, "\nfrom (s)\tfinal a second\ttransaction p99\tbundle p50\tp99\tserved p50\tp99\tbacklog\tstate keys")
	for _, role := range roles {
		fmt.Fprintf(w, "\t%s MB", role)
	}
	for _, in := range r.Timeline {
		fmt.Fprintf(w, "\n  %.0f\t%.0f\t%v\t%v\t%v\t%v\t%v\t%.0f\t", in.From, in.FinalTPS, in.TxFinal.P99,
			in.BundleFinal.P50, in.BundleFinal.P99, in.Served.P50, in.Served.P99, in.Backlog)
		if in.StateKeys > 0 {
			fmt.Fprint(w, in.StateKeys)
		}
		for _, role := range roles {
			fmt.Fprintf(w, "\t%.0f", in.RSSMB[role])
		}
	}
	fmt.Fprintln(w)
}
