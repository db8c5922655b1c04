package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/bench/traffic"
	"harborline.example/harborline/internal/bench/workload"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/wire"
)

// Fleet is where a prepared network runs, and the size of the layers that grow with its load.
type Fleet struct {
	// Hosts take, in turn, the nodes of each role that has none of its own.
	Hosts []string
	// These take one role's nodes in turn.
	SequencerHosts, StorageHosts, GatewayHosts []string
	// ExecutorHosts take the executors, so that each has about the same load.
	ExecutorHosts []string
	// ChainHosts take, in turn, the executors of the chains that they name.
	ChainHosts map[string][]string

	Gateways, StorageGroups uint8
	// SharedGroups, unless zero, takes the place of the workload's.
	SharedGroups uint8
}

func (f Fleet) check(source *traffic.Generator) error {
	if len(f.Hosts) == 0 {
		return errors.New("name at least one host")
	}
	if most := wire.MaxMembers / workload.StorageNodes; f.StorageGroups == 0 ||
		int(f.StorageGroups) > min(int(f.Gateways), most) {
		return fmt.Errorf("give 1 to %d storage groups, and at least as many gateways", most)
	}
	for name := range f.ChainHosts {
		if !slices.ContainsFunc(source.Chains(), func(c traffic.Chain) bool { return c.Name == name }) {
			return fmt.Errorf("the workload has no chain %q: name one such as %s", name, source.Chains()[0].Name)
		}
	}
	return nil
}

// place returns the topology of a workload's chains, which are listed busiest first.
func (f Fleet) place(w *workload.Workload, source *traffic.Generator, chains []layout.Chain) *layout.Topology {
	share(chains, source, int(cmp.Or(f.SharedGroups, w.SharedGroups)))
	size, turn := shape, -1
	size.Gateways, size.Storage = int(f.Gateways), int(f.StorageGroups)*shape.Storage
	t := size.Place(w.Name, chains, func() string {
		turn++
		return f.Hosts[turn%len(f.Hosts)]
	})
	t.StorageGroups = f.StorageGroups
	deal(t.Sequencers, f.SequencerHosts)
	deal(t.Storage, f.StorageHosts)
	deal(t.Gateways, f.GatewayHosts)

	cores, busy := executorCores(w, source), map[string]float64{}
	place := func(executors, own []string, cores float64) {
		if len(own) == 0 {
			own = slices.Clone(f.ExecutorHosts)
			slices.SortStableFunc(own, func(a, b string) int { return cmp.Compare(busy[a], busy[b]) })
		}
		deal(executors, own)
		for _, host := range executors {
			busy[host] += cores
		}
	}
	ofGroups := map[string]float64{}
	for i, chain := range t.Chains {
		place(chain.Executors, f.ChainHosts[chain.Name], cores[i])
		ofGroups[chain.Shared] += cores[i]
	}
	for _, group := range t.Shared {
		place(group.Executors, nil, ofGroups[group.Name])
	}
	return t
}

// deal gives the nodes to the hosts in turn, if there are any.
func deal(nodes, hosts []string) {
	if len(hosts) == 0 {
		return
	}
	for i := range nodes {
		nodes[i] = hosts[i%len(hosts)]
	}
}

// executorCores estimates what one executor of each chain uses, from a sample of the traffic and the rule in
// docs/scaling.md.
func executorCores(w *workload.Workload, source *traffic.Generator) []float64 {
	const idle, perCall = 0.025, 0.06 / 1000
	rate := float64(w.Schedule().Count()) / w.Duration().Seconds()
	cores := legsPerSubmission(source)
	for i, legs := range cores {
		cores[i] = idle + perCall*rate*legs
	}
	return cores
}
