package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// A frozen member still has a round trip, so the near ones count it into their reach, and keep the rules of one data centre. They
// then refuse the successor that each far leader names, and nobody is blamed for that.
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
	var broken error
	if frozen := slotsAfter(func(c *cluster) { c.sequencers[5].Pause() }); frozen < dead/2 {
		broken = fmt.Errorf("the log makes %d slots in %v, and %d if that sequencer is dead", frozen, span, dead)
	}
	knownbug.Shows(t, broken)
}
