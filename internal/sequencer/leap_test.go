package sequencer_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const gapPath = sim.Dir + "/" + node.GapFile

func hasGap(n *sim.Node) bool {
	_, err := n.Disk.FS.Stat(gapPath)
	return err == nil
}

// withholdThePast drops every request for slots that are not among the last few pages now.
func (c *cluster) withholdThePast() {
	recent := c.gateway.follower.Head() - 2*64
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskHistory); ok && ask.From < recent {
			return nil
		}
		return m
	}
}

func (c *cluster) empty(n *sim.Node) {
	n.Wipe()
	c.start(n)
}

func (c *cluster) awaitSigning(limit time.Duration, nodes ...*sim.Node) {
	c.t.Helper()
	c.await(limit, "them to sign", func() bool { return c.Elapsed()%(50*ms) < ms && c.signers(nodes...) == len(nodes) })
}

func (c *cluster) fitnessOf(n *sim.Node) wire.Fitness {
	c.gateway.answers = nil
	c.gateway.cfg.Send(&wire.AskFitness{Slot: 1}, n.ID)
	c.Run(50 * ms)
	at := slices.IndexFunc(c.gateway.answers, func(m wire.Message) bool { _, is := m.(*wire.Fitness); return is })
	return *c.gateway.answers[at].(*wire.Fitness)
}

// requireWholeAlone stops the node's peers, and reads the whole log from it.
func (c *cluster) requireWholeAlone(n *sim.Node) {
	c.t.Helper()
	c.gateway.sending = false
	c.Run(time.Second)
	kill(slices.DeleteFunc(slices.Clone(c.sequencers), func(peer *sim.Node) bool { return peer == n })...)
	require.Equal(c.t, c.gateway.sent, c.readAll(n, 2, c.gateway.follower.Head()))
}

func aged(t *testing.T, sequencers int) *cluster {
	c := newCluster(t, 1, sequencers, governed)
	c.gateway.sending = true
	c.await(time.Minute, "some pages", func() bool { return c.gateway.follower.Head() > 8*64 })
	return c
}

func TestAnEmptiedSequencerVotesWithoutThePastAndSaysThatItLacksIt(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	victim := c.sequencers[0]
	c.withholdThePast()
	c.empty(victim)
	for range 2 {
		c.await(2*time.Second, "it to be ready", victim.Core.Ready)
		require.Equal(t, wire.Fitness{Backfilling: true, Knows: wire.NewestRules}, c.fitnessOf(victim))
		require.True(t, ask[*wire.LogState](c, victim, new(wire.AskLogState)).Lacks)
		require.Nil(t, ask[*wire.LogState](c, victim, &wire.AskLogState{Slot: 70}).Tip)
		require.GreaterOrEqual(t, c.metric(victim, "gap_slots"), 6*64.0)
		require.Zero(t, c.metric(victim, "damaged_pages"))
		c.restart(victim)
	}
	c.awaitSigning(time.Second, victim)
	c.sequencers[1].Kill()
	c.awaitProgress(2 * time.Second)
	c.await(5*time.Second, "it to see that too few have the past", func() bool { return !victim.Core.Ready() })

	c.tamper = nil
	c.awaitReady()
	require.Equal(t, wire.Fitness{Fit: true, Knows: wire.NewestRules}, c.fitnessOf(victim))
	c.requireWholeAlone(victim)
}

func TestSequencersThatAreEmptiedInTurnAsEachIsReadyLoseNoSlot(t *testing.T) {
	t.Parallel()
	c := aged(t, 7)
	mostGaps := 0
	for _, n := range c.sequencers {
		c.withholdThePast()
		c.empty(n)
		if !c.RunUntil(3*time.Second, n.Core.Ready) {
			mostGaps = max(mostGaps, len(slices.DeleteFunc(slices.Clone(c.sequencers), func(n *sim.Node) bool { return !hasGap(n) })))
			c.tamper = nil
			c.await(10*time.Second, "it to be ready", n.Core.Ready)
		}
	}
	require.Equal(t, 3, mostGaps)
	c.tamper = nil
	c.awaitReady()
	c.requireWholeAlone(c.sequencers[6])
}

func TestNoSeatIsReplacedOnTheWordOfASequencerWithAGap(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	c.withholdThePast()
	c.empty(c.sequencers[1])
	c.await(2*time.Second, "it to be ready", c.sequencers[1].Core.Ready)
	c.proposeHandover()
	c.Run(6 * time.Second)
	require.Zero(t, c.sequencers[0].Learnt().Epoch())
}

func TestTwoLiarsNeitherMisleadNorHoldUpALeap(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(m, old *wire.Base){
		"state":         func(m, _ *wire.Base) { m.State[len(m.State)-2] ^= 1 },
		"another state": func(m, old *wire.Base) { m.State = old.State },
		"body":          func(m, old *wire.Base) { m.State, m.First.Block.Body = old.State, old.First.Block.Body },
		"header": func(m, old *wire.Base) {
			m.State, m.First.Block.Body, m.First.Block.Header.Body = old.State, old.First.Block.Body, old.First.Block.Header.Body
		},
		"registry": func(m, _ *wire.Base) {
			m.Registry = &wire.ProvenRegistry{Header: m.First.Block.Header, Finality: m.First.Finality, Amendments: make([]wire.Amendment, 1)}
			m.Registry.Header.Registry.Changes, m.Registry.Amendments[0].Change = 1, wire.SwitchTo(wire.NewestRules+1)
		},
		"a true base whose page nobody gives": func(m, old *wire.Base) { *m = *old },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := aged(t, 7)
			victim, liars, lies := c.sequencers[0], map[*sim.Node]bool{}, 0
			var old *wire.Base
			c.withholdThePast()
			withhold := c.tamper
			c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
				if base, ok := m.(*wire.Base); ok && old == nil {
					old = base
				} else if ok && (liars[from] || len(liars) < 2) {
					liars[from], lies = true, lies+1
					lie(base, old)
				}
				return withhold(from, to, m)
			}
			c.sequencers[1].Do(func() { c.sequencers[1].Core.Receive(victim.ID, &wire.AskBase{Until: 4 * 64}) })
			c.await(time.Second, "an old base", func() bool { return old != nil })
			c.empty(victim)
			c.await(3*time.Second, "it to be ready", victim.Core.Ready)
			require.Equal(t, 2, lies)
			require.EqualValues(t, 1, c.metric(victim, "leaps_total"))
			kill(c.sequencers[5:]...)
			goal := c.gateway.follower.Head() + 2*64 // it could not vote for a page's first block with a false state
			c.await(10*time.Second, "two pages", func() bool { return c.gateway.follower.Head() > goal })
		})
	}
}

func TestALeapCrossesAnEraAndAHandover(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	kill(c.sequencers[2:]...)
	c.Run(time.Second)
	c.withholdThePast()
	c.recoverWithout(c.sequencers[:2], c.sequencers[2:]...)
	require.True(t, hasGap(c.sequencers[2]) || hasGap(c.sequencers[3]))
	c.tamper = nil
	c.awaitReady()

	beforeHandover := c.sequencers[0].Learnt().Clone()
	c.handOver()
	c.withholdThePast()
	c.start(c.sequencers[3])
	c.await(3*time.Second, "the successor to be ready", c.sequencers[3].Core.Ready)
	require.True(t, hasGap(c.sequencers[3]))
	c.tamper = nil
	c.Run(3 * time.Second)

	victim := c.sequencers[1]
	c.withholdThePast()
	victim.Wipe()
	victim.Network = beforeHandover
	c.start(victim)
	c.await(3*time.Second, "it to be ready", victim.Core.Ready)
	require.EqualValues(t, 2, c.metric(victim, "epoch"))
	c.tamper = nil
	c.awaitReady()
	c.readAll(victim, 1, c.gateway.follower.Head())
}

func TestADiskThatMayHaveAllItsVotesPassesOverNoSlot(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	c.sequencers[0].Kill()
	c.Run(4 * time.Second)
	c.start(c.sequencers[0])
	c.awaitReady()
	require.Zero(t, c.metric(c.sequencers[0], "leaps_total"))
	require.Greater(t, c.metric(c.sequencers[0], "fetched_slots_total"), 3*64.0)
}

func TestASequencerThatWasLongDownLeapsOnlyToItsOwnNonce(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs for thousands of slots")
	}
	c := aged(t, 4)
	victim := c.sequencers[0]
	victim.Kill()
	left := c.gateway.follower.Head()
	c.await(2*time.Minute, "many pages", func() bool { return c.gateway.follower.Head() > left+76*64 })
	recent := c.gateway.follower.Head() - 2*64
	var askedAt time.Duration
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskHistory); ok && ask.From < recent { // the past comes so slowly that it stands for a long one
			if c.Elapsed() < askedAt+200*ms {
				return nil
			}
			askedAt, ask.Bytes = c.Elapsed(), 1
		}
		return m
	}

	c.sequencers[1].Pause()
	c.start(victim)
	c.Run(5 * time.Second)
	require.Zero(t, c.metric(victim, "leaps_total"), "while the log stands, only the slots that it missed can show an old disk")
	require.Zero(t, c.signers(victim))

	victim.Kill()
	c.sequencers[1].Resume()
	c.awaitProgress(5 * time.Second)
	c.start(victim)
	c.awaitSigning(3*time.Second, victim)
	require.Zero(t, c.metric(victim, "fallback_joins_total"))
	require.True(t, hasGap(victim))
	c.sequencers[1].Kill()
	c.awaitProgress(2 * time.Second)

	c.tamper = nil
	c.awaitReady()
	c.requireWholeAlone(victim)
}

func TestAnEmptiedSequencerTakesUpItsOwnArchive(t *testing.T) {
	c, all := archiving(t)
	victim := c.sequencers[0]
	for _, answersLate := range []bool{false, true} {
		before := maps.Clone(all[0].Files)
		all[0].Down = answersLate
		c.empty(victim)
		c.Run(500 * ms)
		all[0].Down = false
		c.awaitReady()
		c.Run(5 * time.Second)
		require.GreaterOrEqual(t, c.metric(victim, "backfilled_pages_total", "own"), float64(c.gateway.follower.Head()/64-7))
		require.LessOrEqual(t, c.metric(victim, "backfilled_pages_total", "peers"), 1.0)
		require.Subset(t, all[0].Files, before)
	}
	c.restart(victim)
	c.awaitReady()
	require.Zero(t, c.metric(victim, "repaired_pages_total"))
	c.requireWholeAlone(victim)
}

func TestAnArchiveWithAnotherLogOrWithDamageMisleadsNoBackfill(t *testing.T) {
	c, all := archiving(t)
	other, foreign := layOutCluster(t, 2, 4, governed), sim.NewArchive() // with the same genesis and keys
	other.sequencers[0].Archiving = node.Archiving{Archive: foreign, SegmentBytes: 4 << 10}
	other.start(other.Nodes()...)
	otherLogAfter := func(more time.Duration) func(map[string][]byte) {
		return func(files map[string][]byte) {
			other.order(more)
			require.Greater(t, len(foreign.Files), 2)
			clear(files)
			maps.Copy(files, foreign.Files)
		}
	}
	for i, harm := range []func(files map[string][]byte){
		otherLogAfter(4 * time.Second), otherLogAfter(8 * time.Second), // shorter than the gap, and longer
		func(files map[string][]byte) {
			for i, name := range slices.Sorted(maps.Keys(files)) {
				if files[name][len(files[name])/2] ^= byte(i % 3 / 2); i%3 == 1 {
					delete(files, name)
				}
			}
		},
	} {
		c.sequencers[i].Kill()
		harm(all[i].Files)
		c.withholdThePast()
		c.empty(c.sequencers[i])
		c.await(time.Second, "the leap", func() bool { return hasGap(c.sequencers[i]) })
		c.Run(time.Second)
		require.Nil(t, ask[*wire.LogState](c, c.sequencers[i], &wire.AskLogState{Slot: 1}).Tip)
		c.tamper = nil
		c.awaitReady()
		require.Greater(t, c.metric(c.sequencers[i], "backfilled_pages_total", "own"), 2.0)
		require.Greater(t, c.metric(c.sequencers[i], "backfilled_pages_total", "peers"), 2.0)
	}
	c.sequencers[1].Kill()
	index := c.sequencers[1].Disk.ReadFile(indexPath)
	clear(index[:3*8]) // it then looks for those pages in its segments
	c.sequencers[1].Disk.WriteFile(indexPath, index)
	c.withholdThePast()
	c.restart(c.sequencers[:3]...)
	c.Run(5 * time.Second)
	c.awaitReady()
	c.sequencers[3].Kill()
	for _, n := range c.sequencers[:3] {
		require.Equal(t, c.gateway.sent, c.readAll(n, 2, c.gateway.follower.Head()))
	}
}

func TestALeapAndItsBackfillSurviveAPowerCutAtAnySync(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := layOutCluster(t, seed, 4)
			victim := c.sequencers[0]
			if seed%2 == 0 {
				victim.Archiving = node.Archiving{Archive: sim.NewArchive(), SegmentBytes: 4 << 10}
			}
			c.start(c.Nodes()...)
			c.order(8 * time.Second)
			c.empty(victim)
			for range 30 {
				c.Run(c.Upto(20 * ms))
				victim.CrashAtSync()
				c.await(5*time.Second, "the crash", func() bool { return !victim.Up() })
				if require.NoError(t, victim.Err); hasGap(victim) && c.Chance(0.2) {
					victim.Disk.WriteFile(gapPath, []byte("rot"))
				}
				c.start(victim)
			}
			c.awaitReady()
			c.requireWholeAlone(victim)
		})
	}
}
