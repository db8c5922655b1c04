package pool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/pool"
	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/testing/sim"
)

// reportOn gives the pool a quorum of shares, and returns the last refusal.
func reportOn(l *pooltest.Log, r wire.Report, basis wire.Basis) (err error) {
	for index := range uint8(2) {
		executor, share := l.Share(r, index)
		share.Basis = basis
		share.Endorsement.Signature = sim.Key(executor).Sign(share.Digest(l.Network))
		err = l.Pool.AddShare(executor, share)
	}
	return err
}

func TestAReportRidesOnlyInTheDescendantsOfItsBlock(t *testing.T) {
	l := pooltest.New(t)
	l.Submit(l.Certificate(wire.Lane{}, 0, 100, 1))
	l.Check()
	_, _, shown := l.Pool.Build(l.State, 1, l.NextTime(), nil, wire.InTurn)
	_, _, rival := l.Pool.Build(l.State, 2, l.NextTime()+1, nil, wire.InTurn)
	require.NoError(t, reportOn(l, wire.Report{Chain: 1, Slot: 1}, l.Network.BasisAt(1, shown.Hash)))
	l.Check()
	later := l.NextTime() * 2
	child, _, after := l.Pool.Build(shown, 3, later, nil, wire.InTurn)
	require.Len(t, child.Block.Body.Reports, 1, "before its block is final")
	voter := pooltest.PoolOf(l.Network, l.State, 1)
	batch, err := voter.Unchecked(child, after)
	require.NoError(t, err)
	require.True(t, batch.AllValid())

	other, _, _ := l.Pool.Build(rival, 3, later, nil, wire.InTurn)
	require.Empty(t, other.Block.Body.Reports)

	// A lying leader puts it after the rival all the same.
	require.NoError(t, reportOn(l, wire.Report{Chain: 1, Slot: 1}, l.Network.BasisAt(1, rival.Hash)))
	l.Check()
	other, _, after = l.Pool.Build(rival, 3, later, nil, wire.InTurn)
	require.Len(t, other.Block.Body.Reports, 1, "the corrected report")
	other.Evidence = child.Evidence
	_, err = voter.Unchecked(other, after)
	require.ErrorIs(t, err, pool.ErrBasis)
	other.Evidence.Bases = []wire.Basis{{}}
	batch, err = voter.Unchecked(other, after)
	require.NoError(t, err)
	require.False(t, batch.AllValid(), "it was not signed as final")
}

func TestATimersReportRestsOnTheLastSliceAndOnEveryAmendment(t *testing.T) {
	l := pooltest.New(t)
	l.Submit(l.Certificate(wire.Lane{}, 0, 100, 1))
	block := l.Next().Hash()
	for range 3 * l.Network.Params.ReportAge {
		l.Next()
	}
	report := wire.Report{Chain: 1, Slot: l.State.Slot}
	for _, wrong := range []wire.Basis{{Block: l.State.Hash}, {Block: block, Changes: 1}} {
		require.NoError(t, reportOn(l, report, wrong))
		require.Zero(t, l.Pool.Bytes())
	}
	require.NoError(t, reportOn(l, report, l.Network.BasisAt(report.Slot, block)))
	require.Len(t, l.Next().Block.Body.Reports, 1)
}

func TestSharesOnUnknownBasesAreBoundedAndLeaveRoomForTheFinalOne(t *testing.T) {
	l := pooltest.New(t)
	var err error
	for i := byte(1); err == nil; i++ {
		require.Less(t, i, byte(10))
		err = reportOn(l, wire.Report{Chain: 1, Slot: 1}, wire.Basis{Block: sig.Hash{i}})
	}
	require.ErrorIs(t, err, pool.ErrNoRoom)
	require.NoError(t, reportOn(l, wire.Report{Chain: 1, Slot: 1}, wire.Basis{}))
	require.Empty(t, l.Next().Block.Body.Reports)
	require.Len(t, l.Next().Block.Body.Reports, 1)
	require.Empty(t, l.Pool.Accounts())
}
