package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAProgramNeedsTheVersionsThatItsChainHasRun(t *testing.T) {
	first, second := app.New("bazaar", 1), app.New("bazaar", 2)
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
		g.Chains[0].App, g.Chains[0].AppVersion = "bazaar", 1
		g.Chains[0].Upgrades = []wire.Upgrade{{Slot: 10, Version: 2}, {Slot: 20, Version: 1}}
	})
	rules, err := Program{first, second}.Require(n, 1, 15)
	require.NoError(t, err)
	require.Equal(t, []app.Machine{first}, rules.Earlier)
	rules, err = Program{first, second}.Require(n, 1, 20)
	require.NoError(t, err)
	require.Equal(t, []app.Machine{first, second}, rules.Earlier)
	_, err = Program{first}.Require(n, 1, 20)
	require.ErrorIs(t, err, ErrVersion)
}

func TestAProgramNeedsTheVersionsThatItsChainHasLeft(t *testing.T) {
	first, second := app.New("bazaar", 1), app.New("bazaar", 2)
	switchedIn := func(slot wire.Slot) *wire.Network {
		n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
			g.Version, g.Chains[0].App, g.Chains[0].AppVersion = 2, "bazaar", 1
			g.Chains[0].Upgrades = []wire.Upgrade{{Slot: 10, Version: 2}, {Slot: 20, Version: 1}}
		})
		return n.Amended(wire.Amendment{Slot: slot, Change: wire.Change{Rules: 3}})
	}
	left := func(n *wire.Network, slot wire.Slot) []app.Machine {
		rules, err := Program{first, second}.Require(n, 1, slot)
		require.NoError(t, err)
		return rules.Earlier
	}
	require.Equal(t, []app.Machine{first, second}, left(switchedIn(5), 30))
	require.Equal(t, []app.Machine{second}, left(switchedIn(15), 30))
	require.Empty(t, left(switchedIn(25), 30), "it changed under the older rules")
	_, err := Program{first}.Require(switchedIn(15), 1, 30)
	require.ErrorIs(t, err, ErrVersion)
}
