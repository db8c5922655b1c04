package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/audit"
)

// stoppedChain has one lost batch, which no report covers, and no executor that answers.
type stoppedChain struct {
	audit.Witnesses
	n *wire.Network
}

func (stoppedChain) Ran(context.Context, wire.NodeID) *audit.Head { return nil }

func (stoppedChain) LastReport(context.Context, string, wire.Slot) (wire.Slot, error) { return 0, nil }

func (stoppedChain) Debts(context.Context, wire.NodeID, wire.Slot) *wire.Debts {
	return &wire.Debts{Through: 1, Batches: []wire.LostBatch{{Slot: 1}}, AllStriped: true}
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

// partlyDown is a stoppedChain whose first storage nodes are silent, and whose last ones have their shards.
type partlyDown struct {
	stoppedChain
	silent, holding uint8
}

func (p partlyDown) Debts(ctx context.Context, id wire.NodeID, from wire.Slot) *wire.Debts {
	if id.Index < p.silent {
		return nil
	} else if id.Index >= 12-p.holding {
		return &wire.Debts{Through: 1}
	}
	return p.stoppedChain.Debts(ctx, id, from)
}

func TestAForfeitIsRefusedIfSilentStorageNodesMayHideALoss(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 12, Gateways: 1, Chains: 1, Executors: 3})
	for _, c := range []struct {
		silent, holding uint8
		admitted        bool
	}{{0, 3, false}, {0, 4, true}, {1, 3, false}, {1, 4, true}, {3, 9, true}, {9, 3, false}, {12, 0, false}} {
		refusal, err := judgeForfeit(t.Context(), partlyDown{stoppedChain{n: n}, c.silent, c.holding}, n, 1, &wire.Checkpoint{Chain: 1})
		if err != nil {
			require.ErrorIs(t, err, audit.ErrUnsure)
		}
		require.Equal(t, c.admitted, refusal == nil && err == nil, c)
	}
}
