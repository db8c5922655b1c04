package result

import (
	"slices"
	"sort"
	"time"

	"harborline.example/harborline/internal/testing/bench/record"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// The kinds of wait that a cell counts.
const (
	toSaved = iota
	ofTransactions
	ofReads
	ofHotBundles
	ofFourLegs
	ofServed
	ofRefused
	boundedTransactions // those that a phase's bound is held to
	boundedBundles
	bundleStages // one for each stage
	txStages     = bundleStages + len(stageNames)
	kindsOfWait  = txStages + len(stageNames)
)

// cell is a stretch of the load that lies in one phase and in one interval of the timeline.
type cell struct {
	From    record.Time
	Offered int                    // the submissions that were due in it
	Waits   [kindsOfWait]histogram // of what was due in it
	Served  int                    // the right outcomes that arrived in it
	Waited  time.Duration          // by all submissions together
}

// cells divides a load. The last begins when the load ends.
type cells []cell

func newCells(w *workload.Workload) (all cells) {
	length := w.Duration()
	edges := []record.Time{length}
	for _, phase := range w.Schedule() {
		edges = append(edges, phase.From)
	}
	for from := time.Duration(0); from < length; from += IntervalOf(length) {
		edges = append(edges, from)
	}
	slices.Sort(edges)
	for _, from := range slices.Compact(edges) {
		all = append(all, cell{From: from})
	}
	return all
}

func (c cells) index(at record.Time) int {
	return sort.Search(len(c)-1, func(i int) bool { return c[i+1].From > at })
}

func (c cells) at(at record.Time) *cell { return &c[c.index(at)] }

func (c cells) addWaiting(from, until record.Time) {
	for i := c.index(from); i+1 < len(c) && from < until; i++ {
		end := min(c[i+1].From, until)
		c[i].Waited += end - from
		from = end
	}
}

// sum adds up the cells that begin in a stretch of time.
func (c cells) sum(from, until record.Time) *cell {
	sum := new(cell)
	for i := c.index(from); i < len(c) && c[i].From < until; i++ {
		sum.merge(&c[i])
	}
	return sum
}

func (c *cell) merge(other *cell) {
	c.Offered, c.Served, c.Waited = c.Offered+other.Offered, c.Served+other.Served, c.Waited+other.Waited
	for kind := range c.Waits {
		c.Waits[kind].merge(&other.Waits[kind])
	}
}
