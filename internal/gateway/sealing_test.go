package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// A timer with the slots' period, but not their phase, makes a certificate wait half an interval on average.
func TestBusyLaneSealsOnceASlotAndJustInTime(t *testing.T) {
	t.Parallel()
	const interval = 15 * time.Millisecond
	for _, skew := range []time.Duration{0, -40 * time.Millisecond, 67 * time.Millisecond} {
		t.Run(fmt.Sprint("clock off by ", skew), func(t *testing.T) {
			w := newWorld(t, func(g *wire.Genesis) { g.Params.SlotMicros = uint32(interval.Microseconds()) })
			w.Node(w.Network.Gateways().Nodes[0]).Skew = skew
			w.loadFully()
			w.stream(2*time.Second, interval/4, add(1))
			attempts := w.stream(200*interval, interval/7, add(1))
			w.commits(time.Second, attempts...)

			places := map[wire.Place]bool{}
			var ordering, saving []time.Duration
			for _, a := range attempts {
				u := a.last()
				places[u.Place] = true
				ordering, saving = append(ordering, u.Timing.Saved-u.Timing.Certified),
					append(saving, u.Timing.Saved-skew)
			}
			slices.Sort(ordering)
			slices.Sort(saving)
			t.Log(len(places), "batches; ordering", ordering[0], ordering[len(ordering)/2],
				"saved", saving[len(saving)/2], saving[len(saving)*99/100])
			require.InDelta(t, 200, len(places), 3)
			require.Less(t, ordering[len(ordering)/2]-ordering[0], interval/4)
			require.Less(t, ordering[len(ordering)*9/10]-ordering[0], interval/2, "few may miss their slot")
		})
	}
}

func TestSealingIsAsTimelyAfterHiccupsAndBesideWrongClocks(t *testing.T) {
	const interval = 15 * time.Millisecond
	w := newWorld(t, func(g *wire.Genesis) { g.Params.SlotMicros = uint32(interval.Microseconds()) })
	w.loadFully()
	typicalOrdering := func() time.Duration {
		attempts := w.stream(40*interval, interval/7, add(1))
		w.commits(time.Second, attempts...)
		var ordering []time.Duration
		for _, a := range attempts {
			ordering = append(ordering, a.last().Timing.Saved-a.last().Timing.Certified)
		}
		slices.Sort(ordering)
		return ordering[len(ordering)/2]
	}
	w.stream(time.Second, interval/4, add(1))
	before := typicalOrdering()

	sequencers := w.Network.Sequencers().Nodes
	for _, id := range sequencers {
		w.Node(id).Pause()
		w.stream(8*interval, interval/4, add(1))
		w.Node(id).Resume()
		w.stream(8*interval, interval/4, add(1))
	}
	require.InDelta(t, before, typicalOrdering(), float64(interval/10), "after the hiccups")

	gateway := w.Node(w.Network.Gateways().Nodes[0])
	gateway.Skew = interval / 2
	w.stream(10*interval, interval/4, add(1))
	require.InDelta(t, before, typicalOrdering(), float64(interval/10), "after the gateway's clock was set")

	for range 50 {
		w.Node(sequencers[0]).Do(func() {
			w.Node(sequencers[0]).Send(&wire.Clock{Time: wire.TimeOf(w.Now().Add(time.Hour + interval/2))}, gateway.ID)
		})
	}
	require.InDelta(t, before, typicalOrdering(), float64(interval/10), "after one sequencer's false readings")
}
