package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

func TestNoBundlesEntryIsSmallerThanWhatEarnsAVerdict(t *testing.T) {
	least := wire.Entry{Header: wire.Header{Legs: make([]wire.LegRef, 2)}}
	require.GreaterOrEqual(t, len(codec.Encode(&least)), leastLegBytes)
}

// admits reports whether the next block takes a report of chain 1 with so many verdicts.
func (l *log) admits(verdicts int) bool {
	l.report(wire.Report{
		Chain: 1, Slot: l.state.Slot, Prev: l.state.topics[1].lastReport, Verdicts: make([]wire.Verdict, verdicts),
	})
	return len(l.next().Block.Body.Reports) == 1
}

func TestVerdictsNeedEntriesThatWereOrderedLately(t *testing.T) {
	l := newLog(t)
	l.submit(l.certificate(wire.Lane{}, 0, 5*leastLegBytes, 1))
	l.next()
	require.False(t, l.admits(6))
	require.Empty(t, l.pool.Relay(l.state, 1))
	require.True(t, l.admits(3))
	require.False(t, l.admits(3))
	require.True(t, l.admits(1))
	for range 2 * creditPeriod(l.n.Params) {
		l.next()
	}
	require.False(t, l.admits(1), "the last one has lapsed")
	require.True(t, l.admits(0))

	parent := l.state
	require.True(t, l.admits(0))
	block := wire.Block{Header: wire.BlockHeader{View: l.state.View, Time: l.state.Time}}
	block.Body.Reports = []wire.Report{{Chain: 2, Slot: parent.Slot, Verdicts: make([]wire.Verdict, 1)}}
	_, _, err := Apply(l.n, parent, &block)
	require.ErrorIs(t, err, ErrVerdicts)
}

// Each entry's verdict comes at any time that the rules of resolution allow, or never. Those of legacy slots count.
func TestAnHonestChainNeverLacksCredit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLog(t, func(g *wire.Genesis) { g.Version = rapid.Uint8Range(1, 2).Draw(t, "rules") })
		latest := int(l.n.Params.Deadline + l.n.Params.ReportAge)
		due := map[wire.Slot]int{}
		order := func(slot wire.Slot) int {
			entries := rapid.IntRange(0, 3).Draw(t, "entries")
			for range entries {
				due[slot+wire.Slot(rapid.SampledFrom([]int{1, 2, latest / 2, latest, 1000}).Draw(t, "delay"))]++
			}
			return entries
		}
		if l.next(); l.n.RulesAt(0).Legacy() {
			order(1)
			l.n = l.state.registry
		}
		for range 4 * latest {
			slot := l.state.Slot + 1
			if entries := order(slot); entries > 0 {
				l.submit(l.certificate(wire.Lane{Nonce: uint64(slot)}, 0, uint32(entries*leastLegBytes), 1))
			}
			require.True(t, l.admits(due[slot]), "slot %d", slot)
		}
	})
}
