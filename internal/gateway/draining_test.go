package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
)

// The chain runs 100 calls a second, so its first window holds more than it runs before the log flags it.
func TestAFlaggedChainThatWorksTakesTransactionsAndNoBundles(t *testing.T) {
	c := newSlowChain(t, 1)
	var neighbours []*attempt
	var bundle *attempt
	for i := range 400 {
		c.caller = "flood"
		if i < 20 {
			c.offer(16, nil)
		}
		if c.caller = "neighbour"; i%10 == 0 {
			neighbours = append(neighbours, c.offer(1, nil)...)
			if bundle == nil && c.status().Chains[0].Flagged {
				bundle = c.send(add(1), add(2))
			}
		}
		c.runTickAt(1)
	}
	c.commits(10*time.Second, neighbours...)
	require.NotNil(t, bundle, "the chain was never flagged")
	require.Equal(t, refusal.ChainLagging, c.await(5*time.Second, bundle).Refusal.Code)
}
