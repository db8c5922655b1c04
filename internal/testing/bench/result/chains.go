package result

import (
	"cmp"
	"io"
	"maps"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// Chain has the times of the valid submissions that touched one chain and were not exposed.
type Chain struct {
	TxFinal     Times `json:"tx_final_ms"`
	BundleFinal Times `json:"bundle_final_ms"`
}

// breakdown sorts waits by chain, and those of aborts by their cause.
type breakdown struct {
	ByChain [][2]histogram // transactions, then bundles
	ByCause map[string]*histogram
}

func newBreakdown(network *wire.Network) breakdown {
	return breakdown{make([][2]histogram, network.ChainCount()), map[string]*histogram{}}
}

func (b *breakdown) cause(outcome string) *histogram {
	if b.ByCause[outcome] == nil {
		b.ByCause[outcome] = new(histogram)
	}
	return b.ByCause[outcome]
}

func (b *breakdown) merge(other *breakdown) {
	for chain := range other.ByChain {
		for kind := range other.ByChain[chain] {
			b.ByChain[chain][kind].merge(&other.ByChain[chain][kind])
		}
	}
	for outcome, waits := range other.ByCause {
		b.cause(outcome).merge(waits)
	}
}

func (b *breakdown) add(s *record.Submission, e experience, outcome string) {
	if e.outcome != nil && e.outcome.Cause != wire.Committed {
		b.cause(outcome).add(between(s.Due, e.ended))
	}
	if s.Culprit != 0 {
		return
	}
	chains := s.Chains.List()
	for _, chain := range chains {
		b.ByChain[chain-1][min(len(chains)-1, 1)].add(between(s.Due, e.final))
	}
}

func (b *breakdown) finish(network *wire.Network) (chains map[string]Chain, aborts map[string]Times) {
	chains, aborts = map[string]Chain{}, map[string]Times{}
	for i, waits := range b.ByChain {
		chains[network.Chain(wire.ChainID(i+1)).Name] = Chain{waits[0].times(), waits[1].times()}
	}
	for cause, waits := range b.ByCause {
		aborts[cause] = waits.times()
	}
	return chains, aborts
}

func (r *Result) writeBreakdown(w io.Writer) {
	const shown = 3
	var transactions, bundles, aborts []Stage
	for _, name := range slices.Sorted(maps.Keys(r.Chains)) {
		transactions = append(transactions, Stage{name, r.Chains[name].TxFinal})
		bundles = append(bundles, Stage{name, r.Chains[name].BundleFinal})
	}
	slowest := func(rows []Stage) []Stage {
		slices.SortStableFunc(rows, func(a, b Stage) int { return cmp.Compare(b.P99, a.P99) })
		return rows[:min(shown, len(rows))]
	}
	writeTimes(w, "the slowest chains' transactions (ms)", slowest(transactions))
	writeTimes(w, "the slowest chains' bundles (ms)", slowest(bundles))
	for _, outcome := range slices.Sorted(maps.Keys(r.Aborted)) {
		aborts = append(aborts, Stage{outcome, r.Aborted[outcome]})
	}
	writeTimes(w, "wait for an abort (ms)", aborts)
}
