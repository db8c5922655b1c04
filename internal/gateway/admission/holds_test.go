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
		h.Resolved(1, 1, wire.Conflict, 0)
	}
	for bundle := range 2 * firstHolds {
		require.Nil(t, h.Join(bundle, 1, []Claim{{chain: 1}}, now))
	}
	served := 0
	serve := func(int, *refusal.Error) { served++ }
	h.Serve(1, now, serve)
	require.Equal(t, 1, served)
	for range 20 {
		h.Resolved(1, 1, wire.Failed, 0)
	}
	h.Serve(1, now, serve)
	require.Equal(t, firstHolds, served, "as at first, and no more")
}
