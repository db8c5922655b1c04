package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Not every train has a report, and one without any says nothing new of the executors.
func TestTheBeatGrowsWhenOnlyTheExecutorsAreCrowded(t *testing.T) {
	c := loaded(t)
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if share, ok := m.(*wire.ReportShare); ok {
			share.Crowded = true
		}
		return m
	}
	c.WorkTime = 25 * ms
	c.Run(3 * time.Second)
	require.Equal(t, wire.MaxStretch*c.Network.Params.SlotInterval(), c.gateway.follower.Interval())
}

// Their round trip is under a slot, so they are not far. A slot is final in less than the two round trips that are allowed for the links.
func TestCrowdedMachinesThatKeepUpDoNotStretchSlotsForBeingSomeWayApart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.Apart = func(a, b wire.NodeID) time.Duration {
		if a == b {
			return 0
		}
		return 4 * ms
	}
	c.WorkTime, c.gateway.sending = ms/10, true
	c.Run(time.Second)
	for _, n := range c.sequencers {
		n.Crowded = true
	}
	c.Run(2 * time.Second)
	require.Equal(t, c.Network.Params.SlotInterval().Seconds(), c.metric(c.sequencers[0], "slot_interval_seconds"))
}
