package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
)

func TestLastingSheddingIsHardlyRetried(t *testing.T) {
	c := &Client{
		network: sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 3}),
		options: Options{RetryFor: 3 * time.Second}, spells: map[ChainID]*spell{},
	}
	// waiting is how many refused requests may wait for a retry.
	waiting := func(e *Error, second time.Duration) (count int) {
		crowd := make([]request, 2*maxOutlasting)
		for i := range crowd {
			if !c.holdBack(&crowd[i], e, second*time.Second) {
				break
			}
			defer crowd[i].stopHolding()
			count++
		}
		return count
	}
	lagging := func(chain ChainID) *Error { return &Error{Code: CodeChainLagging, Chain: c.network.Chain(chain).Name} }
	outage := &Error{Code: CodeUnavailable}
	for second := range time.Duration(4) {
		require.Equal(t, maxHeldBack, waiting(lagging(1), second))
		require.Equal(t, maxOutlasting, waiting(outage, second))
	}
	require.Equal(t, maxPersisting, waiting(lagging(1), 4))
	require.Equal(t, maxOutlasting, waiting(outage, 4))
	require.Equal(t, maxHeldBack, waiting(lagging(2), 4), "each chain has its own spell")
	require.Equal(t, maxHeldBack, waiting(lagging(1), 7), "a calm ends it")

	for range maxHeldBack + floodAfter + 1 {
		c.holdBack(new(request), lagging(1), 7*time.Second)
	}
	c.spells[1].waiting = 0
	require.Equal(t, maxPersisting, waiting(lagging(1), 7), "a flood need not last")
}
