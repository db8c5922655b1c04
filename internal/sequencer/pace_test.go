package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/consensus"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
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
		counts[int(h.View)%len(counts)]++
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

func TestSlotsStretchWhileVotesAreSlow(t *testing.T) {
	c := loaded(t)
	syncs := func(take time.Duration) {
		c.WorkTime = take
		c.Run(3 * time.Second)
	}
	usual := c.WorkTime
	syncs(12 * ms)
	require.InDelta(t, 70, c.slotsIn(time.Second), 7, "machines with room wait only for the votes themselves")
	for _, n := range c.sequencers {
		n.Crowded = true
	}
	syncs(12 * ms)
	require.InDelta(t, 40, c.slotsIn(time.Second), 7, "up to three times the interval")
	syncs(usual)
	require.InDelta(t, 100, c.slotsIn(time.Second), 1)
	require.Zero(t, c.timeouts())
}

func TestALeaderWaitsBrieflyForASteadyGateway(t *testing.T) {
	c := loaded(t)
	for range 40 {
		c.gateway.send()
		c.Run(5 * ms)
	}
	c.gateway.sending = false
	c.await(time.Second, "the last batch", func() bool { return len(c.gateway.pending) == 0 })
	var late []time.Duration
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && len(p.Block.Body.Batches) == 0 && to.ID.Index == (from.ID.Index+1)%7 {
			late = append(late, c.Now().Sub(p.Block.Header.Time.Std()))
		}
		return m
	}
	require.InDelta(t, 50, c.slotsIn(500*ms), 1, "grace does not add up")
	require.InDelta(t, 4*ms, late[0], float64(ms), "the first block without its batch")
	require.Less(t, late[len(late)-1], ms, "it is no longer expected")
}

func TestABatchThatMissesItsSlotMakesNoFurtherOneMiss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7, func(g *wire.Genesis) { g.Params.SteadySlots = true })
	interval, g := c.Network.Params.SlotInterval(), c.gateway
	g.send()
	c.Run(20 * interval)
	// Each certificate comes a moment after its block is due, and one in ten after the grace is over too.
	due := g.follower.Time().Std().Add(3 * interval)
	for i := range 100 {
		at := due.Add(time.Duration(i)*interval + interval/10)
		if i < 20 {
			at = at.Add(-interval / 3)
		} else if i%10 == 0 {
			at = at.Add(interval / 3)
		}
		c.After(at.Sub(c.Now()), func() { c.Node(g.cfg.Self).Do(g.send) })
	}
	missed := map[uint64]bool{}
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok {
			for _, batch := range p.Block.Body.Batches {
				if h := &batch.Header; p.Block.Header.Time.Std().Sub(due) >= time.Duration(h.Sequence)*interval {
					missed[h.Sequence] = true
				}
			}
		}
		return m
	}
	c.await(2*time.Second, "all batches", func() bool { return g.ordered == 101 })
	require.Len(t, missed, 8)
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
		return c.gateway.headers[len(c.gateway.headers)-1].View%7 == 4
	})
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
