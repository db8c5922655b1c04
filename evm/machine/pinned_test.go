package machine_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/pinned"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// A chain's digest covers every outcome and write, so its roots follow from it.
func TestFourthRulesKeepTheirDigests(t *testing.T) {
	t.Parallel()
	sum := pinned.Sum(t)
	c, slots := conflictingSlots(t)
	for _, options := range []wire.EVMOptions{
		{GasPerSecond: wire.DefaultGasPerSecond}, {BlockMillis: 1000, GasPerSecond: wire.DefaultGasPerSecond}, {GasPerSecond: 1_000_000},
	} {
		options.ChainID = c.setting.ChainID
		state, core := maps.Clone(c.keys), resolve.New(resolve.Config{
			Chain: c.ID, App: c.setting.Version.Application(), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(), EVM: options,
		})
		for _, in := range slots {
			out, err := core.Step(state, in)
			require.NoError(t, err)
			state.Apply(out.Writes)
			_, _ = fmt.Fprintln(sum, out.Digest)
		}
	}
}

// newPinnedNetwork holds the record of each call that commits, with its gas, logs and writes, to what it was at the freeze.
func newPinnedNetwork(t *testing.T) network {
	n := newNetwork(t)
	n.records = pinned.Sum(t)
	return n
}
