package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sig"
)

func TestDefaultEVMIDsDifferBetweenNetworksAndChains(t *testing.T) {
	seen := map[uint64]bool{}
	for network := range byte(20) {
		for chain := range 20 {
			id := defaultEVMID(sig.Hash{network}, chain)
			require.False(t, seen[id])
			require.Less(t, id, uint64(1<<31))
			seen[id] = true
		}
	}
}

func TestUnbackedCoinsAreRefused(t *testing.T) {
	const coin = `"coin":{"chain":1,"weiPerUnit":1},`
	for data, refused := range map[string]bool{
		coin + `"alloc":{"a":{"balance":"0x10"}}`:                   true,
		coin + `"ALLOC":{"a":{"Balance":5}}`:                        true,
		coin + `"alloc":{"a":{"balance":"0x00"},"b":{"balance":0}}`: false,
		`"alloc":{"a":{"balance":"5"}}`:                             false,
	} {
		require.Equal(t, refused, checkBacking([]byte("\ufeff{"+data+"}")) != nil, data)
	}
}
