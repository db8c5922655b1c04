package wire_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestABlockClosesAfterItsIntervalOrItsSecond(t *testing.T) {
	var blocks wire.EVMBlocks
	for _, slot := range []struct{ millis, number, closed uint64 }{
		{5000, 1, 1}, {5100, 2, 1}, {5249, 2, 1}, {5250, 2, 2}, {5900, 3, 3}, {5950, 4, 3}, {6000, 5, 4}, {6150, 5, 5},
		{6200, 6, 5}, {9000, 7, 7},
	} {
		now := wire.Time(slot.millis * 1000)
		require.Equal(t, slot.number, blocks.NumberAt(now), slot)
		require.Equal(t, slot.number, blocks.Add(now, wire.EVMOptions{BlockMillis: 250}), slot)
		require.Equal(t, slot.closed, blocks.Closed, slot)
	}
}

func TestEVMOptionsAreBoundedUniqueAndLasting(t *testing.T) {
	type options = wire.EVMOptions
	const gas = wire.MinGasPerSecond
	found := func(first, second options) (*wire.Network, error) {
		g := *network.Genesis
		g.Chains = slices.Clone(g.Chains)
		g.Chains[0].Options.EVM, g.Chains[1].Options.EVM = first, second
		return wire.NewNetwork(&g)
	}
	good := options{ChainID: 7, GasPerSecond: gas}
	for text, second := range map[string]options{
		"has the EVM id 7": good, "needs an id": {BlockMillis: 1}, "needs a budget": {ChainID: 8},
		"ms apart": {ChainID: 8, BlockMillis: 1001, GasPerSecond: gas},
	} {
		_, err := found(good, second)
		require.ErrorContains(t, err, text)
	}

	n, err := found(good, options{})
	require.NoError(t, err)
	change := func(chain wire.ChainID, to options) error {
		c := wire.Change{Revision: 1, Chain: *n.Chain(chain)}
		c.Chain.Options.EVM = to
		return n.Allows(&wire.SignedChange{Change: c}, 1, 0)
	}
	require.ErrorContains(t, change(1, options{}), "never change")
	require.ErrorContains(t, change(1, options{ChainID: 7, BlockMillis: 1, GasPerSecond: gas}), "never change")
	require.ErrorContains(t, change(2, options{ChainID: 8, GasPerSecond: gas}), "never change")
	require.ErrorIs(t, change(1, options{ChainID: 7, GasPerSecond: 2 * gas}), wire.ErrApproval)
}
