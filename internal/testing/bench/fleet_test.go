package bench

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/workload"
)

func TestRolesGoToTheirOwnHosts(t *testing.T) {
	w, err := workload.Load("../../../workloads/peak.toml")
	require.NoError(t, err)
	w.Users = 1000
	source, err := newSource(w)
	require.NoError(t, err)
	var chains []layout.Chain
	for _, chain := range source.Chains() {
		chains = append(chains, layout.Chain{Name: chain.Name})
	}
	fleet := Fleet{
		Hosts: []string{"any"}, SequencerHosts: []string{"q1", "q2"}, GatewayHosts: []string{"g1", "g2", "g3"},
		ExecutorHosts: []string{"e1", "e2", "e3", "e4", "e5", "e6", "e7"},
		ChainHosts:    map[string][]string{"exchange-0": {"x1", "x2", "x3"}}, Gateways: 4, StorageGroups: 2,
	}
	require.NoError(t, fleet.check(w, source))
	placed := fleet.place(w, source, chains)
	require.Equal(t, []string{"q1", "q2", "q1", "q2", "q1", "q2", "q1"}, placed.Sequencers)
	require.Equal(t, []string{"g1", "g2", "g3", "g1"}, placed.Gateways)
	require.Equal(t, slices.Repeat([]string{"any"}, 24), placed.Storage)
	require.Equal(t, []string{"x1", "x2", "x3"}, placed.Chains[0].Executors)

	cores, busy := executorCores(w, source), map[string]float64{}
	for i, chain := range placed.Chains[1:] {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(chain.Executors))), 3, chain.Name)
		for _, host := range chain.Executors {
			busy[host] += cores[i+1]
		}
	}
	for _, host := range fleet.ExecutorHosts {
		require.InEpsilon(t, busy["e1"], busy[host], 0.1, host)
	}

	fleet.ChainHosts["exchange-9"] = []string{"x1"}
	require.ErrorContains(t, fleet.check(w, source), `no chain "exchange-9"`)
}

func TestAFleetKeepsToTheWorkloadsZones(t *testing.T) {
	w, err := workload.Load("../../../workloads/three-zones-small.toml")
	require.NoError(t, err)
	source, err := newSource(w)
	require.NoError(t, err)
	fleet := Fleet{Hosts: []string{"a1", "b1", "c1", "a2", "b2"}, Gateways: 4, StorageGroups: 2}
	require.NoError(t, fleet.check(w, source))
	placed := fleet.place(w, source, []layout.Chain{{Name: "one"}, {Name: "two"}})
	n, err := layout.Preview(placed)
	require.NoError(t, err)
	require.Equal(t, []int{6, 8}, []int{n.Sequencers().Quorum, n.Group(1).Quorum})
	for _, c := range []*wire.Committee{n.Sequencers(), n.Group(0), n.Group(1), n.Gateways(), n.Executors(1), n.Executors(2)} {
		for i, member := range c.Members {
			require.Equal(t, fmt.Sprint(i%3), placed.ZoneOf(member), n.Name(c.Nodes[i]))
		}
	}
	fleet.GatewayHosts = []string{"a1", "a2", "b1"}
	require.ErrorContains(t, fleet.check(w, source), "some zone has none of [a1 a2 b1]")
}
