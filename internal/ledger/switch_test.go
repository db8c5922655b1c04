package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/wire"
)

func legacy(g *wire.Genesis) { g.Version = uint8(wire.LegacyRules) }

func TestAnOutdatedLogSwitchesBeforeItOrdersAnything(t *testing.T) {
	l := newLog(t, legacy)
	require.True(t, l.pool.HasWork(l.state, l.nextTime()))
	l.submit(l.certificate(wire.Lane{}, 0, 10, 1))
	require.Equal(t, wire.Body{Changes: []wire.SignedChange{{Change: wire.Change{Rules: wire.NewestRules}}}},
		l.next().Block.Body)

	l.n = l.state.registry
	require.Equal(t, wire.LegacyRules, l.n.RulesAt(1))
	require.Equal(t, wire.NewestRules, l.n.RulesAt(2))
	require.Equal(t, wire.LegacyRules, l.n.After(0).Rules())
	require.Zero(t, l.n.LineupRevision(), "a change of members that was signed before still fits")
	body := l.next().Block.Body
	require.Len(t, body.Batches, 1)
	require.Empty(t, body.Changes)
}

func TestApplyRefusesEachFalseSwitch(t *testing.T) {
	for name, c := range map[string]struct {
		want  error
		spoil func(*log, *wire.Body)
	}{
		"the same rules": {wire.ErrChange, func(_ *log, b *wire.Body) { b.Changes[0].Change.Rules-- }},
		"unknown rules":  {wire.ErrNewerRules, func(_ *log, b *wire.Body) { b.Changes[0].Change.Rules++ }},
		"a revision":     {wire.ErrChange, func(_ *log, b *wire.Body) { b.Changes[0].Change.Revision++ }},
		"twice":          {ErrSwitch, func(_ *log, b *wire.Body) { b.Changes = append(b.Changes, b.Changes...) }},
		"with a batch": {ErrSwitch, func(l *log, b *wire.Body) {
			b.Batches = []wire.CertifiedBatch{{Header: l.certificate(wire.Lane{}, 0, 10, 1).Header}}
		}},
	} {
		l := newLog(t, legacy)
		parent := l.state
		block := l.next().Block
		c.spoil(l, &block.Body)
		_, _, err := Apply(l.n, parent, &block)
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestRulesNeverFallAndNoGatewaySwitchesThem(t *testing.T) {
	l := newLog(t)
	back := wire.SignedChange{Change: wire.Change{Rules: wire.LegacyRules}}
	parent := l.state
	block := l.next().Block
	block.Body.Changes = []wire.SignedChange{back}
	_, _, err := Apply(l.n, parent, &block)
	require.ErrorIs(t, err, wire.ErrChange)

	l = newLog(t, legacy)
	forth := wire.SignedChange{Change: wire.Change{Rules: wire.NewestRules, Expiry: 1 << 62}}
	require.ErrorIs(t, l.pool.AddChange(l.n.Gateways().Nodes[0], &forth), ErrInvalid)
}
