package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/audit"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// stoppedChain has one lost batch, which no report covers, and no executor that answers.
type stoppedChain struct {
	audit.Witnesses
	n *wire.Network
}

func (stoppedChain) Ran(context.Context, wire.NodeID) *audit.Head { return nil }

func (stoppedChain) LastReport(context.Context, string, wire.Slot) (wire.Slot, error) { return 0, nil }

func (stoppedChain) Debts(context.Context, wire.NodeID, wire.Slot) *wire.Debts {
	return &wire.Debts{Through: 1, Batches: []wire.LostBatch{{Slot: 1}}}
}

func (c stoppedChain) Overview(context.Context, wire.Slot) (*client.Overview, error) {
	header := wire.BatchHeader{Coding: c.n.CodingFor(0), Sections: []wire.SectionRef{{Chain: 1}}}
	return &client.Overview{Header: wire.BlockHeader{Slot: 1}, Slice: wire.Slice{Batches: []wire.OrderedBatch{{Header: header}}}}, nil
}

func TestAForfeitFindsLostBatchesWhileTheExecutorsAreStopped(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape)
	found, err := audit.FindLoss(t.Context(), silentHaveRun{stoppedChain{n: n}}, n, 1, nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, found.Chains[0].Run)
}
