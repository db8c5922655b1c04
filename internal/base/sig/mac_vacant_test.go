package sig_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
)

func TestAMACForAVacantSeatRepeatsAndOnlyItsMakerHasIt(t *testing.T) {
	macBy := func(seed byte) sig.MACs {
		return sig.NewPairs(sig.NewKey(sig.Seed{seed})).Append(nil, sig.PublicKey{}, &sig.Hash{1})
	}
	first := macBy(1)
	require.Equal(t, first, macBy(1))
	require.NotEqual(t, first, macBy(2))
}
