package sequencer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/knownbug"
	"harborline.example/harborline/internal/testing/sim"
)

// voteUnseen has some sequencers alone see a view's notarization. They vote to finalize it, which no peer hears, and all lose their power.
// The votes for that view's block stay lost. It returns the view, and the voters' disks from before their votes.
func (c *cluster) voteUnseen(voters ...*sim.Node) (view wire.View, old []*sim.Disk) {
	c.gateway.sending = true
	c.Run(300 * ms)
	first := c.gateway.headers[len(c.gateway.headers)-1].View + 8
	finalizes := map[*sim.Node]bool{}
	var held []func()
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Vote:
			b := m.Ballot
			if view == 0 && b.View >= first && b.Kind == wire.Notarize {
				view = b.View
			}
			if view == 0 || b.View < view {
				return m
			}
			finalizes[from] = finalizes[from] || b.Kind == wire.Finalize
			if b.View == view && b.Kind == wire.Notarize && slices.Contains(voters, to) {
				held = append(held, func() { to.Do(func() { to.Core.Receive(from.ID, m) }) })
			}
			return nil
		case *wire.Views:
			return nil
		}
		return m
	}
	c.await(time.Second, "all votes for a block", func() bool { return len(held) >= len(voters)*(len(c.sequencers)-1) })
	for _, n := range voters {
		old = append(old, n.Backup())
	}
	for _, deliver := range held {
		deliver()
	}
	c.await(time.Second, "the votes to finalize", func() bool { return !slices.ContainsFunc(voters, func(n *sim.Node) bool { return !finalizes[n] }) })
	for _, n := range c.sequencers {
		n.Crash()
	}
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.Kind == wire.Notarize && v.Ballot.View == view {
			return nil
		}
		return m
	}
	return view, old
}

// nullifiesBesideTwoWhoMayFinalize starts all seven. Two answer the first, and then freeze before they vote. With the first one's lost vote and
// two liars, those could still finalize the view. It reports whether the first helps to nullify it.
func (c *cluster) nullifiesBesideTwoWhoMayFinalize(view wire.View) (nullifies bool) {
	victim, slow, lose := c.sequencers[0], c.sequencers[1:3], c.tamper
	answered := map[*sim.Node]bool{}
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Views:
			if to == victim && slices.Contains(slow, from) && !answered[from] {
				answered[from] = true
				c.After(0, from.Pause)
			} else if slices.Contains(slow, to) && !answered[to] { // so it does not sign yet
				return nil
			}
		case *wire.Vote:
			nullifies = nullifies || (from == victim && m.Ballot == wire.Ballot{Kind: wire.Nullify, View: view})
		}
		return lose(from, to, m)
	}
	c.start(c.sequencers...)
	c.Run(10 * time.Second)
	require.Len(c.t, answered, 2)
	c.tamper = lose
	for _, n := range slow {
		n.Resume()
	}
	return nullifies
}

func TestASequencerThatLostItsDiskDoesNotNullifyAViewThatItsLostVoteMayFinalize(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	view, _ := c.voteUnseen(c.sequencers[0])
	c.wipe(c.sequencers[0])
	require.False(t, c.nullifiesBesideTwoWhoMayFinalize(view))
	c.awaitProgress(5 * time.Second)
	c.awaitReady()
}

// It sees just what it would after a blackout a moment earlier, with two peers dead for good. The log must go on then.
func TestASequencerOnAnOldDiskDoesNotNullifyAViewThatItsLostVoteMayFinalize(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	c.liars[c.sequencers[0].ID] = true // or the harness would end the test
	view, old := c.voteUnseen(c.sequencers[0])
	c.sequencers[0].Rewind(old[0])
	var broken error
	if c.nullifiesBesideTwoWhoMayFinalize(view) {
		broken = errors.New("it has voted both to finalize and to nullify a view")
	}
	c.awaitProgress(5 * time.Second)
	knownbug.Shows(t, broken)
}

func TestTheLogGoesOnAtOnceAfterABlackoutThatTakesSomeDisks(t *testing.T) {
	t.Parallel()
	for lost := 1; lost <= 6; lost++ {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, uint64(lost), 7)
			emptied := c.sequencers[:lost]
			c.voteUnseen(emptied[:min(lost, 4)]...) // five would be a quorum
			for _, n := range emptied {
				c.wipe(n)
			}
			c.start(c.sequencers...)
			c.awaitProgress(2 * time.Second)
			c.awaitReady()

			// Those who are ready know their votes again.
			kill(c.sequencers...)
			c.start(c.sequencers[:5]...)
			c.awaitProgress(5 * time.Second)
		})
	}
}

func TestASequencerThatRestartsJustPastItsForgottenViewsStillKeepsOutOfThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	emptied := c.sequencers[:2]
	c.voteUnseen(emptied...)
	for _, n := range emptied {
		c.wipe(n)
	}
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.Kind != wire.Nullify {
			return nil
		}
		return m
	}
	c.start(c.sequencers...)
	c.await(5*time.Second, "all to sign", func() bool { return c.signers(c.sequencers...) == 4 })
	c.Run(100 * ms)
	require.False(t, emptied[0].Core.Ready())

	c.sequencers[3].Kill()
	c.restart(emptied[0])
	c.Run(5 * time.Second)
	require.Zero(t, c.signers(emptied[0]))
	c.tamper = nil
	c.start(c.sequencers[3])
	c.awaitProgress(10 * time.Second)
}

// It alone has seen the hand-over final, and has given up the next epoch's first view, before it and another lose their disks.
func TestASequencerThatLostItsDiskAlsoKeepsOutOfTheFirstViewsAfterAHandover(t *testing.T) {
	t.Parallel()
	c := governedCluster(t, 1)
	witness, votedOn := c.sequencers[0], false
	var proposed wire.View
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if proposed == 0 && len(m.Block.Body.Changes) > 0 {
				proposed = m.Block.Header.View
			}
		case *wire.Vote:
			votedOn = votedOn || (m.Ballot.View.Epoch() > 0 && m.Ballot.Kind == wire.Nullify)
			if proposed != 0 && m.Ballot.View >= proposed && m.Ballot.Kind == wire.Finalize && to != witness {
				return nil
			}
		}
		if from == witness && from.Learnt().Epoch() > 0 {
			return nil
		}
		return m
	}
	registry := witness.Network.Clone()
	c.proposeHandover()
	c.await(5*time.Second, "a vote in the next epoch", func() bool { return votedOn })
	for _, n := range c.sequencers {
		n.Crash()
	}
	c.wipe(witness)
	c.wipe(c.sequencers[1])
	witness.Network, c.tamper = registry, nil
	c.Run(time.Second)
	c.start(c.sequencers...)
	c.await(5*time.Second, "the hand-over", func() bool { return c.sequencers[2].Learnt().Epoch() > 0 })

	known := c.sequencers[2].Learnt()
	c.sequencers[3].Kill()
	c.Node(c.Network.Storage().Nodes[0]).Teach(known)
	c.sequencers[3] = c.Add(c.sequencers[3].ID, sequencer.Start)
	c.sequencers[3].Key, c.sequencers[3].Network = successorKey, known.Clone()
	c.start(c.sequencers[3])
	c.awaitProgress(10 * time.Second)
	c.awaitReady()
}

// If two of the four others lie, they could still finalize the view with that one and the two lost votes.
func TestTwoEmptiedSequencersGoOnBesideOneThatAnswersAndCannotVote(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	var log strings.Builder
	c.Log, c.gateway.sending = &log, true
	hung := c.sequencers[6]
	hung.WorkTime = time.Hour
	c.Run(300 * ms)
	for _, n := range c.sequencers[:2] {
		c.wipe(n)
	}
	c.start(c.sequencers...)
	c.Run(time.Second)
	head := c.gateway.follower.Head()
	c.Run(5 * time.Second)
	var broken error
	if c.gateway.follower.Head() == head {
		broken = errors.New("the log stands, though all have answered")
		require.Equal(t, 2, strings.Count(log.String(), "waits for a vote of sequencer:6:"), log.String())
	}
	hung.WorkTime = 0
	c.restart(hung)
	c.awaitProgress(5 * time.Second)
	knownbug.Shows(t, broken)
}
