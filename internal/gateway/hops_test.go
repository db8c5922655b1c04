package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A transaction takes 2 hops to be certified at the leader, and 3 to be final. Its outcome is there by then.
func TestHopsOfATransactionAcrossRegions(t *testing.T) {
	w := newRegions(t)
	var attempts []*attempt
	for range 100 {
		attempts = append(attempts, w.submit(0, w.sign(time.Minute, add(1))))
		w.Run(13 * time.Millisecond)
	}
	require.Less(t, w.slowest(attempts), (5+2)*hop)
}
