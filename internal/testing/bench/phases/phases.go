// Package phases works out where the time goes, from the steps that the nodes of one machine have noted.
package phases

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"harborline.example/harborline/internal/base/steps"
)

// Node is what one process has noted.
type Node struct {
	Name  string
	Marks []steps.Mark
}

// Phase sums up one stretch of the way, over all the batches or blocks that went through it.
type Phase struct {
	Name     string `json:"name"`
	WaitsFor string `json:"waits_for"` // when a node does nothing
	Count    int    `json:"count"`
	Nodes    int    `json:"nodes"` // that took part, typically
	// These are from the phase's start until so many of its nodes had finished.
	Half   Span `json:"half_ms"`
	Ninety Span `json:"ninety_ms"`
	Last   Span `json:"last_ms"`
	// Spent is the time of the first 90% of the nodes, each until it had finished.
	Spent Shares `json:"spent"`
	// Late is how often the last node had lost most to each of these, against the node in the middle.
	Late Shares `json:"late"`
	// OftenLast is the node that was last most often, and LastShare how often.
	OftenLast string  `json:"often_last"`
	LastShare float64 `json:"last_share"`
}

// Span is the typical time, and that of the slowest 1%.
type Span struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// Shares are of computing, sending, the disk and waiting, and add up to 1. The first that applies counts.
type Shares [4]float64

const waiting = 3

func (s *Shares) add(other Shares) {
	for i := range s {
		s[i] += other[i]
	}
}

func (s Shares) normal() Shares {
	if sum := s[0] + s[1] + s[2] + s[3]; sum > 0 {
		for i := range s {
			s[i] = math.Round(s[i]/sum*100) / 100
		}
	}
	return s
}

// plan is a phase's definition. It starts when the first node has passed from.
type plan struct {
	name, waitsFor string
	from, to       steps.Step
	only           steps.Step // if set, the blocks that have passed this too
}

var plans = []plan{
	{name: "seal", waitsFor: "its turn", from: steps.Due, to: steps.Sent},
	{name: "receipts", waitsFor: "shards, and other gateways' batches", from: steps.Sent, to: steps.Stored},
	{name: "certificate", waitsFor: "receipts", from: steps.Sent, to: steps.Certified},
	{name: "sequencers hear", waitsFor: "the announcement or the certificate", from: steps.Sent, to: steps.Heard},
	{name: "proposal", waitsFor: "the last gateway, and the train before", from: steps.Sent, to: steps.Ordered},
	{name: "batches backed", waitsFor: "the proposal", from: steps.ProposedBatches, to: steps.Backed},
	{name: "batches run ahead", waitsFor: "the slice and pushes", from: steps.ProposedBatches, to: steps.RanAhead},
	{name: "batches final", waitsFor: "later blocks, proofs and votes", from: steps.ProposedBatches, to: steps.Final},
	{name: "verdicts run ahead", waitsFor: "the slice", from: steps.ProposedVerdicts, to: steps.RanAhead},
	{name: "votes on verdicts", waitsFor: "the proposal and proofs", from: steps.ProposedVerdicts, to: steps.Voted},
	{name: "verdicts final", waitsFor: "later blocks and votes", from: steps.ProposedVerdicts, to: steps.Final},
	{name: "gateways see the slot", waitsFor: "the slice", from: steps.Final, to: steps.Seen},
	{name: "reports", waitsFor: "the slice", from: steps.Final, to: steps.Reported},
	{name: "results of batches", waitsFor: "the slice", from: steps.Final, to: steps.Answered, only: steps.ProposedBatches},
	{name: "results of verdicts", waitsFor: "the slice", from: steps.Final, to: steps.Answered, only: steps.ProposedVerdicts},
}

// passage is a node's first time at a step.
type passage struct {
	node int
	at   int64
}

type item struct {
	step steps.Step
	key  uint64
}

// Of returns the phases that something went through.
func Of(nodes []Node) (all []Phase) {
	passages, activities := map[item][]passage{}, make([]activity, len(nodes))
	for i, node := range nodes {
		activities[i] = activityOf(node.Marks)
		for _, m := range node.Marks {
			at := item{m.Step, m.Key}
			if list := passages[at]; m.Step < steps.Computing && (len(list) == 0 || list[len(list)-1].node != i) {
				passages[at] = append(list, passage{i, m.At})
			}
		}
	}
	for _, list := range passages {
		slices.SortFunc(list, func(a, b passage) int { return cmp.Compare(a.at, b.at) })
	}
	for _, p := range plans {
		if phase := p.measure(nodes, passages, activities); phase.Count > 0 {
			all = append(all, phase)
		}
	}
	return all
}

func (p plan) measure(nodes []Node, passages map[item][]passage, activities []activity) Phase {
	phase := Phase{Name: p.name, WaitsFor: p.waitsFor}
	var half, ninety, last, counts []float64
	lastOnes := map[string]int{}
	for from, starts := range passages {
		ends := passages[item{p.to, from.key}]
		if from.step != p.from || len(ends) == 0 || (p.only != 0 && passages[item{p.only, from.key}] == nil) {
			continue
		}
		start := starts[0].at
		spent := func(end passage) Shares { return activities[end.node].between(start, end.at) }
		took := func(end passage) float64 { return max(time.Duration(end.at-start).Seconds()*1000, 0) }
		middle, most, latest := rank(len(ends), 0.5), rank(len(ends), 0.9), ends[len(ends)-1]
		half, ninety, last = append(half, took(ends[middle])), append(ninety, took(ends[most])), append(last, took(latest))
		counts = append(counts, float64(len(ends)))
		for _, end := range ends[:most+1] {
			phase.Spent.add(spent(end))
		}
		if len(ends) > 1 {
			phase.Late[mostLost(spent(latest), spent(ends[middle]))]++
			lastOnes[nodes[latest.node].Name]++
		}
	}
	if phase.Count = len(counts); phase.Count == 0 {
		return phase
	}
	phase.Half, phase.Ninety, phase.Last, phase.Nodes = spanOf(half), spanOf(ninety), spanOf(last), int(spanOf(counts).P50)
	phase.Spent, phase.Late = phase.Spent.normal(), phase.Late.normal()
	for _, name := range slices.Sorted(maps.Keys(lastOnes)) {
		if lastOnes[name] > lastOnes[phase.OftenLast] {
			phase.OftenLast, phase.LastShare = name, math.Round(100*float64(lastOnes[name])/float64(phase.Count))/100
		}
	}
	return phase
}

func mostLost(last, middle Shares) (cause int) {
	for i := range last {
		if last[i]-middle[i] > last[cause]-middle[cause] {
			cause = i
		}
	}
	return cause
}

// rank is the index of the least of so many sorted values that a share of them are within.
func rank(count int, share float64) int { return int(math.Ceil(share*float64(count))) - 1 }

func spanOf(values []float64) Span {
	slices.Sort(values)
	at := func(share float64) float64 { return math.Round(values[rank(len(values), share)]*10) / 10 }
	return Span{at(0.5), at(0.99)}
}

// activity is a node's time, cut wherever it begins or ends something.
type activity []stretch

type stretch struct {
	from   int64
	doing  int
	before Shares // in nanoseconds
}

func activityOf(marks []steps.Mark) activity {
	type edge struct {
		at           int64
		doing, count int
	}
	var edges []edge
	for _, m := range marks {
		if doing := int(m.Step) - int(steps.Computing); doing >= 0 && doing < waiting {
			edges = append(edges, edge{m.At - int64(m.Key), doing, +1}, edge{m.At, doing, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	var a activity
	open := [...]int{waiting: 1}
	for _, e := range edges {
		open[e.doing] += e.count
		a = append(a, stretch{e.at, slices.IndexFunc(open[:], func(count int) bool { return count > 0 }), a.until(e.at)})
	}
	return a
}

// until leaves out the waiting before the first activity.
func (a activity) until(at int64) (spent Shares) {
	if i := sort.Search(len(a), func(i int) bool { return a[i].from > at }); i > 0 {
		spent = a[i-1].before
		spent[a[i-1].doing] += float64(at - a[i-1].from)
	}
	return spent
}

func (a activity) between(from, to int64) (spent Shares) {
	if to <= from {
		return spent
	}
	before, after := a.until(from), a.until(to)
	spent[waiting] = float64(to - from)
	for i := range waiting {
		spent[i] = after[i] - before[i]
		spent[waiting] -= spent[i]
	}
	return spent
}
