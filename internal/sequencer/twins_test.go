package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

// splitLiar runs twice. The members in the mask hear its first process, and the others its second.
type splitLiar struct{ seat, heardBy uint8 }

// slotsBesideTwins counts the slots from 12 to 20 s after the liars began, at a round trip of 160 ms.
func slotsBesideTwins(t *testing.T, seed uint64, liars ...splitLiar) int {
	if testing.Short() {
		t.Skip("it runs for 22 simulated seconds")
	}
	c := newCluster(t, seed, 7)
	c.gateway.sending = true
	c.Apart = func(a, b wire.NodeID) time.Duration {
		if a.Index/2 == b.Index/2 {
			return 0
		}
		return 2 * hop
	}
	c.Run(2 * time.Second)
	heardBy := map[*sim.Node]uint8{}
	for _, liar := range liars {
		n := c.sequencers[liar.seat]
		twin := c.Add(n.ID, sequencer.Start)
		c.liars[n.ID], twin.Skew, heardBy[n], heardBy[twin] = true, 5*ms, liar.heardBy, ^liar.heardBy
		c.start(twin)
	}
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if c.liars[from.ID] && !c.liars[to.ID] && to.ID.Role == wire.RoleSequencer && heardBy[from]>>to.ID.Index&1 == 0 {
			return nil
		}
		return m
	}
	c.Run(12 * time.Second)
	return c.slotsIn(8 * time.Second)
}

// Beside two liars, views take longer under honest leaders too. If those were blamed for
// it, the liars' blame would fade, and they would lead again.
func TestSlowVotesAreNotHeldAgainstHonestLeaders(t *testing.T) {
	t.Parallel()
	require.Greater(t, slotsBesideTwins(t, 13, splitLiar{0, 0b0110}, splitLiar{3, 0b1111}), 400)
}

func TestTwoLiarsThatSplitTheOthersAreSoonPassedOver(t *testing.T) {
	t.Parallel()
	require.Greater(t, slotsBesideTwins(t, 219, splitLiar{0, 0b1010000}, splitLiar{1, 0b101100}), 400)
}

// Seat 0 gets its blocks notarized, so only the two members that it misleads can tell that it lies.
func TestALiarWhoseBlocksAreNotarizedIsExposedByThoseItMisleads(t *testing.T) {
	t.Parallel()
	require.Greater(t, slotsBesideTwins(t, 22, splitLiar{5, 0b10010}, splitLiar{0, 0b1100}), 400)
}

func TestOnlyTwoVotesOfOneMemberInOneViewCostItTheLead(t *testing.T) {
	c := loaded(t)
	c.spreadOut()
	vote := func(signer int, kind wire.VoteKind, view wire.View, block byte) wire.Vote {
		b := wire.Ballot{Kind: kind, View: view, Block: sig.Hash{block}}
		return wire.Vote{Ballot: b, Endorsement: wire.Endorsement{Index: 0, Signature: sim.Key(c.sequencers[signer].ID).Sign(b.Digest(c.Network))}}
	}
	blocksAfter := func(seconds ...wire.Vote) (blocks int) {
		for _, second := range seconds {
			for i, n := range c.sequencers {
				n.Deliver(c.sequencers[(i+1)%7].ID, &wire.DoubleVote{First: vote(0, wire.Notarize, 5, 1), Second: second})
			}
		}
		c.Run(time.Second)
		c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
			if _, proposes := m.(*wire.Proposal); proposes && from == c.sequencers[0] && to == c.sequencers[1] {
				blocks++
			}
			return m
		}
		c.Run(2 * time.Second)
		return blocks
	}
	require.GreaterOrEqual(t, blocksAfter(
		vote(0, wire.Notarize, 5, 1), vote(0, wire.Notarize, 6, 2), vote(0, wire.Finalize, 5, 2), vote(1, wire.Notarize, 5, 2),
	), 10)
	require.Zero(t, blocksAfter(vote(0, wire.Notarize, 5, 2)))
}
