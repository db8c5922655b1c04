package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestRepairTakesTheRoomThatSlotsLeave(t *testing.T) {
	const interval = 16 * time.Millisecond
	var pace repairPace
	now, loaded := sim.Epoch, true
	run := func(d, gap time.Duration, repairing bool) (rate float64) {
		for range d / gap {
			if now = now.Add(gap); loaded {
				pace.stored = now
			}
			pace.observe(loaded && gap > interval, repairing, now)
		}
		return pace.rate(leastRepairRate, now) / (1 << 20)
	}
	require.EqualValues(t, 40, run(time.Minute, interval, false), "it starts slowly")
	require.InDelta(t, 84, run(2*time.Second, interval, true), 1)
	require.EqualValues(t, 128, run(3*time.Second, interval, true))
	require.EqualValues(t, 40, run(250*time.Millisecond, 20*time.Millisecond, true), "slots are stretched")
	require.EqualValues(t, 40, run(10*time.Second, 200*time.Millisecond, true), "and far more")
	require.EqualValues(t, 128, run(5*time.Second, interval, true))
	loaded = false
	require.EqualValues(t, 128, run(2*time.Second, wire.IdleInterval, true), "idle slots are not late")
}

func TestRepairSlowsDownWhileSlotsAreLate(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	r := newRig(t, 1)
	r.beat = wire.MaxStretch * network.Params.SlotInterval()
	const batches, size = 24, 1 << 20
	for range batches {
		r.send(r.seal(size))
	}
	r.load(200 * time.Millisecond)
	r.nodes[0].Wipe()
	start := r.Elapsed()
	require.NoError(t, r.nodes[0].Start())
	for !r.core(0).rebuilt() && r.Elapsed()-start < 2*time.Second {
		r.load(slotEvery)
	}
	require.InEpsilon(t, leastRepairRate, batches*size/(r.Elapsed()-start).Seconds(), 0.2)
}

func TestRepairReadsEachRecordOfAPeerOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	const batches = 20
	for range batches {
		r.send(r.seal(100, 200, 300, 400, 500, 600, 700, 800))
	}
	r.Run(200 * time.Millisecond)
	reads := 0
	for _, n := range r.nodes[1:] {
		n.DiskFault = func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads++
			}
			return nil
		}
	}
	r.nodes[0].Wipe()
	require.NoError(t, r.nodes[0].Start())
	r.awaitRebuilt(time.Second, 0)
	require.Equal(t, batches*int(network.CodingFor(0).Needed), reads)
}

func TestACrowdedNodeMakesUpSlowlyForWhatItHasOnlyMissed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	r := newRig(t, 1)
	r.load(3 * time.Second)
	const batches, size = 24, 1 << 20
	r.nodes[0].Crowded = true
	for range batches {
		r.send(r.seal(size), span(1, 12)...)
	}
	repaired := func() int { return r.metric(0, "repaired_batches_total") }
	for repaired() == 0 {
		r.load(slotEvery)
	}
	r.load(time.Second)
	require.InEpsilon(t, leastMissedRate/size, repaired(), 0.25)
}

// It is not ready without those batches, but their certificates' signers all have them.
func TestANodeThatWasDownMakesUpForItOnlyWhileTheLogKeepsItsPace(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	r := newRig(t, 1)
	r.load(3 * time.Second)
	const batches, size = 96, 1 << 20
	r.nodes[0].Kill()
	for range batches {
		r.send(r.seal(size), span(1, 12)...)
	}
	r.load(time.Second)
	r.beat, r.nodes[0].Crowded = wire.MaxStretch*network.Params.SlotInterval(), true
	require.NoError(t, r.nodes[0].Start())
	repaired := func() int { return r.metric(0, "repaired_batches_total") }
	for repaired() == 0 {
		r.load(slotEvery)
	}
	r.load(time.Second)
	require.InEpsilon(t, leastMissedRate/size, repaired(), 0.25)
	r.beat = network.Params.SlotInterval()
	r.load(repairRamp + 2*time.Second)
	require.True(t, r.core(0).Ready(), "the least rate would take twice as long")
}
