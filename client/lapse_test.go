package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestALapseFitsThoughItsSlotIsFinalOnlyByManyDescendants(t *testing.T) {
	chain := []wire.BlockHeader{{Slot: 1, View: 1}}
	for slot := wire.Slot(2); slot <= 1500; slot++ {
		chain = append(chain, wire.BlockHeader{Slot: slot, View: wire.View(slot), Parent: chain[slot-2].Hash()})
	}
	last := chain[len(chain)-1]
	votes := endorse(network.Sequencers(), wire.Ballot{Kind: wire.Finalize, View: last.View, Block: last.Hash()}.Digest(network))
	long := wire.FinalHeader{Header: chain[0], Finality: wire.Finality{Descendants: chain[1:], Votes: votes}}
	short := wire.FinalHeader{Header: chain[1490], Finality: wire.Finality{Descendants: chain[1491:], Votes: votes}}
	var got wire.Lapse
	require.Error(t, codec.Decode(codec.Encode(&wire.Lapse{Ordered: long, Expired: short}), &got))
	require.NoError(t, codec.Decode(codec.Encode(wire.NewLapse(long, short)), &got))
	require.NoError(t, got.Ordered.Finality.Verify(network, &got.Ordered.Header))
	require.Equal(t, short.Header.Slot, got.Expired.Header.Slot)
}
