package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

// slowChecks takes so long for each check of signatures that a leader's grace has room for one, and not for two in a row.
type slowChecks struct{ node.Env }

func (s slowChecks) Compute(_ time.Duration, work, done func()) {
	work()
	s.After(2200*time.Microsecond, done)
}

func TestCertificatesThatComeInTheGraceDoNotWaitForEachOthersChecks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, func(g *wire.Genesis) { g.Params.SteadySlots = true })
	for i, n := range c.sequencers {
		n.Kill()
		c.sequencers[i] = c.Add(n.ID, func(cfg node.Config) (node.Core, error) {
			cfg.Env = slowChecks{cfg.Env}
			return sequencer.Start(cfg)
		})
		c.start(c.sequencers[i])
		c.awaitReady()
	}
	var view wire.View
	var proposed int
	var missed []int // by block
	gateway := c.Node(c.gateway.cfg.Self)
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && p.Block.Header.View > view {
			view, proposed = p.Block.Header.View, proposed+len(p.Block.Body.Batches)
			missed = append(missed, c.gateway.sent-proposed)
			due := p.Block.Header.Time.Add(c.Network.Params.SlotInterval()).Std().Sub(c.Now())
			c.After(due, func() { gateway.Do(c.gateway.send) })
			c.After(due+ms/2, func() { gateway.Do(c.gateway.send) })
		}
		return m
	}
	c.await(5*time.Second, "blocks", func() bool { return len(missed) >= 60 })
	require.Equal(t, make([]int, 30), missed[30:60])
}
