package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
)

// requireLeastGap requires that an empty block may follow after a gap, and no sooner.
func requireLeastGap(t *testing.T, l *pooltest.Log, gap time.Duration) {
	t.Helper()
	for after, want := range map[time.Duration]error{gap: nil, gap - time.Microsecond: ledger.ErrOrder} {
		entry, _ := ledger.NewDraft(l.State, l.State.View+1, l.State.Time.Add(after)).Seal(nil, wire.InTurn)
		_, _, err := ledger.Apply(l.Network, l.State, &entry.Block)
		require.ErrorIs(t, err, want, "slot %d", l.State.Slot)
	}
}

func TestSlotsComeSoonerOnlyWhileNoChainIsLate(t *testing.T) {
	l := pooltest.New(t)
	params := l.Network.Params
	l.Submit(l.Certificate(wire.Lane{}, 0, 100, 1))
	work := l.Next().Slot()
	for range params.Heartbeat + 12 {
		requireLeastGap(t, l, params.SlotInterval()/4)
		l.Next()
	}
	for l.State.Slot < work+params.Deadline {
		requireLeastGap(t, l, params.SlotInterval())
		l.Next()
	}
	l.Report(wire.Report{Chain: 1, Slot: l.State.Slot})
	l.Next()
	requireLeastGap(t, l, params.SlotInterval()/4)
}

func TestAChainIsLateSoonerUnderVersion5(t *testing.T) {
	l := pooltest.New(t, func(g *wire.Genesis) { g.Version = 5 })
	params := l.Network.Params
	for slot := range params.Heartbeat + 5 {
		d := ledger.NewDraft(l.State, l.State.View+1, l.NextTime())
		if slot == 0 {
			require.NoError(t, d.AddBatch(wire.CertifiedBatch{Header: l.Certificate(wire.Lane{}, 0, 100, 1).Header}))
		} else {
			requireLeastGap(t, l, params.SlotInterval()/4)
		}
		_, l.State = d.Seal(nil, wire.InTurn)
	}
	requireLeastGap(t, l, params.SlotInterval())
}

func TestSlotsKeepTheirIntervalIfSteadyOrOfOldRules(t *testing.T) {
	for _, edit := range []func(*wire.Genesis){
		func(g *wire.Genesis) { g.Params.SteadySlots = true },
		func(g *wire.Genesis) { g.Version = 3 },
	} {
		l := pooltest.New(t, edit)
		requireLeastGap(t, l, l.Network.Params.SlotInterval())
	}
}

func TestTheBeatFollowsTheLoad(t *testing.T) {
	params := wire.DefaultParams()
	interval := params.SlotInterval()
	var load ledger.Load
	var header wire.BlockHeader
	beatAfter := func(slots int, gap time.Duration, sections int, bytes uint32) time.Duration {
		batch := wire.CertifiedBatch{Header: wire.BatchHeader{Sections: slices.Repeat([]wire.SectionRef{{Length: bytes}}, sections)}}
		for range slots {
			header.Time = header.Time.Add(gap)
			load.Observe(&wire.Block{Header: header, Body: wire.Body{Batches: []wire.CertifiedBatch{batch}}}, params)
		}
		return load.Beat(interval, params)
	}
	require.LessOrEqual(t, beatAfter(100, 10*time.Millisecond, 2, 2000), params.LeastGap(), "100 bundles a second")
	require.Equal(t, 2*interval, load.Beat(2*interval, params), "busy machines get no more to do")
	require.Equal(t, interval, beatAfter(3, params.LeastGap(), 30, 7000), "the peak, in slots that are still quick")
	require.Less(t, beatAfter(2, wire.IdleInterval, 0, 0), params.LeastGap())
	require.Equal(t, interval, beatAfter(100, params.LeastGap(), 4, 2000), "1,000 submissions a second, in quick slots")
	require.Equal(t, interval, beatAfter(100, interval, 14, 2300), "and at the full beat")
	require.Less(t, beatAfter(2, wire.IdleInterval, 0, 0), params.LeastGap())
	require.Equal(t, interval, beatAfter(1, interval, 1, 4<<20), "many bytes")
}
