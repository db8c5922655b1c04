package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

func TestAnUpgradeThatPassesOverAMigrationIsRefused(t *testing.T) {
	w, migrating := newChanging(t), stepping(3)
	app.Migrate(migrating, func(*app.Context) error { return nil })
	w.register(stepping(1), stepping(2), migrating, stepping(4))
	refusalOf := func(versions ...uint32) *refusal.Error {
		chain, slot := *w.Network.Chain(late), w.status().Slot+1000
		chain.Upgrades = nil
		for i, version := range versions {
			chain.Upgrades = append(chain.Upgrades, wire.Upgrade{Slot: slot + wire.Slot(i), Version: version})
		}
		_, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
		return no
	}
	require.ErrorContains(t, refusalOf(4), "from version 1 to 4 would leave out the migration of version 3")
	require.ErrorContains(t, refusalOf(2, 4), "from version 2 to 4")
	require.ErrorContains(t, refusalOf(3, 1, 3), "what version 1 has stored since")
	require.Nil(t, refusalOf(2, 1, 2, 3, 4, 3, 1, 2), "no migration is crossed a second time")
	require.Nil(t, refusalOf(3, 1, 4))
}

// Those steps may be meant to undo the later ones, or to come before them.
func TestGoingBackPastAMigrationToAVersionWithItsOwnIsRefused(t *testing.T) {
	w, first, second := newChanging(t), stepping(1), stepping(2)
	for _, a := range []*app.Application{first, second} {
		app.Migrate(a, func(*app.Context) error { return nil })
	}
	w.register(first, second)
	chain, slot := *w.Network.Chain(late), w.status().Slot+1000
	chain.Upgrades = []wire.Upgrade{{Slot: slot, Version: 2}, {Slot: slot + 1, Version: 1}}
	_, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
	require.ErrorContains(t, no, "would neither undo the migration of version 2 nor run its own")
}
