package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Its deciding leg waits for the other's yes, so such a bundle has no verdict at all.
func TestABundleWhoseOnlyVoterIsDownGetsItsWholeDeadline(t *testing.T) {
	w := newWorld(t, shippedSlots)
	params, times := w.Network.Params, map[wire.Slot]time.Time{}
	w.Watch = func(_ *sim.Node, m wire.Message) {
		if p, ok := m.(*wire.Proposal); ok {
			times[p.Block.Header.Slot] = p.Block.Header.Time.Std()
		}
	}
	w.loadFully()
	w.stream(200*time.Millisecond, 2*time.Millisecond, add(1), add(2))
	w.Run(50 * time.Millisecond)
	w.isolate(w.Network.Executors(1), true)
	w.sender = sig.NewKey(sig.Seed{1, 2})
	stuck := w.submit(0, w.decidedBy(2, add(1), add(2)))
	w.sender = nil
	w.stream(3500*time.Millisecond, 4*time.Millisecond, add(2))
	opened := stuck.last().Place.Slot
	require.GreaterOrEqual(t, times[opened+params.Deadline].Sub(times[opened]), time.Duration(params.Deadline)*params.SlotInterval())
}

func TestAChainWithOnlyTransactionsLagsNoSoonerInTrains(t *testing.T) {
	w := newWorld(t, shippedSlots)
	params, times := w.Network.Params, map[wire.Slot]time.Time{}
	var lagging wire.Slot
	w.Watch = func(_ *sim.Node, m wire.Message) {
		if p, ok := m.(*wire.Proposal); ok {
			if h := &p.Block.Header; lagging == 0 && len(h.Lagging) > 0 {
				lagging = h.Slot
			}
			times[p.Block.Header.Slot] = p.Block.Header.Time.Std()
		}
	}
	w.stream(200*time.Millisecond, 2*time.Millisecond, add(1), add(2))
	w.Run(time.Second)
	w.isolate(w.Network.Executors(1), true)
	w.sender = sig.NewKey(sig.Seed{1, 2})
	w.send(add(1))
	w.sender = nil
	w.stream(2*time.Second, 2*time.Millisecond, add(2))
	require.Positive(t, lagging)
	require.GreaterOrEqual(t, times[lagging].Sub(times[lagging-params.ReportAge-1]), time.Duration(params.ReportAge)*params.SlotInterval())
}
