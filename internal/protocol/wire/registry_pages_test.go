package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestTheAdminsNeverRunOutOfRoom(t *testing.T) {
	n := sim.Lengthened(history(), 300, wire.Change{Loss: &wire.Loss{Batches: make([]wire.LostBatch, 2500)}})
	g := &governing{sim.Lengthened(n, wire.MaxLineupChanges, adminsOf(2, firstAdmin, secondAdmin)), t, 10_000, 500, nil}
	replace := func(c *wire.Chain) { c.Executors[0] = member(9) }
	require.ErrorIs(t, g.revise(replace, owner), wire.ErrApproval)
	require.NoError(t, g.revise(replace, owner, firstAdmin, secondAdmin))
	require.NoError(t, g.try(adminsOf(1, firstAdmin), firstAdmin, secondAdmin))
}

func TestALongRegistryIsLearntInPages(t *testing.T) {
	first := sim.NewNetwork(sim.SmallShape, sim.WithAdmin)
	large := sim.Lengthened(first, 500, wire.Change{Loss: &wire.Loss{Batches: make([]wire.LostBatch, 2500)}})
	dense := sim.Lengthened(large, 20_000, wire.Change{Suspension: new(wire.Suspension)})
	kept := dense.Prove(0)
	lost := sim.Lengthened(dense, 1, wire.Change{Suspension: new(wire.Suspension)})
	recovered := sim.Recovered(dense, wire.Era{Kept: dense.EndAt(wire.FinalHeader{Header: kept.Header, Finality: kept.Finality}), Time: 1})
	for _, learner := range []*wire.Network{first, lost} {
		for pages := 0; recovered.Newer(learner); pages++ {
			require.Less(t, pages, 8)
			data := codec.Encode(recovered.ProveTo(learner.Era(), learner.Registry().Changes))
			require.Less(t, len(data), wire.MaxFrameBytes)
			var page wire.ProvenRegistry
			require.NoError(t, wire.DecodeUntrusted(data, &page))
			require.NoError(t, learner.Learn(&page))
			require.True(t, page.MayContinue() || !recovered.Newer(learner))
		}
		require.Equal(t, recovered.Registry(), learner.Registry())
	}
	require.NoError(t, first.After(0).Restore(recovered.Saved()))
	require.Empty(t, large.AmendmentsBetween(0, 500), "no slice could carry them")
}
