package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestANewStorageSeatIsReadySoonButNotOnACopyOfItsFirstFolder(t *testing.T) {
	for name, index := range map[string]uint8{"replaced": 1, "added": 4} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			for _, id := range w.Network.Storage().Nodes { // none is in its first run
				w.Node(id).Kill()
				require.NoError(t, w.Node(id).Start())
			}
			w.Run(15 * time.Second)
			n := w.reseats(seatOf(wire.RoleStorage, index))
			require.True(t, w.RunUntil(time.Second, n.Core.Ready))
			n.Rewind(sim.NewDisk())
			require.NoError(t, n.Start())
			started := w.slot()
			require.True(t, w.RunUntil(4*time.Second, n.Core.Ready))
			require.Greater(t, w.slot(), started+wire.GrantedLife(w.Network.Params), "all that it may have signed for has expired")
		})
	}
}

func TestAStorageSeatTakesUpOnlyWhatItsOwnKeyHasArchived(t *testing.T) {
	const batches = 40
	w, seat := newChanging(t), seatOf(wire.RoleStorage, 1)
	archiving := node.Archiving{Archive: sim.NewArchive(), SegmentBytes: 1 << 10, Packing: node.Packing{RangeSlots: 1}} // so that packs are behind
	// rebuilds empties a node, and returns how many batches it then gets from its peers.
	rebuilds := func(n *sim.Node) (count float64) {
		n.Wipe()
		n.Archiving, n.Tight = archiving, true
		require.NoError(t, n.Start())
		require.True(t, w.RunUntil(15*time.Second, n.Core.Ready))
		families, err := n.Metrics.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "harborline_storage_repaired_batches_total" {
				count = family.GetMetric()[0].GetCounter().GetValue()
			}
		}
		return count
	}
	rebuilds(w.Node(seat))
	for range batches {
		w.commits(time.Second, w.send(add(1)))
	}
	w.Run(10 * time.Second)
	require.Less(t, rebuilds(w.Node(seat)), 3.0)
	w.Run(10 * time.Second)
	require.EqualValues(t, batches, rebuilds(w.reseats(seat)))
}
