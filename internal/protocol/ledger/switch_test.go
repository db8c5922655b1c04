package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

func legacy(g *wire.Genesis) { g.Version = uint8(wire.LegacyRules) }

func TestAnOutdatedLogSwitchesBeforeItOrdersAnything(t *testing.T) {
	l := pooltest.New(t, legacy)
	require.True(t, l.Pool.HasWork(l.State, l.NextTime()))
	l.Submit(l.Certificate(wire.Lane{}, 0, 10, 1))
	require.Equal(t, wire.Body{Changes: []wire.SignedChange{{Change: wire.SwitchTo(wire.RollingRules)}}},
		l.Next().Block.Body)

	l.Network = l.State.Registry()
	require.Equal(t, wire.LegacyRules, l.Network.RulesAt(1))
	require.Equal(t, wire.RollingRules, l.Network.RulesAt(2))
	require.Equal(t, wire.LegacyRules, l.Network.After(0).Rules())
	require.Zero(t, l.Network.LineupRevision(), "a change of members that was signed before still fits")
	body := l.Next().Block.Body
	require.Len(t, body.Batches, 1)
	require.Empty(t, body.Changes)
}

func TestApplyRefusesEachFalseSwitch(t *testing.T) {
	for name, c := range map[string]struct {
		want  error
		spoil func(*pooltest.Log, *wire.Body)
	}{
		"the same rules":                  {wire.ErrChange, func(_ *pooltest.Log, b *wire.Body) { b.Changes[0].Change.Rules = wire.LegacyRules }},
		"unknown rules":                   {wire.ErrNewerRules, func(_ *pooltest.Log, b *wire.Body) { b.Changes[0].Change.Rules = wire.NewestRules + 1 }},
		"rules that need the nodes' word": {wire.ErrChange, func(_ *pooltest.Log, b *wire.Body) { b.Changes[0].Change.Rules++ }},
		"a revision":                      {wire.ErrChange, func(_ *pooltest.Log, b *wire.Body) { b.Changes[0].Change.Revision++ }},
		"twice":                           {ledger.ErrSwitch, func(_ *pooltest.Log, b *wire.Body) { b.Changes = append(b.Changes, b.Changes...) }},
		"with a batch": {ledger.ErrSwitch, func(l *pooltest.Log, b *wire.Body) {
			b.Batches = []wire.CertifiedBatch{{Header: l.Certificate(wire.Lane{}, 0, 10, 1).Header}}
		}},
	} {
		l := pooltest.New(t, legacy)
		parent := l.State
		block := l.Next().Block
		c.spoil(l, &block.Body)
		_, _, err := ledger.Apply(l.Network, parent, &block)
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestRulesNeverFallAndNoGatewaySwitchesThem(t *testing.T) {
	l := pooltest.New(t)
	back := wire.SignedChange{Change: wire.Change{Rules: wire.LegacyRules}}
	parent := l.State
	block := l.Next().Block
	block.Body.Changes = []wire.SignedChange{back}
	_, _, err := ledger.Apply(l.Network, parent, &block)
	require.ErrorIs(t, err, wire.ErrChange)

	l = pooltest.New(t, legacy)
	forth := wire.SignedChange{Change: wire.Change{Rules: wire.NewestRules, Expiry: 1 << 62}}
	require.ErrorIs(t, l.Pool.AddChange(l.Network.Gateways().Nodes[0], &forth), pool.ErrInvalid)
}
