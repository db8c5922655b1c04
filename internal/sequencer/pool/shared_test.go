package pool_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sequencer/pool/pooltest"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestAFalsePathSpoilsNoSignatureOfSeveralReports(t *testing.T) {
	l := pooltest.New(t)
	l.Next()
	report := wire.Report{Chain: 1, Slot: 1}
	executor, share := l.Share(report, 0)
	l.Network.SignReports(sim.Key(executor), []*wire.ReportShare{{}, share, {}}, []sig.Hash{{1}, share.Digest(l.Network), {2}})
	misled := *share
	misled.Path.Proof = slices.Clone(share.Path.Proof)
	misled.Path.Proof[0][0]++
	require.NoError(t, l.Pool.AddShare(l.Network.Sequencers().Nodes[0], &misled))
	require.NoError(t, l.Pool.AddShare(executor, share))
	require.NoError(t, l.Pool.AddShare(l.Share(report, 1)))
	l.Check()

	proposal, _, after := l.Pool.Build(l.State, l.State.View+1, l.NextTime(), nil, wire.InTurn)
	require.Equal(t, []wire.Report{report}, proposal.Block.Body.Reports)
	holds := func() bool {
		batch, err := pooltest.PoolOf(l.Network, l.State, 1).Unchecked(proposal, after)
		return err == nil && batch.Len() == 2 && batch.AllValid()
	}
	require.True(t, holds())
	for _, paths := range [][]wire.ReportPath{nil, {misled.Path, {}}, {share.Path}, {{Leaves: 3}, {}}} {
		proposal.Paths[0] = paths
		require.False(t, holds(), paths)
	}
}
