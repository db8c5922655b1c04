package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

func TestOneLyingExecutorCannotHoldUpAnUpgrade(t *testing.T) {
	w := newChanging(t)
	liar := w.register(stepping(1), stepping(2))[1]
	teach := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if has, ok := m.(*wire.Versions); ok && from == liar {
			return &wire.Versions{Request: has.Request, Versions: []uint32{1}}
		}
		return teach(from, to, m)
	}
	upgrade := func() error {
		chain := *w.Network.Chain(late)
		chain.Upgrades = []wire.Upgrade{{Slot: w.status().Slot + 1000, Version: 2}}
		if _, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner); no != nil {
			return no
		}
		return nil
	}
	broken := upgrade()
	if broken != nil {
		require.ErrorContains(t, broken, "executor:late:1 lacks version 2")
		liar.Kill()
		require.NoError(t, upgrade(), "the owner can stop the one that is named")
	}
	knownbug.Shows(t, broken)
}

func TestAnExecutorThatInventsAMigrationIsNamed(t *testing.T) {
	w := newChanging(t)
	liar := w.register(stepping(1), stepping(3))[1]
	teach := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if has, ok := m.(*wire.Versions); ok && from == liar {
			return &wire.Versions{Request: has.Request, Versions: []uint32{1, 2, 3}, Migrating: []uint32{2}}
		}
		return teach(from, to, m)
	}
	chain := *w.Network.Chain(late)
	chain.Upgrades = []wire.Upgrade{{Slot: w.status().Slot + 1000, Version: 3}}
	_, no := w.propose(wire.Change{Revision: w.Network.Revision(late) + 1, Chain: chain}, owner)
	require.ErrorContains(t, no, "executor:late:1")
}
