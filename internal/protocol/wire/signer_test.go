package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestNobodyActsAsTheAccountOfZeros(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 1, Executors: 1})
	leg := wire.Leg{Method: "mint", Signature: sig.Signature{1}}
	header := wire.Header{Network: n.ID, Legs: []wire.LegRef{{Chain: 1, Digest: leg.Digest()}}}
	require.True(t, leg.Signer.Verify(header.ID(), leg.Signature), "it takes no secret")
	require.ErrorContains(t, (&wire.Submission{Header: header, Legs: []wire.Leg{leg}}).Check(n), "all zeros")
	require.ErrorContains(t, (&wire.Entry{Header: header, Leg: leg}).Check(n, 1), "all zeros")
}
