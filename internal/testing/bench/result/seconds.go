package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/testing/bench/record"
)

// Second is what became of the submissions that were due in one second of the load.
type Second struct {
	BundleFinal Times          `json:"bundle_final_ms"`
	Unserved    map[string]int `json:"unserved,omitempty"` // those without the right outcome, by the key in Outcomes
}

// unserved counts by second and by the key in Outcomes.
type unserved map[int]map[string]int

func (u unserved) add(second int, outcome string, count int) {
	if u[second] == nil {
		u[second] = map[string]int{}
	}
	u[second][outcome] += count
}

func (u unserved) merge(other unserved) {
	for second, counts := range other {
		for outcome, count := range counts {
			u.add(second, outcome, count)
		}
	}
}

func secondOf(at record.Time) int { return int(at / time.Second) }

func (t *Tally) seconds(length time.Duration) (all []Second) {
	for from := time.Duration(0); from < length; from += time.Second {
		all = append(all, Second{t.Bundles.times(from, from+time.Second), t.Unserved[secondOf(from)]})
	}
	return all
}

// writeSlowest shows which fault a stall belongs to.
func (r *Result) writeSlowest(w io.Writer) {
	const perRow = 10
	fmt.Fprint(w, "\nthe slowest bundle of each second (ms)")
	for second, wait := range r.SlowestBundles {
		if second%perRow == 0 {
			fmt.Fprintf(w, "\n  from %d s", second)
		}
		fmt.Fprintf(w, "\t%v", wait)
	}
	fmt.Fprintln(w)
}

func (r *Result) writeUnserved(w io.Writer) {
	title := "\nnot served\tby outcome\n"
	for i, second := range r.Seconds {
		if len(second.Unserved) == 0 {
			continue
		}
		fmt.Fprintf(w, "%s  due in second %d\t", title, i)
		for _, outcome := range slices.Sorted(maps.Keys(second.Unserved)) {
			fmt.Fprintf(w, "%s %d  ", outcome, second.Unserved[outcome])
		}
		title = ""
		fmt.Fprintln(w)
	}
}
