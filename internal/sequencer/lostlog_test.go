package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

// The other three are a quorum, so one liar should stop nothing.
func TestALiarWithALostFinalizationDoesNotStopARestoredLog(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	restore := c.backUp()
	c.Run(8 * time.Second)
	liar, others := c.sequencers[3], c.sequencers[:3]
	var lost *wire.Views
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if views, ok := m.(*wire.Views); ok && from == liar {
			lost = views
		}
		return m
	}
	others[0].Kill()
	c.start(others[0]) // it asks, and the liar keeps its answer
	c.awaitReady()
	require.NotNil(t, lost)
	kept := slices.IndexFunc(lost.Decisions, func(d wire.Decision) bool { return d.Ballot.Kind == wire.Finalize })
	require.GreaterOrEqual(t, kept, 0)
	c.tamper = nil
	restore()
	c.Run(time.Second)
	c.liars[liar.ID] = true

	// goesOn has the liar answer one that restarts. It tells of the lost log's last slot, or of the restored one's.
	goesOn := func(ofLostLog bool) bool {
		told := 0
		c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
			views, ok := m.(*wire.Views)
			if !ok || from != liar {
				return m
			}
			lie := *views
			if ofLostLog {
				lie = *lost
			}
			told, lie.Nonce, lie.Decisions = told+1, views.Nonce, lost.Decisions[kept:kept+1]
			return &lie
		}
		for _, n := range others {
			n.Kill()
			c.start(n)
			c.Run(time.Second)
		}
		require.Positive(t, told)
		c.tamper = nil
		slot := c.metric(others[0], "slot")
		c.Run(3 * time.Second)
		for _, n := range others {
			require.NoError(t, n.Err)
		}
		return c.metric(others[0], "slot") > slot
	}
	require.True(t, goesOn(true), "an answer that shows its log is ignored")
	var broken error
	if !goesOn(false) {
		require.Greater(t, c.metric(others[0], "view"), float64(lost.Decisions[kept].Ballot.View))
		broken = fmt.Errorf("the restored log stands at slot %v, in view %v", c.metric(others[0], "slot"), c.metric(others[0], "view"))
	}
	knownbug.Shows(t, broken)
}

func TestASequencerThatARestoreLeftOutStopsNoFollower(t *testing.T) {
	t.Parallel()
	// stop returns what stops a follower of the restored log that restarts so long after the newer sequencer, and asks it first.
	stop := func(after time.Duration) error {
		c := governedCluster(t, 1)
		restore := c.backUp()
		c.Run(2 * time.Second)
		newer := c.sequencers[1]
		restore(newer)
		var f *follower.Follower
		var read follower.Mark
		reader := c.Add(c.Network.Gateways().Nodes[1], func(cfg node.Config) (node.Core, error) {
			f = follower.New(cfg, follower.Options{After: read.Slot, Mark: read, EverySlot: true, Deliver: func(*wire.ProvenSlice) {}})
			require.Equal(t, newer.ID, f.Source())
			return standIn{f}, nil
		})
		c.start(reader)
		c.Run(2 * time.Second)
		read = f.Mark()
		require.Positive(t, read.Slot)
		reader.Kill()

		c.liars[newer.ID] = true
		c.Distance = func(from, to *sim.Node) time.Duration { // the follower is nearer to it than its peers are
			if to == newer && from != reader {
				return 40 * ms
			}
			return 0
		}
		c.start(newer)
		c.Run(after)
		c.start(reader)
		c.Run(2 * time.Second)
		require.ErrorIs(t, newer.Err, follower.ErrSecondLog)
		require.Equal(t, 3, c.signers(c.sequencers[0], c.sequencers[2], c.sequencers[3]))
		if reader.Err == nil {
			require.Greater(t, f.Head(), read.Slot)
		}
		return reader.Err
	}
	require.NoError(t, stop(time.Second), "by then the sequencer has stopped")
	broken := stop(0)
	if broken != nil {
		require.ErrorIs(t, broken, follower.ErrSecondLog)
	}
	knownbug.Shows(t, broken)
}

// The successor, which is not in the backup, introduces itself with the lost hand-over.
func TestALostHandoverDoesNotStopANodeThatHasYetToReadTheRestoredLog(t *testing.T) {
	c, known := restoredBeforeAHandover(t)
	c.start(c.sequencers...)
	c.awaitReady()
	c.Run(4 * time.Second)
	executors := c.Network.Executors(1).Nodes
	early, late := c.Node(executors[0]), c.Node(executors[1])
	introduce := func(n *sim.Node) { n.Do(func() { node.Teach(n.Core, n.Learnt(), known) }) }
	c.start(early, late)
	introduce(late)
	c.Run(4 * time.Second)
	introduce(early)
	c.Run(4 * time.Second)
	require.Equal(t, 4, c.signers(c.sequencers...))
	require.NoError(t, early.Err, "it had read a slot")
	require.Zero(t, early.Learnt().Epoch())
	if late.Err != nil {
		require.ErrorIs(t, late.Err, follower.ErrSecondLog)
		require.ErrorContains(t, late.Err, wire.ForgetChanges)
	} else {
		require.Zero(t, late.Learnt().Epoch())
	}
	knownbug.Shows(t, late.Err)
}
