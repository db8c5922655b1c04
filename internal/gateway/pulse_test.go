package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestThePulseShowsTheLastMinute(t *testing.T) {
	w := newWorld(t)
	w.commits(time.Second, w.send(add(1)))
	bundle := w.send(add(2), add(1))
	w.commits(time.Second, bundle)
	sum := func() (bundles gateway.Latencies, bytes uint64) {
		w.on(0, func(g *gateway.Gateway) {
			for _, second := range g.Pulse().Seconds {
				bundles.Add(&second.Bundles)
				bytes += second.Bytes
			}
		})
		return bundles, bytes
	}
	bundles, bytes := sum()
	require.InEpsilon(t, bundle.last().Timing.Final, bundles.Quantile(0.99), 1.0/16)
	require.Positive(t, bytes)

	w.on(0, func(g *gateway.Gateway) {
		require.Len(t, g.Recent(9, func(*gateway.Finished) bool { return true }), 2)
		found := g.Recent(9, func(f *gateway.Finished) bool { return len(f.Chains()) > 1 })
		require.Len(t, found, 1)
		require.Equal(t, bundle.last().ID, found[0].ID)
		require.Equal(t, []wire.ChainID{2, 1}, found[0].Chains())
	})

	w.Run(61 * time.Second)
	bundles, bytes = sum()
	require.Zero(t, bundles.Quantile(0.5))
	require.Zero(t, bytes)
}
