package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// A final read goes ahead once a quorum's tips are no newer than its gateway's slot. Here a slot is final, two of its
// three voters lose their disks, and a power cut takes the finalization from the third.
func TestTipsCoverAFinalSlotThatAllSequencersHaveForgotten(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.Run(300 * ms)
	witness, bystander, emptied := c.sequencers[0], c.sequencers[1], c.sequencers[2:]
	var slot float64
	withheld := c.gateway.headers[len(c.gateway.headers)-1].View + 8
	c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Vote:
			b := m.Ballot
			if b.View > withheld || (b.View == withheld && (to == bystander || (b.Kind == wire.Finalize && to != witness))) {
				return nil
			}
		case *wire.Views:
			if to == bystander {
				return nil
			}
		case *wire.Proposal:
			if m.Block.Header.View == withheld {
				slot = float64(m.Block.Header.Slot)
			}
		}
		return m
	}
	c.await(time.Second, "the slot to be final", func() bool { return c.metric(witness, "slot") == slot })
	witness.Crash()
	bystander.Crash()
	for _, n := range emptied {
		n.Wipe()
	}

	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.Kind != wire.Nullify { // they are slower than the read
			return nil
		}
		return m
	}
	c.start(c.sequencers...)
	c.await(5*time.Second, "all to sign", func() bool { return c.signers(c.sequencers...) == 4 })
	require.Less(t, c.metric(witness, "slot"), slot)
	c.gateway.answers = nil
	c.gateway.cfg.Send(&wire.AskTip{}, c.Network.Sequencers().Nodes...)
	c.Run(10 * ms)
	var tips []wire.View
	for _, m := range c.gateway.answers {
		tips = append(tips, m.(*wire.Tip).View)
	}
	slices.Sort(tips)
	require.Len(t, tips, 4)
	require.GreaterOrEqual(t, tips[c.Network.Sequencers().Quorum-1], withheld, tips)
	c.tamper = nil
	c.awaitProgress(5 * time.Second)
}
