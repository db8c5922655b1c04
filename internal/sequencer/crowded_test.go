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
