package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer/consensus"
	"harborline.example/harborline/internal/testing/sim"
)

func (c *cluster) slotsIn(d time.Duration) int {
	before := c.gateway.follower.Head()
	c.Run(d)
	return int(c.gateway.follower.Head() - before)
}

func (c *cluster) timeouts() (sum float64) {
	for _, n := range c.sequencers {
		sum += c.metric(n, "nullify_votes_total", "timeout")
	}
	return sum
}

// proposers runs for a while, and counts the slots of each leader.
func (c *cluster) proposers(d time.Duration) []int {
	first, counts := len(c.gateway.headers), make([]int, len(c.sequencers))
	c.Run(d)
	for _, h := range c.gateway.headers[first:] {
		counts[c.leaders[h.Hash()]]++
	}
	return counts
}

func TestPaceFollowsTheWork(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	c.Run(time.Second)
	require.InDelta(t, 8, c.slotsIn(2*time.Second), 1, "idle")

	c.Run(30 * ms)
	c.gateway.send()
	c.await(10*ms, "a lone batch on an idle network", func() bool { return c.gateway.ordered == 1 })
	require.InDelta(t, 200, c.slotsIn(2*time.Second), 1, "while a bundle may be open")
	require.Equal(t, []wire.Slot{1}, c.gateway.reportAges, "relayed shares make the very next slot")
	require.Equal(t, []wire.ChainID{2}, c.gateway.headers[len(c.gateway.headers)-1].Lagging)

	c.Run(time.Second)
	require.InDelta(t, 8, c.slotsIn(2*time.Second), 1, "idle again, though a chain never reported")
	require.Zero(t, c.timeouts())
}

func TestAWaitForADeadlineBringsTheFullPace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	c.Run(time.Second)
	f := c.gateway.follower
	deadline := f.Head() + c.Network.Params.Deadline
	f.Wake(deadline)
	f.Expect(true)
	c.await(2600*ms, "the deadline", func() bool { return f.Head() >= deadline })
	f.Expect(false)
	c.Run(time.Second)
	require.InDelta(t, 8, c.slotsIn(2*time.Second), 1, "idle again")
	require.Zero(t, c.timeouts())
}

func TestTheBeatGrowsWhileCrowdedMachinesAreSlow(t *testing.T) {
	c := loaded(t)
	interval, usual := c.Network.Params.SlotInterval(), c.WorkTime
	beatWithSyncs := func(take time.Duration) time.Duration {
		c.WorkTime = take
		c.Run(3 * time.Second)
		return c.gateway.follower.Interval()
	}
	require.Equal(t, interval, beatWithSyncs(25*ms), "a longer beat does nothing for machines with room")
	for _, n := range c.sequencers[:3] {
		n.Crowded = true
	}
	require.Equal(t, interval, beatWithSyncs(25*ms), "and most have room")
	for _, n := range c.sequencers {
		n.Crowded = true
	}
	require.Equal(t, wire.MaxStretch*interval, beatWithSyncs(25*ms))
	require.Equal(t, interval, beatWithSyncs(usual))
	require.Zero(t, c.timeouts())
}

func TestARushUndoesTheStretchOfSteadySlots(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, func(g *wire.Genesis) { g.Params.SteadySlots = true })
	for _, n := range c.sequencers {
		n.Crowded = true
	}
	c.WorkTime, c.gateway.sending = 25*ms, true
	c.Run(2 * time.Second)
	c.gateway.sending = false
	interval := c.Network.Params.SlotInterval()
	require.Greater(t, c.gateway.follower.Interval(), 2*interval)
	c.gateway.cfg.Send(&wire.Rush{}, c.Network.Sequencers().Nodes...)
	slots := c.slotsIn(100 * interval)
	require.Greater(t, slots, 50)
	require.LessOrEqual(t, slots, 105, "and no more")
}

// The timeouts are long after slow views, and a short outage then takes votes that every member waits for.
func TestLostVotesCostNoLongTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	usual := c.WorkTime
	c.WorkTime, c.gateway.sending = 800*ms, true
	c.await(time.Minute, "long timeouts", func() bool {
		return !slices.ContainsFunc(c.sequencers, func(n *sim.Node) bool { return c.metric(n, "timeout_seconds") < 1 })
	})
	c.WorkTime, c.gateway.sending = usual, false
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.Kind == wire.Notarize {
			return nil
		}
		return m
	}
	c.Run(1200 * ms)
	c.tamper = nil
	require.Positive(t, c.slotsIn(600*ms))
}

func TestACrowdedBeatCoversTheReportsOnAThriftyTrain(t *testing.T) {
	c := loaded(t)
	for _, n := range c.Nodes() {
		n.Busy, n.Crowded = true, true
	}
	c.Run(time.Second)
	require.True(t, c.gateway.follower.Thrifty())
	require.Equal(t, c.Network.Params.SlotInterval(), c.gateway.follower.Interval(), "while votes are quick")
	c.WorkTime = 6 * ms
	c.Run(time.Second)
	require.Greater(t, c.gateway.follower.Interval(), 3*c.WorkTime)
}

func TestCommitteeOfOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.gateway.sending = true
	c.awaitProgress(time.Second)
	c.sequencers[0].Crash()
	c.start(c.sequencers[0])
	c.awaitProgress(2 * time.Second)
}

func TestDeadLeadersCostOneTimeoutAndAreTakenBack(t *testing.T) {
	c := loaded(t)
	next := int(c.metric(c.sequencers[0], "leader")) + 1
	dead := []*sim.Node{c.sequencers[next%7], c.sequencers[(next+1)%7]}
	dead[0].Kill()
	dead[1].Kill()
	require.Less(t, c.longestGap(500*ms), 150*ms)
	require.Less(t, c.longestGap(time.Second), 20*ms)

	c.start(dead...)
	c.awaitReady()
	c.Run(200 * ms)
	require.NotContains(t, c.proposers(200*ms), 0)
	require.Zero(t, c.metric(dead[0], "fallback_joins_total"))
}

func TestSlowLeaderIsRoutedAround(t *testing.T) {
	c := loaded(t)
	c.Distance = func(from, _ *sim.Node) time.Duration {
		if from == c.sequencers[4] {
			return 40 * ms
		}
		return 0
	}
	c.Run(time.Second)
	counts := c.proposers(time.Second)
	require.LessOrEqual(t, counts[4], 1)
	require.GreaterOrEqual(t, counts[0], 14)

	c.Distance = nil
	c.await(5*time.Second, "it to lead again", func() bool {
		return c.leaders[c.gateway.headers[len(c.gateway.headers)-1].Hash()] == 4
	})
}

// Its slices are not stale, but each is a few slots late.
func TestFollowersLeaveASequencerThatIsPassedOver(t *testing.T) {
	c := loaded(t)
	slow := c.Node(c.gateway.follower.Source())
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, proposes := m.(*wire.Proposal); proposes && from == slow {
			c.After(20*ms, func() { to.Deliver(from.ID, m) })
			return nil
		}
		return m
	}
	c.await(2*time.Second, "the gateway to leave it", func() bool { return c.gateway.follower.Source() != slow.ID })
	c.Run(2 * time.Second)
	require.NotEqual(t, slow.ID, c.gateway.follower.Source())
}

func TestBusyDisksCauseNoStormOfTimeouts(t *testing.T) {
	c := loaded(t)
	c.WorkTime = 120 * ms
	c.Run(5 * time.Second)
	require.Zero(t, c.timeouts())
	c.awaitProgress(2 * time.Second)
}

func TestTimeoutsFollowTheDelay(t *testing.T) {
	c := loaded(t)
	c.Conditions.Delay = 150 * ms
	c.Run(15 * time.Second)
	before := c.timeouts()
	c.Run(5 * time.Second)
	require.Equal(t, before, c.timeouts())
	c.awaitProgress(5 * time.Second)
}

func TestNoSlotIsFarAheadOfHonestClocks(t *testing.T) {
	c := loaded(t)
	c.sequencers[1].Skew, c.sequencers[2].Skew, c.sequencers[3].Skew = time.Hour, 90*ms, -30*ms
	for range 100 {
		c.Run(10 * ms)
		require.LessOrEqual(t, c.gateway.follower.Time().Std().Sub(c.Now()), consensus.ClockMargin)
	}
	require.Greater(t, c.slotsIn(time.Second), 85)
}

func TestLeaderWithForgedReceiptsGetsNoVote(t *testing.T) {
	c := loaded(t)
	liar, forged := c.sequencers[2], map[wire.View]bool{}
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Certificate); ok && to != liar {
			return nil
		}
		if p, ok := m.(*wire.Proposal); ok && from == liar && len(p.Receipts) > 0 {
			p.Receipts[0][0].Signature[0]++
			forged[p.Block.Header.View] = true
		}
		return m
	}
	c.Run(time.Second)
	require.NotEmpty(t, forged)
	require.False(t, slices.ContainsFunc(c.gateway.headers, func(h wire.BlockHeader) bool { return forged[h.View] }))
	c.tamper = nil
	c.awaitProgress(time.Second)
}

func TestALeaderThatMissedTheLastVotesIsNotWaitedForLong(t *testing.T) {
	c := loaded(t)
	c.sequencers[(int(c.metric(c.sequencers[0], "leader"))+2)%7].Pause()
	require.Less(t, c.longestGap(200*ms), 30*ms)
}
