package sequencer_test

import (
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

var seeds = flag.Uint64("seeds", 12, "how many random schedules to run")

// Replay one with -run 'TestRandomSchedules/^17$' -seeds 18.
func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed)
		})
	}
}

// In these a node loses its disk while too few sign, and no peer has its last votes.
func TestSchedulesThatOnceBroughtASecondVote(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{140, 424, 470, 506} {
		runSchedule(t, seed)
	}
}

func TestSeedReplays(t *testing.T) {
	t.Parallel()
	require.Equal(t, runSchedule(t, 1), runSchedule(t, 1))
}

// runSchedule strikes at random. Odd seeds have as many twins as may lie; even ones have old and empty disks.
func runSchedule(t *testing.T, seed uint64, prepare ...func(*cluster)) uint64 {
	c := newCluster(t, seed, []int{7, 4}[seed/2%2])
	for _, step := range prepare {
		step(c)
	}
	c.gateway.sending = true
	c.Conditions.Loss, c.Conditions.Duplicate, c.Conditions.Reorder = c.Rand.Float64()/8, 0.02, 0.05
	if seed%2 == 1 {
		for _, n := range c.sequencers[:c.Network.Sequencers().Absent] {
			twin := c.Add(n.ID, sequencer.Start)
			c.liars[n.ID], c.sequencers = true, append(c.sequencers, twin)
			c.start(twin)
		}
	}
	for range 12 {
		n := c.sequencers[c.Rand.IntN(len(c.sequencers))]
		switch kind := c.Rand.IntN(8); {
		case kind < 2:
			c.partition()
		case kind == 2:
			n.CrashAtSync()
		case kind == 3:
			c.restart(c.sequencers...)
		case kind == 4:
			n.Pause()
			c.After(c.Upto(500*ms), n.Resume)
		case kind == 5:
			n.Skew, n.WorkTime = c.Upto(80*ms)-40*ms, c.Upto(20*ms)
		case seed%2 == 0:
			c.loseDisk(n)
		}
		c.Run(c.Upto(300 * ms))
		c.start(c.sequencers...)
	}
	c.tamper, c.Conditions.Loss = nil, 0
	c.Run(500 * ms)
	for _, n := range c.sequencers {
		require.NoError(t, n.Err)
	}
	c.start(c.sequencers...)
	c.awaitReady()
	c.awaitProgress(5 * time.Second)
	return c.Trace()
}

// partition splits the sequencers at random, and half of the time cuts only one direction.
func (c *cluster) partition() {
	side, oneWay := map[*sim.Node]int{}, c.Chance(0.5)
	for _, n := range c.sequencers {
		side[n] = 1 + c.Rand.IntN(2)
	}
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if a, b := side[from], side[to]; (a == 1 && b == 2) || (a == 2 && b == 1 && !oneWay) {
			return nil
		}
		return m
	}
}

// loseDisk wipes or rewinds a node, and lets it join again before the next fault.
func (c *cluster) loseDisk(n *sim.Node) {
	old := n.Backup()
	c.Run(c.Upto(300 * ms))
	if c.tamper = nil; c.Chance(0.5) {
		c.wipe(n)
	} else {
		n.Rewind(old)
	}
	// A vote that was cast ahead can outlive its disk and its peers' memory. That is excused only after a fallback.
	lost := maps.Clone(c.votes)
	c.excuse = func(member uint8) {
		if c.Apart != nil && member == n.ID.Index && lost != nil && c.metric(n, "fallback_joins_total") > 0 {
			maps.DeleteFunc(c.votes, func(key voteKey, _ sig.Hash) bool {
				_, before := lost[key]
				return before && key.member == member
			})
			lost = nil
		}
	}
	c.await(10*time.Second, "it to join", func() bool {
		c.start(c.sequencers...)
		return n.Up() && n.Core.Ready()
	})
}

func TestTwinLeadersSplitTheVotersButNotTheLog(t *testing.T) {
	c := loaded(t)
	twins := map[*sim.Node]bool{}
	for _, n := range c.sequencers[:2] {
		twin := c.Add(n.ID, sequencer.Start)
		twin.Skew, twins[twin], c.liars[n.ID] = 20*ms, true, true
		c.start(twin)
	}
	proposed, equivocations := map[wire.View]wire.BlockHeader{}, 0
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proposal); ok && c.liars[from.ID] {
			if other, ok := proposed[p.Block.Header.View]; ok && other.Hash() != p.Block.Header.Hash() {
				equivocations++
			}
			proposed[p.Block.Header.View] = p.Block.Header
		}
		if c.liars[from.ID] && to.ID.Role == wire.RoleSequencer && twins[from] != (twins[to] || to.ID.Index > 4) {
			return nil
		}
		return m
	}
	c.Run(2 * time.Second)
	require.Positive(t, equivocations)
	c.awaitProgress(time.Second)
}
