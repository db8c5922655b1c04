package bench

import (
	"sync"

	"harborline.example/harborline/internal/bench/traffic"
	"harborline.example/harborline/internal/wire"
)

// earlyModels is how many of the busiest chains get their model ahead. Theirs take the longest to load.
const earlyModels = 8

// preloaded is the traffic as the checks need it, with some models loaded while the network is still being asked.
// Ask for each model only once.
type preloaded struct {
	*traffic.Generator
	models []func() (*traffic.Model, error) // position 0 is chain 1
}

func (p *preloaded) start() {
	chains := p.Chains()
	for _, chain := range chains[:min(len(chains), earlyModels)] {
		load := sync.OnceValues(func() (*traffic.Model, error) { return p.Generator.NewModel(chain.ID) })
		p.models = append(p.models, load)
		go func() { _, _ = load() }() // NewModel returns the same
	}
}

func (p *preloaded) NewModel(chain wire.ChainID) (*traffic.Model, error) {
	if int(chain) <= len(p.models) {
		return p.models[chain-1]()
	}
	return p.Generator.NewModel(chain)
}
