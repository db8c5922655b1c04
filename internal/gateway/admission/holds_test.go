package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestBundlesThatFailByThemselvesDoNotStayInSingleFile(t *testing.T) {
	h, now := NewHolds[int](sim.NewNetwork(sim.SmallShape)), time.Unix(1, 0)
	for range 20 {
		h.Resolved(1, []Claim{{chain: 1, weight: 1}}, 1, wire.Conflict, 0)
	}
	for bundle := range 2 * firstHolds {
		require.Nil(t, h.Join(bundle, 1, []Claim{{chain: 1, weight: 1}}, now))
	}
	served := 0
	serve := func(int, *refusal.Error) { served++ }
	h.Serve(now, serve)
	require.Equal(t, 1, served)
	for range 20 {
		h.Resolved(1, []Claim{{chain: 1, weight: 1}}, 1, wire.Failed, 0)
	}
	h.Serve(now, serve)
	require.Equal(t, firstHolds, served, "as at first, and no more")
}

func TestOthersFullQueuesRefuseNoBundleThatNeedNotWait(t *testing.T) {
	h, now, bundle := NewHolds[int](sim.NewNetwork(sim.SmallShape)), time.Unix(1, 0), 0
	for caller := range Caller(20) {
		for taken := true; taken; {
			bundle++
			taken = h.Join(bundle, 1, []Claim{{caller: caller, chain: 1, weight: 1}}, now) == nil
		}
	}
	require.GreaterOrEqual(t, h.queued, maxHoldsQueued)
	require.Nil(t, h.Join(0, 1, []Claim{{caller: 99, chain: 1, weight: 1}}, now))
	var served []int
	h.Serve(now, func(bundle int, _ *refusal.Error) { served = append(served, bundle) })
	require.Contains(t, served, 0)

	h.Serve(now.Add(holdsWait), func(int, *refusal.Error) {})
	h.NoteSlot(2*h.net.Params.Patience+1, 0)
	require.Zero(t, len(h.queues)+len(h.waiting)+h.queued, "nothing is kept of callers that have gone")
}
