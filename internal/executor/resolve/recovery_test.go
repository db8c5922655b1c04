package resolve_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/traffic"
)

const (
	tightPerSlot = 64  // 4,000 a second
	threeSeconds = 187 // in slots
	forEver      = wire.Slot(math.MaxInt32)
)

// tightTraffic is that of workloads/tight-accounts.toml.
func tightTraffic(share float64) traffic.Config {
	c := peakTraffic()
	c.Users, c.UserSkew, c.Cards, c.Payments, c.Points = 100, 0, 1, 2, 2
	c.BundleShare, c.TightShare = 0.3, share
	return c
}

// latencies has the slots from order to outcome of each kind of submission. A valid one that aborts takes for ever,
// and so does any that gets no answer from its application.
type latencies map[string][]wire.Slot

func (l latencies) p99(kind string) int { return percentile(l[kind], 99) }

// phase runs some slots, and returns the latencies of what they ordered. These fill as the market goes on. Submissions
// with a leg on a chain that is cut off are left out.
func (m *market) phase(slots, perSlot int) latencies {
	l, first, last, earlier := latencies{}, m.slot+1, m.slot+wire.Slot(slots), m.ended
	cutOff := m.cutOff
	m.ended = func(chain wire.ChainID, plan *traffic.Plan, o *wire.Outcome) {
		if earlier != nil {
			earlier(chain, plan, o)
		}
		if o.Place.Slot < first || o.Place.Slot > last || chain != plan.Legs[0].Chain ||
			slices.ContainsFunc(plan.Legs, func(leg traffic.Leg) bool { return leg.Chain == cutOff }) {
			return
		}
		kind, took := "transactions", m.slot-o.Place.Slot
		switch {
		case !plan.Valid():
			kind = "others"
		case plan.Bundle():
			kind = "bundles"
		}
		if cause := o.Reason.Cause; cause != wire.Committed && (plan.Valid() || cause != wire.Failed) {
			took = forEver
		}
		l[kind] = append(l[kind], took)
	}
	for range slots {
		m.step(perSlot)
	}
	return l
}

func (m *market) drain() { m.phase(int(wire.DefaultParams().Deadline), 0) }

func logPhases(t *testing.T, phases ...latencies) {
	for _, kind := range []string{"transactions", "bundles", "others"} {
		text := ""
		for _, l := range phases {
			text += fmt.Sprintf(" %d/%d", percentile(l[kind], 50), l.p99(kind))
		}
		t.Logf("%s, p50/p99 in slots:%s", kind, text)
	}
}

// The log stops for 3 s, and then orders all that has piled up within a few slots.
func TestQueuesDrainAfterAStall(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.2, 0.35, 0.6} {
		for _, delay := range []wire.Slot{2, 3} {
			t.Run(fmt.Sprintf("tight share %v, reports take %d slots", share, delay), func(t *testing.T) {
				t.Parallel()
				const burst = 8
				m := newMarket(t, tightTraffic(share))
				m.delay = delay
				before := m.phase(threeSeconds, tightPerSlot)
				piled := m.phase(burst, threeSeconds*tightPerSlot/burst)
				m.phase(threeSeconds-burst, tightPerSlot)
				after := m.phase(2*threeSeconds, tightPerSlot)
				m.drain()
				logPhases(t, before, piled, after)
				for _, kind := range []string{"transactions", "bundles"} {
					require.LessOrEqual(t, after.p99(kind), before.p99(kind), kind)
					require.LessOrEqual(t, after.p99(kind), int(2*delay), kind)
				}
				require.Less(t, after.p99("others"), int(forEver), "the tight accounts' own calls get answers")
			})
		}
	}
}

func TestADeadChainDelaysNoBundleWithoutALegOnIt(t *testing.T) {
	t.Parallel()
	m := newMarket(t, tightTraffic(0.2))
	before := m.phase(threeSeconds, tightPerSlot)
	m.cutOff = 1
	during := m.phase(2*threeSeconds, tightPerSlot)
	m.cutOff = 0
	m.phase(threeSeconds, tightPerSlot)
	after := m.phase(threeSeconds, tightPerSlot)
	m.drain()
	logPhases(t, before, during, after)
	for _, kind := range []string{"transactions", "bundles"} {
		require.LessOrEqual(t, during.p99(kind), before.p99(kind), kind)
		require.LessOrEqual(t, after.p99(kind), before.p99(kind), kind)
	}
}
