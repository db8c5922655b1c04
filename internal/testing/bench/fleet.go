package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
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

func (f Fleet) check(w *workload.Workload, source *traffic.Generator) error {
	if len(f.Hosts) == 0 {
		return errors.New("name at least one host")
	}
	if most := wire.MaxMembers / workload.StorageNodes; f.StorageGroups == 0 ||
		int(f.StorageGroups) > min(int(f.Gateways), most) {
		return fmt.Errorf("give 1 to %d storage groups, and at least as many gateways", most)
	}
	zones := dealZones(w.Zones, f.lists()...)
	for _, hosts := range f.lists() {
		if !zones.spannedBy(hosts) {
			return fmt.Errorf("hosts are dealt in turn to the workload's %d zones, and some zone has none of %v: name more", w.Zones, hosts)
		}
	}
	for name := range f.ChainHosts {
		if !slices.ContainsFunc(source.Chains(), func(c traffic.Chain) bool { return c.Name == name }) {
			return fmt.Errorf("the workload has no chain %q: name one such as %s", name, source.Chains()[0].Name)
		}
	}
	return nil
}

// lists returns the lists of hosts that take nodes.
func (f Fleet) lists() [][]string {
	var lists [][]string
	for _, own := range [][]string{f.SequencerHosts, f.StorageHosts, f.GatewayHosts, f.ExecutorHosts} {
		lists = append(lists, f.orHosts(own))
	}
	for _, chain := range slices.Sorted(maps.Keys(f.ChainHosts)) {
		lists = append(lists, f.ChainHosts[chain])
	}
	return lists
}

func (f Fleet) orHosts(own []string) []string {
	if len(own) == 0 {
		return f.Hosts
	}
	return own
}

// place returns the topology of a workload's chains, which are listed busiest first.
func (f Fleet) place(w *workload.Workload, source *traffic.Generator, chains []layout.Chain) *layout.Topology {
	share(chains, source, int(cmp.Or(f.SharedGroups, w.SharedGroups)))
	size, turn := shapeOf(w), -1
	size.Gateways, size.Storage = int(f.Gateways), int(f.StorageGroups)*size.Storage
	t := size.Place(w.Name, chains, func() string {
		turn++
		return f.Hosts[turn%len(f.Hosts)]
	})
	zones := dealZones(w.Zones, f.lists()...)
	t.StorageGroups, t.SequencerQuorum, t.StorageQuorum, t.Zones = f.StorageGroups, w.SequencerQuorum, w.StorageQuorum, zones.tables()
	if w.Zones > 0 { // one turn through all roles would not keep to the zones
		f.SequencerHosts, f.StorageHosts = f.orHosts(f.SequencerHosts), f.orHosts(f.StorageHosts)
		f.GatewayHosts, f.ExecutorHosts = f.orHosts(f.GatewayHosts), f.orHosts(f.ExecutorHosts)
	}
	zones.deal(t.Sequencers, f.SequencerHosts, 1)
	zones.deal(t.Storage, f.StorageHosts, int(f.StorageGroups))
	zones.deal(t.Gateways, f.GatewayHosts, 1)

	cores, busy := executorCores(w, source), map[string]float64{}
	place := func(executors, own []string, cores float64) {
		if len(own) == 0 {
			own = slices.Clone(f.ExecutorHosts)
			slices.SortStableFunc(own, func(a, b string) int { return cmp.Compare(busy[a], busy[b]) })
		}
		zones.deal(executors, own, 1)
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

// executorCores estimates what one executor of each chain uses, from a sample of the traffic and the rule in
// docs/operate/scaling.md.
func executorCores(w *workload.Workload, source *traffic.Generator) []float64 {
	const idle, perCall = 0.025, 0.06 / 1000
	rate := float64(w.Schedule().Count()) / w.Duration().Seconds()
	cores := legsPerSubmission(source)
	for i, legs := range cores {
		cores[i] = idle + perCall*rate*legs
	}
	return cores
}
