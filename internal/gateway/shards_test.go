package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAnAuditAsksEveryStorageNodeAndWaitsForADeadOneOnlyOnce(t *testing.T) {
	w := newWorld(t)
	var place wire.Place
	var asked wire.MemberSet
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.ProvenSlice); ok && len(p.Slice.Batches) > 0 {
			place.Slot = p.Header.Slot
		} else if _, ok := m.(*wire.AskShards); ok && from.ID.Role == wire.RoleGateway {
			asked.Add(to.ID.Index)
		}
		return m
	}
	w.commits(time.Second, w.send(add(1)))
	audit := func() time.Duration {
		began := w.Elapsed()
		_, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.FetchReply, *refusal.Error)) {
			g.FetchEveryShard("", place, nil, done)
		})
		require.Nil(t, no)
		return w.Elapsed() - began
	}
	audit()
	require.Equal(t, 4, asked.Count())

	w.Node(w.Network.Storage().Nodes[1]).Kill()
	audit()
	for range 200 {
		require.Less(t, audit(), 5*time.Millisecond)
	}
}

// shardsAfterEmptying saves a batch that one storage node misses, and of which another never gives its shard. A third is emptied
// after a pause. It returns how many nodes give a shard a minute later.
func shardsAfterEmptying(t *testing.T, pause time.Duration) (shards int) {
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
	w.Run(pause)
	emptied.Wipe()
	require.NoError(t, emptied.Start())
	w.Run(time.Minute)
	for _, id := range group {
		w.Node(id).Deliver(w.Network.Executors(1).Nodes[0], &wire.AskShards{Request: request, Sections: []wire.SectionName{name}})
	}
	w.Run(time.Second)
	return shards
}

func TestEmptyingANodeBesideALiarOfFourLosesNoSavedBatch(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, shardsAfterEmptying(t, 10*time.Second))
	require.Equal(t, 3, shardsAfterEmptying(t, 0))
}
