package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestSequencersMakeMACsForBusyFollowersAndNoneForIdleChains(t *testing.T) {
	w := newWorld(t)
	vouched := map[wire.Role]int{}
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.VoteMACs:
			for _, macs := range m.Chains {
				require.EqualValues(t, 2, macs.Chain)
			}
		case *wire.ProvenSlice:
			if len(m.Slice.Batches) == 0 {
				break
			}
			require.GreaterOrEqual(t, len(m.MACs), w.Network.Sequencers().Quorum)
			ballot := wire.Ballot{Kind: wire.Finalize, View: m.Header.View, Block: m.Header.Hash()}
			for _, mac := range m.MACs {
				require.True(t, sig.NewPairs(to.Key).Verify(w.Network.Sequencers().Members[mac.Index].Key, new(ballot.Digest(w.Network)), mac.MAC))
			}
			vouched[to.ID.Role]++
		}
		return m
	}
	w.commits(time.Second, w.stream(50*time.Millisecond, tick, add(2))...)
	require.Len(t, vouched, 3)
}
