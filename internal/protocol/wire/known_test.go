package wire_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// showsIfTaken expects a network's executors to take the first leg of a bundle that names this id.
func showsIfTaken(t *testing.T, n *wire.Network, id sig.Hash, how string) {
	s := bundle()
	s.Header.Network = id
	require.Nil(t, s.Legs[0].Pass)
	var broken error
	if (&wire.Entry{Header: s.Header, Leg: s.Legs[0]}).Check(n, 1) == nil {
		broken = errors.New(how)
	}
	knownbug.Shows(t, broken)
}

func TestALegThatALyingGatewayStoresWithoutAPassDoesNotRun(t *testing.T) {
	n := governed()
	n.Chain(1).Options.Sponsors = []sig.PublicKey{firstAdmin.Public()}
	showsIfTaken(t, n, n.ID, "the chain takes it")
}
