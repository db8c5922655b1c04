package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

func TestLaneIsOrderedOnceAndInTurn(t *testing.T) {
	l := pooltest.New(t)
	first, second := l.Certificate(wire.Lane{}, 0, 10, 1), l.Certificate(wire.Lane{}, 1, 10, 1)
	l.Submit(second)
	require.Empty(t, l.Next().Block.Body.Batches)
	l.Submit(first)
	l.Submit(first)
	require.Len(t, l.Next().Block.Body.Batches, 2)
	for range l.Network.Params.BatchLife {
		l.Submit(first)
		require.Empty(t, l.Next().Block.Body.Batches)
	}
	require.Empty(t, l.State.Lanes())
	require.Zero(t, l.Pool.Bytes())
}

func TestApplyRefusesEachBrokenRule(t *testing.T) {
	for name, c := range map[string]struct {
		want  error
		spoil func(*wire.Block)
	}{
		"early":        {ledger.ErrOrder, func(b *wire.Block) { b.Header.Time -= 7501 }}, // of 10 ms, a quarter must be left
		"old view":     {ledger.ErrOrder, func(b *wire.Block) { b.Header.View-- }},
		"skipped slot": {ledger.ErrHeader, func(b *wire.Block) { b.Header.Slot++ }},
		"false flag":   {ledger.ErrHeader, func(b *wire.Block) { b.Header.Lagging = []wire.ChainID{1} }},
		"gap in lane":  {ledger.ErrSequence, func(b *wire.Block) { b.Body.Batches[0].Header.Sequence++ }},
		"batch twice":  {ledger.ErrSequence, func(b *wire.Block) { b.Body.Batches = slices.Repeat(b.Body.Batches, 2) }},
		"expired":      {ledger.ErrLastSlot, func(b *wire.Block) { b.Body.Batches[0].Header.LastSlot = b.Header.Slot - 1 }},
		"long-lived":   {ledger.ErrLastSlot, func(b *wire.Block) { b.Body.Batches[0].Header.LastSlot += 2 }},
		"old report":   {ledger.ErrReport, func(b *wire.Block) { b.Body.Reports[0].Slot-- }},
		"early report": {ledger.ErrReport, func(b *wire.Block) { b.Body.Reports[0].Slot = b.Header.Slot }},
		"unchained":    {ledger.ErrReport, func(b *wire.Block) { b.Body.Reports[0].Prev = 1 }},
		"no chain":     {ledger.ErrReport, func(b *wire.Block) { b.Body.Reports[0].Chain = 9 }},
		"no sequencer": {ledger.ErrNonces, func(b *wire.Block) { b.Body.Nonces = []wire.Nonce{{Sequencer: 4}} }},
	} {
		l := pooltest.New(t)
		for range 5 {
			l.Next()
		}
		l.Submit(l.Certificate(wire.Lane{}, 0, 10, 1))
		l.Report(wire.Report{Chain: 1, Slot: 2})
		parent := l.State
		block := l.Next().Block
		c.spoil(&block)
		_, _, err := ledger.Apply(l.Network, parent, &block)
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestSlicesShowEachChainItsOwnPart(t *testing.T) {
	l := pooltest.New(t)
	l.Submit(l.Certificate(wire.Lane{}, 0, 2*ledger.LeastLegBytes, 1, 2))
	l.Next()
	l.Next()
	both, garbled := wire.Verdict{Chains: []wire.ChainID{1, 2}}, wire.Verdict{Chains: []wire.ChainID{3, 3, 0, 77}}
	l.Report(wire.Report{Chain: 1, Slot: 2, Prev: 1})
	l.Report(wire.Report{Chain: 1, Slot: 1, Verdicts: []wire.Verdict{both, garbled}})
	entry := l.Next()

	cut := func(verdicts ...wire.Verdict) wire.Report { return wire.Report{Chain: 1, Slot: 1, Verdicts: verdicts} }
	second := wire.Report{Chain: 1, Slot: 2, Prev: 1}
	for topic, want := range []wire.Slice{
		{Prev: 1, Reports: []wire.Report{cut(), second}},
		{Prev: 1, Reports: []wire.Report{cut(both), second}},
		{Prev: 1, Reports: []wire.Report{cut(both)}},
		{Reports: []wire.Report{cut(garbled)}},
	} {
		p := entry.Prove(wire.ChainID(topic))
		require.Equal(t, want, p.Slice)
		require.True(t, merkle.Verify(p.Header.Slices, want.Digest(), topic, int(p.Header.Topics), p.Proof))
	}
}

// The naive twin remembers every slot with work, and every report offered.
func TestReportsAndLagAgreeWithNaiveRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := pooltest.New(t)
		age := l.Network.Params.ReportAge
		var work []wire.Slot
		var offered []wire.Report
		var last wire.Slot
		for slot := wire.Slot(1); slot <= 24; slot++ {
			if rapid.Bool().Draw(t, "work") {
				l.Submit(l.Certificate(wire.Lane{Nonce: uint64(slot)}, 0, 10, 1))
				work = append(work, slot)
			}
			if rapid.IntRange(0, 2).Draw(t, "reports") == 0 && slot > last+1 {
				r := wire.Report{Chain: 1, Slot: rapid.Custom(func(t *rapid.T) wire.Slot {
					return wire.Slot(rapid.Uint64Range(uint64(last+1), uint64(slot-1)).Draw(t, "slot"))
				}).Draw(t, "report")}
				r.Prev = min(last+wire.Slot(rapid.IntRange(0, 1).Draw(t, "skip")), r.Slot-1)
				if !slices.ContainsFunc(offered, func(o wire.Report) bool { return o.Slot == r.Slot }) {
					l.Report(r)
					offered = append(offered, r)
				}
			}
			slices.SortFunc(offered, func(a, b wire.Report) int { return int(a.Slot) - int(b.Slot) })
			var admitted []wire.Report
			for _, r := range offered {
				if r.Prev == last && slot-r.Slot <= age {
					admitted, last = append(admitted, r), r.Slot
				}
			}
			block := l.Next().Block
			require.Equal(t, admitted, block.Body.Reports)
			lags := slices.ContainsFunc(work, func(s wire.Slot) bool { return s > last && slot-s > age })
			require.Equal(t, lags, len(block.Header.Lagging) == 1)
			require.LessOrEqual(t, len(l.State.Unreported(1)), int(age)+2)
		}
	})
}

func TestQuotaIsSharedAndSparesOtherChainsAndReports(t *testing.T) {
	const quota = 2 * wire.MaxSubmissionBytes
	l := pooltest.New(t, func(g *wire.Genesis) { g.Chains[0].Quota = quota })
	l.Next()
	for i := range uint64(50) {
		l.Submit(l.Certificate(wire.Lane{Nonce: i}, 0, quota/4, 1))
		l.Submit(l.Certificate(wire.Lane{Gateway: 1}, i, quota/4, 1))
	}
	l.Submit(l.Certificate(wire.Lane{Nonce: 99}, 0, 100, 2))
	l.Report(wire.Report{Chain: 1, Slot: 1})
	entry := l.Next()
	var byGateway [2]int
	for _, batch := range entry.Prove(1).Slice.Batches {
		byGateway[batch.Header.Lane.Gateway]++
	}
	require.Equal(t, [2]int{10, 10}, byGateway, "a second of quota, and two for each gateway, in equal parts")
	require.True(t, entry.Touches(2))
	require.Len(t, entry.Block.Body.Reports, 1)
	require.False(t, l.Pool.HasWork(l.State, l.State.Time))
	require.True(t, l.Pool.HasWork(l.State, l.State.Time.Add(100*time.Millisecond)))
}

func TestOneGatewayHasLimitedLanes(t *testing.T) {
	l := pooltest.New(t)
	for nonce := range uint64(ledger.MaxLanes + 5) {
		l.Submit(l.Certificate(wire.Lane{Nonce: nonce}, 0, 10, 1))
	}
	l.Submit(l.Certificate(wire.Lane{Gateway: 1}, 0, 10, 1))
	require.Len(t, l.Next().Block.Body.Batches, ledger.MaxLanes+1)
}
