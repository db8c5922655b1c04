package sig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMostMistypedKeysAreNotDerivable(t *testing.T) {
	const keys = 1600
	missed := 0
	for i := range keys {
		key := NewKey(Seed{byte(i), byte(i >> 8)}).Public()
		require.True(t, Derivable(key))
		if key[i%len(key)] ^= 1; Derivable(key) {
			missed++
		}
	}
	require.InDelta(t, keys/16, missed, 30)
	require.False(t, Derivable(PublicKey{}))
}
