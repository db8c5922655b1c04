package wire_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const this, next = wire.NewestRules, wire.NewestRules + 1

func threeChains(edit ...func(*wire.Genesis)) *wire.Network {
	return sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 3, Executors: 1}, edit...)
}

func chainsTo(rules wire.Rules, chains ...wire.ChainID) wire.Change {
	return wire.Change{ChainRules: &wire.ChainSwitch{Rules: rules, Chains: chains}}
}

func TestEachChainSwitchesByItselfAndSharedRulesWaitForAll(t *testing.T) {
	fourth := func(name string) wire.Change { return wire.Change{Chain: wire.Chain{Name: name}} }
	n := threeChains().Amended(
		wire.Amendment{Slot: 10, Change: wire.SwitchTo(next)}, wire.Amendment{Slot: 10, Change: fourth("with-the-switch")},
		wire.Amendment{Slot: 20, Change: chainsTo(next, 2, 4)}, wire.Amendment{Slot: 25, Change: fourth("after-it")},
		wire.Amendment{Slot: 30, Change: chainsTo(next, 1)}, wire.Amendment{Slot: 40, Change: chainsTo(next, 3)},
	)
	for slot, want := range map[wire.Slot]struct {
		log, shared wire.Rules
		chains      []wire.Rules
	}{
		10: {this, this, []wire.Rules{this, this, this}},
		11: {next, this, []wire.Rules{this, this, this, this}},
		21: {next, this, []wire.Rules{this, next, this, next}},
		40: {next, this, []wire.Rules{next, next, this, next, next}},
		41: {next, next, []wire.Rules{next, next, next, next, next}},
	} {
		require.Equal(t, []wire.Rules{want.log, want.shared}, []wire.Rules{n.RulesAt(slot), n.SharedRulesAt(slot)}, "slot %d", slot)
		for i, rules := range want.chains {
			require.Equal(t, rules, n.ChainRulesAt(wire.ChainID(i+1), slot), "slot %d, chain %d", slot, i+1)
		}
	}
	require.Equal(t, []wire.ChainID{1, 3}, n.After(25).LateChains())
	require.Zero(t, n.After(20).LineupRevision(), "a change of members that was signed before still fits")

	twice := n.After(30).Amended(wire.Amendment{Slot: 50, Change: wire.SwitchTo(next + 1)})
	require.Equal(t, []wire.Rules{next, next}, []wire.Rules{twice.ChainRulesAt(3, 51), twice.SharedRulesAt(51)}, "no chain is two behind")
}

// Errands' reserved messages and withdrawals are safe only if every chain has them from the same slot on.
func TestAllChainsEnterTheRollingRulesWithTheLog(t *testing.T) {
	n := threeChains(func(g *wire.Genesis) { g.Version = 5 }).Amended(wire.Amendment{Slot: 10, Change: wire.SwitchTo(wire.RollingRules)})
	require.Empty(t, n.LateChains())
	require.Equal(t, []wire.Rules{wire.RollingRules, wire.RollingRules}, []wire.Rules{n.ChainRulesAt(2, 11), n.SharedRulesAt(11)})
}

func TestASwitchTakesOneStepAndOnlyLateChains(t *testing.T) {
	n := threeChains().RunBy(wire.Program{Knows: next + 1})
	allows := func(c wire.Change) error { return n.AllowsSwitch(&wire.SignedChange{Change: c}) }
	require.NoError(t, allows(wire.SwitchTo(next)))
	require.ErrorIs(t, allows(wire.SwitchTo(next+1)), wire.ErrChange)
	require.ErrorIs(t, allows(chainsTo(this, 1)), wire.ErrChange)

	n = n.Amended(wire.Amendment{Slot: 10, Change: wire.SwitchTo(next)}, wire.Amendment{Slot: 20, Change: chainsTo(next, 2)})
	require.NoError(t, allows(chainsTo(next, 1, 3)))
	for _, c := range []wire.Change{
		chainsTo(next), chainsTo(next, 2), chainsTo(next, 3, 1), chainsTo(next, 1, 1), chainsTo(next, 0), chainsTo(next, 4), chainsTo(next+1, 1),
	} {
		require.ErrorIs(t, allows(c), wire.ErrChange, "%+v", c.ChainRules)
	}
	require.ErrorIs(t, n.Allows(&wire.SignedChange{Change: chainsTo(next, 1)}, 30, 0), wire.ErrChange, "no gateway makes one")
}

func TestOnlyAProgramThatRunsChainsFollowsALogOneVersionAhead(t *testing.T) {
	for ahead, follows := range map[wire.Rules]bool{next: true, next + 1: false} {
		n := threeChains()
		p := &wire.ProvenRegistry{Amendments: []wire.Amendment{{Slot: 1, Change: wire.SwitchTo(ahead)}}}
		p.Header = wire.BlockHeader{Slot: 1, View: 1, Registry: n.Amended(p.Amendments...).Registry()}
		p.Finality = sim.Final(n, p.Header).Finality
		require.ErrorIs(t, n.Learn(p), wire.ErrNewerRules)
		executor := n.RunBy(wire.Program{Follows: true})
		require.Equal(t, follows, executor.Learn(p) == nil)
		require.Equal(t, follows, executor.RunBy(wire.Program{}).Known() != nil)
	}
}

func TestAnInstalledClientHashesASwitchOfChainsAsAnUnknownChange(t *testing.T) {
	c := chainsTo(next, 1, 300)
	encoded := codec.Encode(&c)
	require.Equal(t, encoded[1:], codec.Encode(&wire.Change{Unknown: &wire.UnknownChange{Kind: 99, Body: codec.Encode(c.ChainRules)}})[1:])
	require.GreaterOrEqual(t, encoded[0], uint8(8), "the first kind that they skip")
}

func TestWhatALaterReleaseAddsToAMessageIsPassedOver(t *testing.T) {
	sent := &wire.Push{Entries: 1, Section: []byte("section")}
	for _, added := range []int{0, 1, 1 << 20} {
		data := append(wire.AppendMessage(nil, sent), bytes.Repeat([]byte{1}, added)...)
		got, _, err := wire.DecodeNewer(data)
		require.NoError(t, err)
		require.Equal(t, sent, got)
		if clear(data); added > 1 {
			require.Equal(t, sent, got, "it keeps no large frame in memory")
		}
	}
	got, _, err := wire.DecodeNewer([]byte{254, 1, 2})
	require.NoError(t, err)
	require.Nil(t, got)
	for _, data := range [][]byte{nil, wire.AppendMessage(nil, sent)[:9]} {
		_, _, err = wire.DecodeNewer(data)
		require.ErrorIs(t, err, codec.ErrMalformed)
	}
}

func FuzzDecodeNewer(f *testing.F) {
	f.Add(append(wire.AppendMessage(nil, &wire.Readiness{Rules: this, Topics: []wire.ChainID{0, 1}}), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, _, err := wire.DecodeNewer(data); err == nil && m != nil {
			require.True(t, bytes.HasPrefix(data, wire.AppendMessage(nil, m)))
		}
	})
}
