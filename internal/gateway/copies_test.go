package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestTheLogBlamesTheDeadChainWhenTwoCopiesShareASlot(t *testing.T) {
	w := newWorld(t)
	w.isolate(w.Network.Executors(2), true)
	var bundles []*wire.Submission
	var copies [][2]*attempt
	for range 10 {
		s := w.fresh(time.Minute, add(1), add(2))
		bundles, copies = append(bundles, s), append(copies, [2]*attempt{w.submit(0, s), w.submit(1, s)})
		w.Run(7 * time.Millisecond)
	}
	shared := false
	for i, both := range copies {
		first, second := w.savedAt(both[0]), w.savedAt(both[1])
		shared = shared || (first.Slot == second.Slot && first != second)
		for _, a := range both {
			w.requireAbort(bundles[i], w.await(10*time.Second, a), wire.TimedOut, 2)
		}
	}
	require.True(t, shared)
}
