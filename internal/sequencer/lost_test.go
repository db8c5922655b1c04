package sequencer_test

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var missingSlots = regexp.MustCompile(`no peer has supplied.* first=(\d+) last=(\d+)`)

// giveUpMissing does as the manual says: it gives every sequencer the shortest range that one of them logs.
func (c *cluster) giveUpMissing() (lost spans.Span[wire.Slot]) {
	var log bytes.Buffer
	c.Log = &log
	c.restart(c.sequencers...)
	c.Run(15 * time.Second)
	named := missingSlots.FindAllStringSubmatch(log.String(), -1)
	require.Len(c.t, named, len(c.sequencers))
	for _, line := range named {
		first, _ := strconv.Atoi(line[1])
		if last, _ := strconv.Atoi(line[2]); lost.Empty() || wire.Slot(last) < lost.Until {
			lost = spans.Of(wire.Slot(first-1), wire.Slot(last))
		}
	}
	for _, n := range c.sequencers {
		require.False(c.t, n.Core.Ready())
	}
	for _, n := range c.sequencers {
		n.LostSlots = spans.Set[wire.Slot]{lost}
		c.restart(n)
		c.Run(500 * ms)
	}
	return lost
}

// requireAllBut requires that every sequencer is fit, and has just the pages that are not lost.
func (c *cluster) requireAllBut(lost spans.Span[wire.Slot]) {
	c.awaitReady()
	head := wire.Slot(c.metric(c.sequencers[0], "slot"))
	for _, n := range c.sequencers {
		require.Equal(c.t, wire.Fitness{Fit: true, Knows: wire.NewestRules}, c.fitnessOf(n))
		for slot := wire.Slot(1); slot+64 < head; slot += 64 {
			require.Equal(c.t, lost.Has(slot), ask[*wire.LogState](c, n, &wire.AskLogState{Slot: slot}).Tip == nil, "%v, slot %d", n.ID, slot)
		}
		want, told := &wire.SlotLost{Slot: lost.Until}, 0
		c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
			if _, ok := m.(*wire.SlotLost); ok {
				require.Equal(c.t, want, m)
				told++
			}
			return m
		}
		for _, question := range []wire.Message{&wire.AskSlice{Slot: lost.Until}, &wire.AskSlices{Slot: lost.Until}, &wire.AskSlice{Slot: head}} {
			n.Do(func() { n.Core.Receive(c.Network.Gateways().Nodes[0], question) })
		}
		c.Run(time.Second)
		c.tamper = nil
		if lost.Empty() {
			require.Zero(c.t, told)
		} else {
			require.Equal(c.t, 2, told)
		}
	}
}

func TestSequencersThatAllHaveAGapGetReadyOnceItsCommonPartIsGivenUp(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	for _, n := range c.sequencers { // each gap is longer than the last
		c.Run(2 * time.Second)
		c.withholdThePast()
		c.empty(n)
		c.awaitSigning(2*time.Second, n)
	}
	c.tamper = nil
	kill(c.sequencers[2:]...)
	c.Run(time.Second)
	r := c.plan(true, c.sequencers[:2])
	require.Empty(t, c.renounce(r, c.sequencers[:2]...))
	c.start(c.sequencers[2:]...)
	c.begin(r)
	c.await(10*time.Second, "new slots", func() bool { return c.metric(c.sequencers[0], "slot") > float64(r.Era.Kept.Last().Slot+5) })

	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if base, ok := m.(*wire.Base); ok {
			base.State[len(base.State)-2] ^= 1
		}
		return m
	}
	lost := c.giveUpMissing()
	require.False(t, c.RunUntil(3*time.Second, c.sequencers[3].Core.Ready))
	require.Positive(t, c.metric(c.sequencers[3], "refused_total", "forged base"))
	c.tamper = nil
	c.requireAllBut(lost)
}

func TestAHoleInEveryArchiveCanBeGivenUp(t *testing.T) {
	c, all := archiving(t)
	kept := maps.Clone(all[0].Files)
	for i, a := range all {
		for _, name := range slices.Sorted(maps.Keys(a.Files))[2 : 5+i%2] { // some lack the next page too
			delete(a.Files, name)
		}
	}
	lost := c.giveUpMissing()
	require.Positive(t, lost.After)
	c.requireAllBut(lost)

	// One has checked its archived pages up to the hole before it is told.
	victim := c.sequencers[1]
	victim.LostSlots = nil
	c.empty(victim)
	c.Run(3 * time.Second)
	require.True(t, hasGap(victim))
	victim.LostSlots = spans.Set[wire.Slot]{lost}
	c.restart(victim)
	c.requireAllBut(lost)

	c.handOver()
	c.sequencers[3].LostSlots = victim.LostSlots
	c.start(c.sequencers[3])
	c.requireAllBut(lost)

	maps.Copy(all[0].Files, kept) // they turn up again
	for _, n := range c.sequencers {
		n.LostSlots = nil
	}
	c.restart(c.sequencers...)
	c.Run(10 * time.Second)
	c.requireAllBut(spans.Span[wire.Slot]{})
}

func TestASequencerGivesUpNoSlotThatIsYetToCome(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	victim := c.sequencers[0]
	victim.LostSlots = spans.Set[wire.Slot]{{Until: 6400}}
	c.restart(victim)
	c.await(3*time.Second, "it to stop", func() bool { return !victim.Up() })
	require.ErrorContains(t, victim.Err, "lost_slots")
}

func TestASequencerIsUnreadyUntilItHasTheSlotsThatAreNoLongerGivenUp(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	c.await(time.Minute, "more pages", func() bool { return c.gateway.follower.Head() > 12*64 })
	victim := c.sequencers[0]
	victim.LostSlots = spans.Set[wire.Slot]{{After: 5 * 64, Until: 8 * 64}} // past what it reads before it leaps
	c.empty(victim)
	c.awaitReady()
	victim.LostSlots = nil
	c.restart(victim)
	c.awaitReady()
	require.EqualValues(t, 3, c.metric(victim, "repaired_pages_total"))
	c.requireWholeAlone(victim)
}

func TestASequencerThatHoldsSlotsWhichAreGivenUpIsNotReady(t *testing.T) {
	c, _ := archiving(t)
	var log bytes.Buffer
	c.Log = &log
	victim := c.sequencers[0]
	victim.LostSlots = spans.Set[wire.Slot]{{After: 64, Until: 3 * 64}}
	c.restart(victim)
	require.False(t, c.RunUntil(5*time.Second, victim.Core.Ready))
	require.Regexp(t, "that this node holds.* first=65 last=192", log.String())
	victim.LostSlots = nil
	c.restart(victim)
	c.awaitReady()
}

// missSlots kills a sequencer for some pages. Its peers then lack all but the newest.
func (c *cluster) missSlots(victim *sim.Node, pages wire.Slot) spans.Span[wire.Slot] {
	left := wire.Slot(c.metric(victim, "slot")) / 64 * 64
	victim.Kill()
	c.await(2*time.Minute, "further pages", func() bool { return c.gateway.follower.Head() > left+(pages+1)*64 })
	missed := spans.Of(left, left+pages*64)
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if h, ok := m.(*wire.History); ok && len(h.Slots) > 0 && h.Slots[0].Block.Header.Slot <= missed.Until {
			return &wire.History{Last: h.Last}
		}
		return m
	}
	return missed
}

// staysBehind returns an error unless the node soon has the slot that is the newest now.
func (c *cluster) staysBehind(n *sim.Node) error {
	head := float64(c.gateway.follower.Head())
	c.Run(5 * time.Second)
	require.NoError(c.t, n.Err)
	if slot := c.metric(n, "slot"); slot < head {
		return fmt.Errorf("it stays at slot %v of %v", slot, head)
	}
	return nil
}

func TestASequencerThatMissedLostSlotsLeapsToItsNonce(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	victim := c.sequencers[0]
	victim.LostSlots = spans.Set[wire.Slot]{c.missSlots(victim, 4)}
	c.start(victim)
	require.NoError(t, c.staysBehind(victim))
	c.awaitReady()
}

func TestASequencerThatMissedLostSlotsLeapsOnceTheLogRuns(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	var log bytes.Buffer
	c.Log = &log
	victim := c.sequencers[0]
	victim.LostSlots = spans.Set[wire.Slot]{c.missSlots(victim, 4)}
	c.sequencers[1].Pause()
	c.start(victim)
	c.Run(15 * time.Second)
	require.Zero(t, c.metric(victim, "leaps_total"), "its disk may be old")
	require.Zero(t, c.signers(victim))

	c.sequencers[1].Resume() // all have now answered, so it signs before it has leapt
	c.awaitSigning(10*time.Second, victim)
	require.Contains(t, log.String(), "no peer has supplied this node's next slot")
	require.NoError(t, c.staysBehind(victim))
	c.awaitReady()
}

// Its peers' archives may only be away, and their log may be another.
func TestASequencerThatWasLongDownWaitsForANextSlotThatIsNotGivenUp(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs for thousands of slots")
	}
	c := aged(t, 4)
	victim := c.sequencers[0]
	c.missSlots(victim, 66)
	c.start(victim)
	require.Error(t, c.staysBehind(victim))
	require.Zero(t, c.metric(victim, "leaps_total"))
	c.tamper = nil
	c.awaitReady()
	c.requireWholeAlone(victim)
}

func TestASequencerLeapsIntoNoSecondLogWhileNoPeerSuppliesItsNextSlot(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs for thousands of slots")
	}
	other := newCluster(t, 2, 4, governed) // with the same genesis and keys
	other.order(2 * time.Second)
	c := aged(t, 4)
	victim := c.sequencers[0]
	c.missSlots(victim, 66)
	victim.Rewind(other.sequencers[0].Backup())
	c.liars[victim.ID] = true
	c.start(victim)
	c.Run(5 * time.Second)
	require.False(t, hasGap(victim), "nothing has shown that its peers have its log")
	c.tamper = nil
	c.await(10*time.Second, "it to stop", func() bool { return !victim.Up() })
	require.ErrorIs(t, victim.Err, follower.ErrSecondLog)
}

func TestASequencerKeepsTheOnlyCopyOfItsLastPage(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	victim := c.sequencers[0]
	c.await(5*time.Second, "half a page", func() bool { return c.gateway.follower.Head()%64 > 32 })
	missed := c.missSlots(victim, 4)
	victim.LostSlots = spans.Set[wire.Slot]{missed}
	c.start(victim)
	c.Run(5 * time.Second)
	require.NotNil(t, ask[*wire.LogState](c, victim, &wire.AskLogState{Slot: missed.After + 1}).Tip)
	require.EqualValues(t, 1, c.metric(victim, "leaps_total"))
	c.Run(3 * time.Second)
	victim.Crash()
	c.start(victim)
	c.awaitReady()
	c.requireFeeds(victim, missed.After+30)

	victim.LostSlots = spans.Set[wire.Slot]{{Until: missed.Until}} // its peers lack the earlier ones too

	c.empty(victim) // as the manual says, once no executor needs those slots
	c.awaitReady()
	c.sequencers[1].Kill()
	c.awaitProgress(2 * time.Second)
}

func TestALeapOverLostSlotsWaitsUntilAnEarlierGapIsClosed(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	victim := c.sequencers[0]
	c.withholdThePast()
	c.empty(victim)
	c.awaitSigning(2*time.Second, victim)
	c.Run(3 * time.Second)
	victim.LostSlots = spans.Set[wire.Slot]{c.missSlots(victim, 4)}
	c.start(victim)
	c.Run(5 * time.Second)
	require.Zero(t, c.metric(victim, "leaps_total"), "the pages after its gap may be the only copies")
}

// requireFeeds requires that a sequencer gives a follower slices of the 20 slots up to one.
func (c *cluster) requireFeeds(n *sim.Node, last wire.Slot) {
	reader, fed := c.Network.Gateways().Nodes[1], wire.Slot(0)
	c.Watch = func(from *sim.Node, m wire.Message) {
		if p, ok := m.(*wire.ProvenSlice); ok && from == n && p.Header.Slot > last-20 && p.Header.Slot <= last {
			require.NoError(c.t, p.Verify(c.Network))
			fed++
		}
	}
	n.Deliver(reader, &wire.Follow{After: last - 20, Restart: true})
	c.Run(100 * ms)
	c.Watch = nil
	require.Positive(c.t, fed)
}

func TestAPowerCutDuringALeapOverLostSlotsKeepsTheLastPage(t *testing.T) {
	t.Parallel()
	c := aged(t, 4)
	victim := c.sequencers[0]
	c.await(5*time.Second, "half a page", func() bool { return c.gateway.follower.Head()%64 > 32 })
	missed := c.missSlots(victim, 1)
	victim.LostSlots = spans.Set[wire.Slot]{missed}
	disk := victim.Backup()
	for syncs := range 8 {
		victim.Rewind(disk)
		c.start(victim)
		victim.DiskFault = func(op errorfs.Op) error {
			if strings.Contains(op.Path, "slots-before-loss") {
				victim.DiskFault = nil
				victim.CrashAtLaterSync(syncs)
			}
			return nil
		}
		c.await(10*time.Second, "the power cut", func() bool { return !victim.Up() })
		c.start(victim)
		c.awaitReady()
		c.requireFeeds(victim, missed.After+30)
	}
}
