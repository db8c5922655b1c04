package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/sim"
)

// Only so large a block is hashed on several threads, here and in package wire. So the race detector needs this test.
func TestABlockWithTheReportsOfManyChainsGivesEachItsSlice(t *testing.T) {
	const count = 300
	l := pooltest.New(t, func(g *wire.Genesis) {
		g.Chains = sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: count, Executors: 3}).Genesis.Chains
	})
	var chains []wire.ChainID
	for id := range wire.ChainID(count) {
		chains = append(chains, id+1)
	}
	l.Submit(l.Certificate(wire.Lane{}, 0, 100, chains...))
	ordered := l.Next().Slot()
	for _, id := range chains {
		l.Report(wire.Report{Chain: id, Slot: ordered})
	}
	entry := l.Next()
	require.Len(t, entry.Block.Body.Reports, count)
	require.Subset(t, entry.Touched(), chains)
}
