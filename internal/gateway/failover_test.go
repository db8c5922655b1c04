package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With a replica of each chain dead, no other can cover for one that is slow to leave a frozen sequencer.
func TestNoFrozenNodeHoldsABundleUpForLong(t *testing.T) {
	w := newWorld(t)
	w.Node(w.Network.Executors(1).Nodes[0]).Kill()
	w.Node(w.Network.Executors(2).Nodes[1]).Kill()
	for _, id := range slices.Concat(w.Network.Sequencers().Nodes, w.Network.Storage().Nodes[:1]) {
		n := w.Node(id)
		attempts := w.stream(500*time.Millisecond, 10*time.Millisecond, add(1), add(2))
		n.Pause()
		attempts = append(attempts, w.stream(500*time.Millisecond, 10*time.Millisecond, add(1), add(2))...)
		n.Resume()
		w.commits(time.Second, attempts...)
		for _, a := range attempts {
			require.Less(t, a.last().Timing.Final, 250*time.Millisecond, "with %v frozen", n)
		}
	}
}
