package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestTheLogKeepsItsPaceWhenItNeedsASlowClockFromTheFirstSlot(t *testing.T) {
	t.Parallel()
	slotsWith := func(skew time.Duration) int {
		c := layOutCluster(t, 1, 4)
		c.sequencers[0].Skew = skew
		c.start(c.Nodes()...)
		c.sequencers[1].Kill()
		c.gateway.sending = true
		c.Run(3 * time.Second)
		return c.slotsIn(time.Second)
	}
	require.Greater(t, slotsWith(0), 80)
	var broken error
	if slots := slotsWith(-time.Second); slots <= 80 {
		broken = fmt.Errorf("%d slots in a second", slots)
	}
	knownbug.Shows(t, broken)
}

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
	var broken error
	if twice := live + int(c.metric(victim, "fetched_slots_total")) - int(c.gateway.follower.Head()); twice > 5*missed {
		broken = fmt.Errorf("it had missed %d slots, and was sent %d others twice", missed, twice)
	}
	knownbug.Shows(t, broken)
}
