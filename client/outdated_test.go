package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAnAnswerThatDoesNotVerifyUnderNewerRulesIsOutdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		amendment := wire.Amendment{Slot: 5, Change: wire.Change{Rules: wire.NewestRules + 1}}
		proven := wire.ProvenRegistry{Amendments: []wire.Amendment{amendment}}
		proven.Header = wire.BlockHeader{Slot: 5, View: 5, Registry: network.Amended(amendment).Registry()}
		ballot := wire.Ballot{Kind: wire.Finalize, View: 5, Block: proven.Header.Hash()}
		proven.Finality.Votes = endorse(network.Sequencers(), ballot.Digest(network))

		fakes := newFakes(t, commits)
		fakes[0].registry = func() *pb.RegistryResponse { return &pb.RegistryResponse{ProvenRegistry: codec.Encode(&proven)} }
		fakes[0].lookup = prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
		fakes[0].lookup.attestation.Signatures = nil
		_, err := dial(t, fakes, client.Options{}).Lookup(t.Context(), wire.ID{7}, "chain-1")
		require.Equal(t, client.CodeOutdated, client.CodeOf(err), err)
	})
}
