package gateway_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// shardsAfterEmptying saves a batch that one storage node misses, and of which another never gives its shard. A third is emptied
// after prepare. It returns how many nodes give a shard a minute later.
func shardsAfterEmptying(t *testing.T, prepare func(w *world, emptied, late *sim.Node)) (shards int) {
	const request = 1 << 62
	w := startWorld(t)
	group := w.Network.Storage().Nodes
	require.Len(t, group, 4)
	liar, emptied, late := group[0], w.Node(group[1]), group[2]
	name := wire.SectionName{Chain: 1}
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Store:
			if to.ID == late {
				return nil
			}
		case *wire.ProvenSlice:
			if m.Topic == wire.Overview && len(m.Slice.Batches) > 0 {
				name.Slot, name.Batch = m.Header.Slot, m.Slice.Batches[0].Root
			}
		case *wire.Shards:
			if from.ID == liar {
				return nil
			} else if m.Request == request && len(m.Answers[0].Shards) > 0 {
				shards++
			}
		}
		return m
	}
	w.commits(time.Second, w.send(add(1)))
	prepare(w, emptied, w.Node(late))
	emptied.Wipe()
	require.NoError(t, emptied.Start())
	w.Run(time.Minute)
	for _, id := range group {
		w.Node(id).Deliver(w.Network.Executors(1).Nodes[0], &wire.AskShards{Request: request, Sections: []wire.SectionName{name}})
	}
	w.Run(time.Second)
	return shards
}

func TestTheManualsStepsEmptyANodeBesideALiarOfFourWithoutALoss(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, shardsAfterEmptying(t, func(w *world, emptied, late *sim.Node) {
		canBeSpared := func() bool {
			emptied.Kill()
			w.Run(20 * time.Second)
			families, err := late.Metrics.Gather()
			require.NoError(t, err)
			for _, f := range families {
				if f.GetName() == "harborline_storage_lacking_nodes" {
					return f.GetMetric()[0].GetGauge().GetValue() == 1
				}
			}
			return false
		}
		require.False(t, canBeSpared())
		require.NoError(t, emptied.Start())
		w.Run(10 * time.Second)
		require.True(t, canBeSpared())
	}))
}

func TestEmptyingANodeBesideALiarOfFourLosesNoSavedBatch(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, shardsAfterEmptying(t, func(w *world, _, _ *sim.Node) { w.Run(10 * time.Second) }))
	var broken error
	if shards := shardsAfterEmptying(t, func(_ *world, _, _ *sim.Node) {}); shards < 2 {
		broken = fmt.Errorf("a saved batch has %d of the 2 shards that rebuild it", shards)
	}
	knownbug.Shows(t, broken)
}

func TestALyingGatewayCannotMoveANodeThatIsNeeded(t *testing.T) {
	w := newChanging(t)
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	seat := w.Network.Entry(seatOf(wire.RoleStorage, 0))
	seat.Address = "elsewhere:1"
	signed := &wire.SignedChange{Change: wire.Change{Revision: 1, Seat: &seat, Expiry: wire.TimeOf(w.Now().Add(time.Hour))}}
	_, no := w.propose(signed.Change, admin)
	require.ErrorContains(t, no, "break a quorum")
	signed.Approve(w.Network, admin)
	for _, id := range w.Network.Sequencers().Nodes {
		w.Node(id).Deliver(seatOf(wire.RoleGateway, 1), signed)
	}
	require.False(t, w.RunUntil(5*time.Second, func() bool { return w.Network.Admitted(&signed.Change) != 0 }))
}

func TestSequencersOnOldDisksBeginNoSecondLogAfterABlackout(t *testing.T) {
	t.Parallel()
	forgets := func(pause time.Duration) bool {
		w := startWorld(t)
		restore := w.backUp()
		w.commits(time.Second, w.send(add(1)))
		w.Run(pause)
		others := slices.Concat(w.Network.Storage().Nodes, w.Network.Gateways().Nodes, w.Network.Executors(1).Nodes, w.Network.Executors(2).Nodes)
		for _, id := range others {
			w.Node(id).Crash()
		}
		restore(wire.RoleSequencer)
		for _, id := range others {
			require.NoError(t, w.Node(id).Start())
		}
		w.Run(10 * time.Second)
		_, no := w.read(0, gateway.ReadRequest{}, 2) // the first chain's executors notice, and stop
		return no == nil && w.await(time.Second, w.send(add(2))).Stage == gateway.Final
	}
	require.False(t, forgets(3*time.Second))
	var broken error
	if forgets(0) {
		broken = errors.New("the log went on from before a call that had committed")
	}
	knownbug.Shows(t, broken)
}
