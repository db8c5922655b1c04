package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

func TestNoBundlesEntryIsSmallerThanWhatEarnsAVerdict(t *testing.T) {
	least := wire.Entry{Header: wire.Header{Legs: make([]wire.LegRef, 2)}}
	require.GreaterOrEqual(t, len(codec.Encode(&least)), ledger.LeastLegBytes)
}

// admits reports whether the next block takes a report of chain 1 with so many verdicts.
func admits(l *pooltest.Log, verdicts int) bool {
	l.Report(wire.Report{
		Chain: 1, Slot: l.State.Slot, Prev: l.State.LastReport(1), Verdicts: make([]wire.Verdict, verdicts),
	})
	return len(l.Next().Block.Body.Reports) == 1
}

func TestVerdictsNeedEntriesThatWereOrderedLately(t *testing.T) {
	l := pooltest.New(t)
	l.Submit(l.Certificate(wire.Lane{}, 0, 5*ledger.LeastLegBytes, 1))
	l.Next()
	require.False(t, admits(l, 6))
	require.Empty(t, l.Pool.Relay(l.State, 1))
	require.True(t, admits(l, 3))
	require.False(t, admits(l, 3))
	require.True(t, admits(l, 1))
	for range 2 * ledger.CreditPeriod(l.Network.Params) {
		l.Next()
	}
	require.False(t, admits(l, 1), "the last one has lapsed")
	require.True(t, admits(l, 0))

	parent := l.State
	require.True(t, admits(l, 0))
	block := wire.Block{Header: wire.BlockHeader{View: l.State.View, Time: l.State.Time}}
	block.Body.Reports = []wire.Report{{Chain: 2, Slot: parent.Slot, Verdicts: make([]wire.Verdict, 1)}}
	_, _, err := ledger.Apply(l.Network, parent, &block)
	require.ErrorIs(t, err, ledger.ErrVerdicts)
}

// Each entry's verdict comes at any time that the rules of resolution allow, or never. Those of legacy slots count.
func TestAnHonestChainNeverLacksCredit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := pooltest.New(t, func(g *wire.Genesis) { g.Version = rapid.Uint8Range(1, wire.GenesisVersion).Draw(t, "rules") })
		latest := int(l.Network.Params.Deadline + l.Network.Params.ReportAge)
		due := map[wire.Slot]int{}
		order := func(slot wire.Slot) int {
			entries := rapid.IntRange(0, 3).Draw(t, "entries")
			for range entries {
				due[slot+wire.Slot(rapid.SampledFrom([]int{1, 2, latest / 2, latest, 1000}).Draw(t, "delay"))]++
			}
			return entries
		}
		if l.Next(); l.Network.RulesAt(0).Legacy() {
			order(1)
		}
		l.Network = l.State.Registry()
		for range 4 * latest {
			slot := l.State.Slot + 1
			if entries := order(slot); entries > 0 {
				l.Submit(l.Certificate(wire.Lane{Nonce: uint64(slot)}, 0, uint32(entries*ledger.LeastLegBytes), 1))
			}
			require.True(t, admits(l, due[slot]), "slot %d", slot)
		}
	})
}
