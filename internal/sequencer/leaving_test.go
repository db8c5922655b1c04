package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
)

func TestASequencerThatIsToldToStopCostsNoView(t *testing.T) {
	for _, far := range []bool{false, true} {
		for seat := range 7 {
			t.Run(fmt.Sprint(far, seat), func(t *testing.T) {
				c := loaded(t)
				if far {
					c.spreadOut()
				}
				n, settled, first := c.sequencers[seat], false, len(c.gateway.headers)-1
				n.Do(func() { node.Settle(n.Core, func() { settled = true }) })
				c.await(time.Second, "the hand-over", func() bool { return settled })
				require.NotEqual(t, n.ID, c.gateway.follower.Source())
				n.Kill()
				c.Run(time.Second)
				c.awaitProgress(time.Second)
				from, to := c.gateway.headers[first], c.gateway.headers[len(c.gateway.headers)-1]
				require.EqualValues(t, to.Slot-from.Slot, to.View-from.View, "every view has made a slot")
			})
		}
	}
}

func TestASequencerThatHasLeftLeadsAgainOnceItIsBack(t *testing.T) {
	c := loaded(t)
	n, settled := c.sequencers[3], false
	n.Do(func() { node.Settle(n.Core, func() { settled = true }) })
	c.await(time.Second, "the hand-over", func() bool { return settled })
	n.Kill()
	c.start(n)
	c.awaitReady()
	c.Run(200 * ms)
	require.NotContains(t, c.proposers(200*ms), 0)
}
