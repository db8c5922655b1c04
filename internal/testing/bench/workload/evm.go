package workload

import (
	"fmt"
	"math"
	"slices"
)

// maxEVMChains keeps the start short, since each chain's token is introduced to every other.
const maxEVMChains = 20

// CoinChain is the payments chain of the EVM chains' coin, which a run has if coin_share is set.
const CoinChain = "coin"

// EVMNames lists the EVM chains, which rank after those of Ranked.
func (c Chains) EVMNames() (names []string) {
	for i := range c.EVM {
		names = append(names, fmt.Sprint("evm-", i))
	}
	return names
}

// Split returns the workload twice: at the rates of its Go chains, and at those of its EVM chains.
func (w *Workload) Split() (ofGo, ofEVM *Workload) {
	var weights [2]float64
	first := len(w.Chains.Ranked())
	for rank := range first + w.Chains.EVM {
		kind := 0
		if rank >= first {
			kind = 1
		}
		weights[kind] += math.Pow(float64(rank+1), -w.Traffic.ChainSkew)
	}
	return w.times(weights[0] / (weights[0] + weights[1])), w.times(weights[1] / (weights[0] + weights[1]))
}

func (w *Workload) times(share float64) *Workload {
	part := *w
	part.Phases = slices.Clone(w.Phases)
	for i := range part.Phases {
		part.Phases[i].Rate *= share
	}
	return &part
}
