package apptest

import (
	"slices"

	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/errand"
)

// Carry is a courier. It submits each open errand once, in the order of their placing, and returns the outcomes. That includes the
// errands that these place. One that aborts stays open, until a later Carry commits it or Advance lets it lapse.
func (n *Network) Carry() (outcomes []*Outcome) {
	n.t.Helper()
	tried := map[*errand.Placed]bool{}
	for {
		at := slices.IndexFunc(n.errands, func(e *errand.Placed) bool { return !tried[e] })
		if at < 0 {
			return outcomes
		}
		tried[n.errands[at]] = true
		outcomes = append(outcomes, n.Run(n.bundleOf(n.errands[at])))
	}
}

// Errands returns the bundles that a courier would now submit for the open errands. Run one later to see it go stale.
func (n *Network) Errands() (bundles []Bundle) {
	n.t.Helper()
	for _, e := range n.errands {
		bundles = append(bundles, n.bundleOf(e))
	}
	return bundles
}

func (n *Network) bundleOf(e *errand.Placed) Bundle {
	n.t.Helper()
	b := Bundle{Amounts: e.OpenAmounts()}
	for _, id := range e.Chains() {
		if int(id) > len(n.chains) {
			n.t.Fatalf("an errand of %s has a leg on chain %d, which this network lacks", n.chains[e.Home-1].Name, id)
		}
		if b.Legs = append(b.Legs, n.chains[id-1].Call(Account("courier"), errand.Call, e.Bytes)); id == e.Decider {
			b.Decider = n.chains[id-1]
		}
	}
	return n.Discover(b)
}

// followErrands keeps the list of open errands.
func (c *Chain) followErrands(out *resolve.Output) {
	n := c.net
	for i := range out.Outcomes {
		for _, news := range errand.Read(c.ID, out.Outcomes[i].Events) {
			if n.errands = slices.DeleteFunc(n.errands, func(e *errand.Placed) bool { return e.ID == news.ID }); news.Placed != nil {
				n.errands = append(n.errands, news.Placed)
			}
		}
	}
}
