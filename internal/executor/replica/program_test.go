package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAProgramNeedsTheVersionsThatItsChainHasRun(t *testing.T) {
	first, second := app.New("bazaar", 1), app.New("bazaar", 2)
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
		g.Chains[0].App, g.Chains[0].AppVersion = "bazaar", 1
		g.Chains[0].Upgrades = []wire.Upgrade{{Slot: 10, Version: 2}, {Slot: 20, Version: 1}}
	})
	rules, err := Program{first, second}.Require(n, 1, 15)
	require.NoError(t, err)
	require.Equal(t, []*app.Application{first}, rules.Earlier)
	rules, err = Program{first, second}.Require(n, 1, 20)
	require.NoError(t, err)
	require.Equal(t, []*app.Application{first, second}, rules.Earlier)
	_, err = Program{first}.Require(n, 1, 20)
	require.ErrorIs(t, err, ErrVersion)
}
