package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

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
	var broken error
	if shards := shardsAfterEmptying(t, 0); shards < 2 {
		broken = fmt.Errorf("a saved batch has %d of the 2 shards that rebuild it", shards)
	}
	knownbug.Shows(t, broken)
}

func TestASubmissionThatIsSignedInADrillCountsOnlyThere(t *testing.T) {
	w := newWorld(t)
	genesis := *w.Network.Genesis
	genesis.Drill = true
	drill, err := wire.NewNetwork(&genesis)
	require.NoError(t, err)
	key := client.NewKey(client.Seed{1})
	s, err := client.Build(drill, client.Draft{
		Salt: [8]byte{1}, Expiry: w.Now().Add(time.Minute), Legs: []client.Leg{{Chain: "chain-1", Method: "add", Signer: key.Public()}},
	})
	require.NoError(t, err)
	require.NoError(t, s.Sign(key))
	a := w.submitBytes(0, s.ForOthers().Bytes())
	var broken error
	if w.await(time.Second, a).Refusal == nil {
		w.requireTotal(0, 1, 1)
		broken = errors.New("the real network ran a drill's call")
	}
	knownbug.Shows(t, broken)
}
