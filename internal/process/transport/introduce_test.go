package transport_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func finalityOf(genesis *wire.Network, h *wire.BlockHeader) (f wire.Finality) {
	digest := wire.Ballot{Kind: wire.Finalize, Block: h.Hash()}.Digest(genesis)
	for _, id := range genesis.Sequencers().Nodes[:genesis.Sequencers().Quorum] {
		f.Votes = append(f.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	return f
}

// handedOver returns a network that has learnt, on the word of the genesis's sequencers, that a key has taken the
// sender's seat.
func handedOver(t *testing.T, genesis *wire.Network, key *sig.Key, listener net.Listener) *wire.Network {
	seat := genesis.Entry(sender)
	seat.Member = wire.Member{Key: key.Public(), Address: listener.Addr().String()}
	amended := genesis.Amended(wire.Amendment{Slot: 5, Change: wire.Change{Revision: 1, Seat: &seat}})
	proof := &wire.ProvenRegistry{
		Header: wire.BlockHeader{Slot: 5, Registry: amended.Registry()}, Amendments: amended.Amendments(),
	}
	proof.Finality = finalityOf(genesis, &proof.Header)
	learnt := genesis.Clone()
	require.NoError(t, learnt.Learn(proof))
	return learnt
}

func TestANewSequencerIntroducesItselfToANodeThatKnowsNothingOfIt(t *testing.T) {
	t.Parallel()
	listener, own, key := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0"), sig.GenerateKey()
	stale := networkWithReceiverOn(listener)
	successor := open(t, handedOver(t, stale, key, own), key, own)
	node := open(t, stale, sim.Key(receiver), listener)
	require.Eventually(t, func() bool { return stale.Member(sender).Key == key.Public() }, patience, time.Millisecond)
	node.sendTo(sender, &wire.Unfollow{})
	require.Equal(t, delivery{receiver, &wire.Unfollow{}}, <-successor.inbox)
}

func TestAnIntroductionWithoutProofTeachesNothing(t *testing.T) {
	t.Parallel()
	listener, own, key := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0"), sig.GenerateKey()
	stale := networkWithReceiverOn(listener)
	forged := handedOver(t, stale, key, own)
	forged.Prove(0).Finality.Votes[0].Signature[0]++ // which the network shares
	node := open(t, stale, sim.Key(receiver), listener)
	open(t, forged, key, own)
	require.Eventually(t, func() bool { // its attempt at a link, and then an introduction
		return node.counted(t, "harborline_link_refused_total") >= 2
	}, patience, 10*time.Millisecond)
	require.Zero(t, stale.Registry())
}
