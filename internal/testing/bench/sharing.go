package bench

import (
	"fmt"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
	"harborline.example/harborline/internal/testing/bench/workload"
)

// DefaultSharedGroups gives a machine of 32 cores about one shared executor for every two.
const DefaultSharedGroups = 6

// legsPerSubmission estimates each chain's, from a sample of the traffic.
func legsPerSubmission(source *traffic.Generator) []float64 {
	const sample = 20_000
	legs := make([]float64, len(source.Chains()))
	for i := range uint64(sample) {
		for _, leg := range source.Plan(i).Legs {
			legs[leg.Chain-1] += 1.0 / sample
		}
	}
	return legs
}

// share deals the source's chains to at least so many groups of shared executors, so that each has about the same load. A chain
// that would be a third of a group's load keeps processes of its own.
func share(chains []layout.Chain, source *traffic.Generator, groups int) {
	if groups == 0 {
		return
	}
	legs, all := legsPerSubmission(source), 0.0
	for _, own := range legs {
		all += own
	}
	const seats = workload.ExecutorsPerChain
	for len(legs) > groups*wire.MaxSharedSeats*3/4 {
		groups += seats - groups%seats
	}
	type group struct {
		name   string
		legs   float64
		chains int
	}
	dealt := make([]*group, groups)
	for i := range dealt {
		dealt[i] = &group{name: fmt.Sprint("group-", i)}
	}
	for i, own := range legs {
		if own > all/float64(3*groups) {
			continue
		}
		// Chains whose numbers differ by the count of seats have the same standby, which can then rest as a whole.
		var idlest *group
		for j, g := range dealt {
			fits := g.chains < wire.MaxSharedSeats && (groups%seats != 0 || (i-j)%seats == 0)
			if fits && (idlest == nil || g.legs < idlest.legs) {
				idlest = g
			}
		}
		chains[i].Shared, idlest.legs, idlest.chains = idlest.name, idlest.legs+own, idlest.chains+1
	}
}
