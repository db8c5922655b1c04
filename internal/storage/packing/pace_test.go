package packing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/testing/sim"
)

func TestEachStageOfShelvingIsPaced(t *testing.T) {
	paused := map[*sim.Node]time.Duration{}
	r := newRig(t, 4, func(n *sim.Node) {
		n.Archiving.Packing.Pause = func(d time.Duration) { paused[n] += d }
	})
	r.release(8, 500_000)
	const step, perStep = 256 << 10, 12 * time.Second / 512 // all stages of 128 MiB take 12 s
	var want time.Duration
	for _, o := range r.packs {
		want += time.Duration(pack.StripeBytes(&o.Pack)/step) * perStep
	}
	require.NotZero(t, want)
	for _, n := range r.nodes {
		require.GreaterOrEqual(t, paused[n], want)
		require.Less(t, paused[n], 2*want)
	}
}
