package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestUnpaidGasIsTheMostThatALegStates(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Chains[0].Options.EVM = wire.EVMOptions{ChainID: 7, GasPerSecond: wire.DefaultGasPerSecond}
	})
	for args, gas := range map[string]uint64{
		`{"deposit":true}`:                                   21_000,
		`{"calls":[{"gas":1000},{"g\u0061s":2000}]}`:         24_000,
		`{"calls":[{"gas":1000},{}]}`:                        5_021_000,
		`{"calls":[{"gas":1000}],"then":[{"gas":2000}]}`:     28_000,
		`{"calls":[{"gas":18446744073709551615},{"gas":2}]}`: 5_021_000,
		`{"calls":[{"gas":"1000"}]}`:                         1 << 24,
	} {
		require.Equal(t, gas, n.UnpaidGas(1, &wire.Leg{Method: wire.EVMCalls, Args: []byte(args)}, false), args)
		terms := `{"legs":[{"chain":2,"calls":[{"call":"send","args":7}]},{"chain":1,"calls":[{"call":"calls","args":` + args + `}]}]}`
		require.Equal(t, gas, n.UnpaidGas(1, &wire.Leg{Method: wire.ErrandCall, Args: []byte(terms)}, true), "in an errand: %s", args)
	}
}
