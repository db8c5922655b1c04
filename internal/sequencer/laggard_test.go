package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// A line must carry each slot twice if the sequencer is sent it as it is made, and fetches it again. History is held up
// here, as it is on a line that has little to spare.
func TestALongCatchUpTakesEachSlotOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs over 4,096 slots")
	}
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	victim := c.sequencers[0]
	victim.Kill()
	c.Run(2 * time.Second)
	missed, live := int(c.gateway.follower.Head()), 0
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.History); ok && to == victim {
			return nil
		}
		if _, ok := m.(*wire.Proposal); ok && to == victim {
			live++
		}
		return m
	}
	c.start(victim)
	c.Run(45 * time.Second)
	c.tamper = nil
	c.awaitReady()
	twice := live + int(c.metric(victim, "fetched_slots_total")) - int(c.gateway.follower.Head())
	require.LessOrEqual(t, twice, 5*missed)
}

func TestALaggardThatTheQuorumComesToNeedIsSoonHeard(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	victim, live := c.sequencers[0], 0
	victim.Kill()
	c.Run(4 * time.Second)
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		switch m.(type) {
		case *wire.History:
			return nil
		case *wire.Proposal, *wire.Vote, *wire.VoteMACs:
			if to == victim {
				live++
			}
		}
		return m
	}
	c.start(victim)
	c.Run(500 * ms)
	live = 0
	c.Run(time.Second)
	require.Zero(t, live)
	c.sequencers[1].Kill()
	c.tamper = nil
	c.Run(2 * time.Second)
	require.Greater(t, c.slotsIn(time.Second), 80)
}
