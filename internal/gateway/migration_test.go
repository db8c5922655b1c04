package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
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

func TestAMigrationOnAnIdleNetworkRunsAtFullPaceAndShowsItsProgress(t *testing.T) {
	const entries = 240_000
	w := newChanging(t)
	executors := w.register(migratingVersions(entries))
	at := w.status().Slot + 700 // by when no start and no change hurries the log any more
	w.revise(func(c *wire.Chain) { c.Upgrades = []wire.Upgrade{{Slot: at, Version: 2}} })
	reach := func(slot wire.Slot, limit time.Duration) {
		require.True(t, w.RunUntil(limit, func() bool { return w.slot() >= slot }), "slot %d of %d", w.slot(), slot)
	}
	reach(at, 3*time.Minute)
	reach(at+300, 600*w.Network.Params.SlotInterval())

	status := w.status()
	m := status.Chains[late-1].Migration
	require.Equal(t, wire.Migration{Since: at, Step: 1, Visited: m.Visited, Left: entries - m.Visited}, m)
	require.Greater(t, m.Visited, uint64(entries/4))
	for _, n := range status.Nodes {
		require.False(t, n.Unready, "the migration is no fault of %v", n.Node)
	}
	require.False(t, executors[0].Core.Ready())

	require.True(t, w.RunUntil(5*time.Second, executors[0].Core.Ready))
	w.Run(time.Second)
	require.Zero(t, w.status().Chains[late-1].Migration)
	w.requireTotal(0, late, entries)
}

func (w *changing) slot() (newest wire.Slot) {
	w.Node(w.Network.Gateways().Nodes[0]).Core.(*gateway.Gateway).Newest(func(slot wire.Slot, _ *refusal.Error) { newest = slot })
	return newest
}

func TestOneExecutorCannotMakeItsChainSeemToMigrate(t *testing.T) {
	w := newChanging(t)
	liar, teach := w.Network.Executors(1).Nodes[0], w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Fitness); ok && from.ID == liar {
			return &wire.Fitness{Migration: wire.Migration{Since: 1, Step: 1}}
		}
		return teach(from, to, m)
	}
	status := w.status()
	require.Zero(t, status.Chains[0].Migration)
	for _, n := range status.Nodes {
		require.Equal(t, n.Node == liar, n.Unready)
	}
}
