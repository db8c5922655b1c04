package daemon

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	_ = app.NewCounters[app.Account]("balance")
	_ = app.NewCounters[uint64]("escrow")
)

func TestAnOlderChainIsWarnedOnlyOfNamesThatAreStillTaken(t *testing.T) {
	withBank := func(version uint32) *app.Application { return bank.New("bazaar", version, bank.Extension{}) }
	left := []*app.Application{withBank(1), app.New("bazaar", 2)}
	toSecond := []wire.Upgrade{{Slot: 10, Version: 2}}
	for name, c := range map[string]struct {
		versions []*app.Application
		upgrades []wire.Upgrade
		switched wire.Slot // to version 3 of the rules
		table    string    // the first that is taken
	}{
		"it left the bank before the switch": {left, toSecond, 20, ""},
		"it left the bank after the switch":  {left, toSecond, 5, "escrow"},
		"it still has the bank":              {left, nil, 20, "balance"},
		"it went back to the bank":           {left, append(toSecond, wire.Upgrade{Slot: 15, Version: 1}), 20, "balance"},
		"its next version has the bank":      {append(left, withBank(3)), toSecond, 20, "balance"},
	} {
		t.Run(name, func(t *testing.T) {
			network := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
				g.Version, g.Chains[0].App, g.Chains[0].AppVersion, g.Chains[0].Upgrades = 2, "bazaar", 1, c.upgrades
			}).Amended(wire.Amendment{Slot: c.switched, Change: wire.Change{Rules: 3}})
			folder := &layout.Folder{Dir: t.TempDir(), Network: network, Self: network.Executors(1).Nodes[0]}
			var logged strings.Builder
			_, err := Chain(c.versions...)(folder, slog.New(slog.NewTextHandler(&logged, nil)))
			require.NoError(t, err)
			if c.table == "" {
				require.Empty(t, logged.String())
			} else {
				require.Contains(t, logged.String(), `has a table \"`+c.table)
			}
		})
	}
}
