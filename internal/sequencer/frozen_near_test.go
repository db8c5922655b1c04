package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

// A frozen member still has a round trip. If the near ones counted it into their reach, they would keep the rules of one data centre,
// and refuse the successor that each far leader names.
func TestAFrozenSequencerCostsNoMoreThanADeadOneBesideTwoFarOnes(t *testing.T) {
	t.Parallel()
	const span = 5 * time.Second
	slotsAfter := func(fault func(*cluster)) int {
		c := newCluster(t, 1, 7)
		isFar := func(id wire.NodeID) bool { return id == c.sequencers[1].ID || id == c.sequencers[3].ID }
		c.gateway.sending, c.Apart = true, func(a, b wire.NodeID) time.Duration {
			if isFar(a) == isFar(b) {
				return 0
			}
			return 75 * ms
		}
		c.Run(2 * time.Second)
		fault(c)
		c.Run(span) // to find out whom to skip
		return c.slotsIn(span)
	}
	dead := slotsAfter(func(c *cluster) { c.sequencers[5].Kill() })
	require.Greater(t, dead, int(span/(20*ms)), "a dead one costs less than half of the slots")
	require.Greater(t, slotsAfter(func(c *cluster) { c.sequencers[5].Pause() }), dead*9/10)
}
