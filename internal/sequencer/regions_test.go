package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

const hop = 40 * ms

// spreadOut puts the sequencers into regions in pairs, and every other node into the region of its index.
func (c *cluster) spreadOut() {
	region := func(id wire.NodeID) uint8 {
		if id.Role == wire.RoleSequencer {
			return id.Index / 2
		}
		return id.Index
	}
	c.Apart = func(a, b wire.NodeID) time.Duration {
		if region(a) == region(b) {
			return 0
		}
		return hop
	}
	c.Run(4 * time.Second)
}

func TestSlotsKeepTheirPaceAcrossRegions(t *testing.T) {
	c := loaded(t)
	c.spreadOut()
	before, reports := c.timeouts(), len(c.gateway.reportAges)
	interval := c.Network.Params.SlotInterval()
	require.Greater(t, c.slotsIn(2*time.Second), int(2*time.Second/interval)*2/3)
	require.Less(t, c.longestPause(2*time.Second), 2*interval, "the lead does not travel")
	require.Equal(t, before, c.timeouts())
	require.Less(t, c.gateway.follower.Source().Index, uint8(2), "the gateway follows a sequencer of its region")
	require.LessOrEqual(t, slices.Max(c.gateway.reportAges[reports:]), wire.Slot(4*hop/interval+2),
		"three hops for a slot to be final, and one for its report to reach the leader")
}

func TestLosingARegionCostsItsTimeoutsOnce(t *testing.T) {
	for region := range 4 {
		t.Run(fmt.Sprint(region), func(t *testing.T) {
			c := loaded(t)
			c.spreadOut()
			for _, n := range c.sequencers[2*region : min(2*region+2, 7)] {
				n.Isolated = true
			}
			require.Less(t, c.longestGap(2*time.Second), 750*ms)
			c.Run(time.Second)
			require.Less(t, c.longestPause(2*time.Second), 2*hop)
			c.awaitProgress(time.Second)
		})
	}
}

func TestRandomSchedulesAcrossRegions(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed, (*cluster).spreadOut)
		})
	}
}
