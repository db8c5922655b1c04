package packing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/testing/sim"
)

func TestEachStepOfAPackIsPaced(t *testing.T) {
	const batches, batchBytes = 32, 500_000
	paused := map[*sim.Node]time.Duration{}
	r := newRig(t, 4, short, func(n *sim.Node) {
		n.Archiving.Packing.PackBytes = batches * batchBytes
		n.Archiving.Packing.Pause = func(d time.Duration) { paused[n] += d }
	})
	r.save(batches, batchBytes)
	r.WorkTime, r.Conditions = time.Microsecond, sim.Conditions{Delay: time.Microsecond} // so only the pace takes time
	r.awaitPacked()
	require.Len(t, r.packs, 1)

	const perMiB = 25 * time.Millisecond * 23 / 24 // with one lot open
	p := &r.packs[0].Pack
	whole := perMiB * time.Duration(pack.StripeBytes(p)) * time.Duration(p.Coding.Needed) >> 20
	require.InEpsilon(t, whole, timeOf("build", r.nodes...), 0.05)
	require.InEpsilon(t, whole, timeOf("verify", r.nodes...), 0.05)
	for _, n := range r.nodes {
		require.InEpsilon(t, whole*30/100, timeOf("store", n), 0.05, "the stripe's copy, since a pause takes no simulated time")
		require.InEpsilon(t, whole*(60+10)/100, paused[n], 0.05, "writing it, and reading it back")
	}
}

// timeOf adds up how long one kind of step has taken on some nodes.
func timeOf(step string, nodes ...*sim.Node) (total time.Duration) {
	for _, n := range nodes {
		families, _ := n.Metrics.Gather()
		for _, family := range families {
			for _, m := range family.Metric {
				if family.GetName() == "harborline_packs_step_seconds" && m.Label[0].GetValue() == step {
					total += time.Duration(m.GetHistogram().GetSampleSum() * float64(time.Second))
				}
			}
		}
	}
	return total
}
