package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// besideACensor runs a test where the first seat is deaf to some messages, and leads well in every other way.
func besideACensor(t *testing.T, ignores func(wire.Message) bool, test func(c *cluster)) {
	for _, far := range []bool{false, true} {
		for _, censors := range []bool{false, true} {
			t.Run(fmt.Sprintf("far=%v,censors=%v", far, censors), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 1, 7, governed)
				c.gateway.sending = true
				if c.Run(300 * ms); far {
					c.spreadOut()
				}
				c.tamper = func(_, to *sim.Node, m wire.Message) wire.Message {
					if censors && to == c.sequencers[0] && ignores(m) {
						return nil
					}
					return m
				}
				test(c)
			})
		}
	}
}

// It could otherwise keep the admins from replacing it.
func TestALeaderThatLastsKeepsNoChangeOutOfTheLog(t *testing.T) {
	t.Parallel()
	besideACensor(t, func(m wire.Message) bool { _, is := m.(*wire.SignedChange); return is }, func(c *cluster) {
		honest := c.sequencers[1]
		epoch := honest.Learnt().Epoch()
		for range 70 {
			c.proposeHandover()
			if c.RunUntil(time.Second, func() bool { return honest.Learnt().Epoch() > epoch }) {
				return
			}
		}
		c.t.Fatalf("the change is not in the log; blocks by seat in a further second: %v", c.proposers(time.Second))
	})
}

// Each restart would otherwise take a vote away for good.
func TestALeaderThatLastsKeepsNoRestartedSequencerFromSigning(t *testing.T) {
	t.Parallel()
	besideACensor(t, func(m wire.Message) bool { ask, is := m.(*wire.AskViews); return is && ask.Joining }, func(c *cluster) {
		restarted := c.sequencers[4]
		restarted.Kill()
		c.start(restarted)
		c.awaitSigning(70*time.Second, restarted)
	})
}
