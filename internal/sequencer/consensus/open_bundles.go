package consensus

import (
	"time"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// openBundles is a ledger.Bundles that remembers its last Gap, since every turn asks for that.
type openBundles struct {
	all   ledger.Bundles
	after *ledger.State // nil once all has changed
	gap   time.Duration
	// observed has the last blocks by slot, so that one which becomes final is not counted again.
	observed [maxDepth]*wire.Block
}

func (b *openBundles) Observe(parent *ledger.State, block *wire.Block) (ended, last []wire.ChainID) {
	b.after, b.observed[block.Header.Slot%maxDepth] = nil, block
	return b.all.Observe(parent, block)
}

// ObserveFinal takes each slot.
func (b *openBundles) ObserveFinal(parent *ledger.State, block *wire.Block) {
	if b.observed[block.Header.Slot%maxDepth] != block {
		b.Observe(parent, block)
	}
	b.observed[block.Header.Slot%maxDepth] = nil
	b.all.Settle(parent)
}

func (b *openBundles) Expect(s *ledger.State, voting []wire.ChainID) {
	b.after = nil
	b.all.Expect(s, voting)
}

func (b *openBundles) Gap(s *ledger.State, reach time.Duration) time.Duration {
	if b.after != s {
		b.after, b.gap = s, b.all.Gap(s, reach)
	}
	return b.gap
}
