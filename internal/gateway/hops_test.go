package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A transaction takes 2 hops to be certified at the leader, 3 to be final, and 1 for its outcome.
func TestHopsOfATransactionAcrossRegions(t *testing.T) {
	w := newRegions(t)
	var attempts []*attempt
	for range 100 {
		attempts = append(attempts, w.submit(0, w.sign(time.Minute, add(1))))
		w.Run(13 * time.Millisecond)
	}
	require.Less(t, w.slowest(attempts), (6+2)*hop)
}
