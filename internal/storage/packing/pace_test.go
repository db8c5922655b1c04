package packing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/testing/sim"
)

func TestAStripeIsWrittenAndReadBackAtAPace(t *testing.T) {
	paused := map[*sim.Node]time.Duration{}
	r := newRig(t, 4, func(n *sim.Node) {
		n.Archiving.Packing.Pause = func(d time.Duration) { paused[n] += d }
	})
	r.release(8, 500_000)
	const step = 256 << 10
	var want time.Duration
	for _, o := range r.packs {
		want += time.Duration(pack.StripeBytes(&o.Pack)/step) * 25 * time.Millisecond * 2 / 4 * 7 / 10 // two stripes make the pack
	}
	require.NotZero(t, want)
	for _, n := range r.nodes {
		require.GreaterOrEqual(t, paused[n], want/2, "with half of the lots open that end all pauses")
		require.Less(t, paused[n], 2*want)
	}
}
