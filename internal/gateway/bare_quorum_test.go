package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/testing/knownbug"
)

// One storage node's line has a small part of what its shards need. The network bears that, and it bears the loss of another node.
func TestASlowMachineThatABareQuorumNeedsHoldsUpNoWork(t *testing.T) {
	t.Parallel()
	unserved := func(slow, bare bool) (count int) {
		w := startWorld(t)
		storage := w.Network.Storage().Nodes
		if slow {
			w.Node(storage[0]).Bandwidth = 50_000
		}
		if bare {
			w.Node(storage[1]).Kill()
		}
		attempts := w.stream(time.Second, 40*time.Millisecond, call{chain: 1, method: "add", memo: 20_000})
		w.Run(time.Second)
		for _, a := range attempts {
			if a.last().Stage != gateway.Final {
				count++
			}
		}
		return count
	}
	require.Zero(t, unserved(true, false))
	require.Zero(t, unserved(false, true))
	var broken error
	if count := unserved(true, true); count > 0 {
		broken = fmt.Errorf("%d calls were refused, or had no outcome a second after the last", count)
	}
	knownbug.Shows(t, broken)
}
