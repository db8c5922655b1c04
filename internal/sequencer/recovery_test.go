package sequencer_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func (c *cluster) voted(n *sim.Node, view wire.View, kind wire.VoteKind) bool {
	_, ok := c.votes[voteKey{n.ID.Index, view, kind}]
	return ok
}

func (c *cluster) restart(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Crash()
	}
	c.start(nodes...)
}

// comingView is a view that has not begun, and that a given sequencer leads.
func (c *cluster) comingView(leader int) wire.View {
	return (wire.View(c.metric(c.sequencers[leader], "view"))/7+1)*7 + wire.View(leader)
}

func TestPowerCutOfAllResumesAtOnce(t *testing.T) {
	c := loaded(t)
	for range 5 {
		c.Run(c.Upto(400 * ms))
		c.restart(c.sequencers...)
		c.awaitProgress(time.Second)
	}
}

func TestLateNotarizationNeverDrawsFinalizeAfterNullify(t *testing.T) {
	c := loaded(t)
	view, victim := c.comingView(0), c.sequencers[1]
	var late []func()
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.View >= view && v.Ballot.Kind != wire.Nullify { // a later view's would end it too
			late = append(late, func() { from.Send(m, to.ID) })
			return nil
		}
		if v, ok := m.(*wire.Vote); ok && v.Ballot.View == view && from != victim {
			return nil
		}
		if views, ok := m.(*wire.Views); ok {
			views.Votes = nil
		}
		return m
	}
	c.await(time.Second, "the vote to nullify", func() bool { return c.voted(victim, view, wire.Nullify) })
	c.Run(300 * ms)
	c.restart(c.sequencers...)
	c.await(time.Second, "it to sign again", victim.Core.Ready)
	c.tamper = nil
	restart := func() {
		c.restart(victim)
		c.awaitReady()
	}
	// The votes come while the view is open, once it is pruned, and after a start from a journal cut past it.
	for _, before := range []func(){func() {}, func() { c.Run(time.Second) }, restart} {
		before()
		for _, deliver := range late {
			deliver()
		}
		c.awaitProgress(2 * time.Second)
	}
	require.False(t, c.voted(victim, view, wire.Finalize))
}

// rollCall is how long a stopped log waits for sequencers that are down.
const rollCall = 2 * time.Second

func TestFiveResumeAfterLoggingNullify(t *testing.T) {
	c := loaded(t)
	view, live := c.comingView(5), c.sequencers[:5]
	c.sequencers[5].Kill()
	c.sequencers[6].Kill()
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if v, ok := m.(*wire.Vote); ok && v.Ballot.View >= view { // a later view's would end it too
			return nil
		}
		return m
	}
	for _, n := range live {
		c.await(time.Second, "the vote to nullify", func() bool { return c.voted(n, view, wire.Nullify) })
	}
	c.tamper = nil
	c.restart(live...)
	c.awaitProgress(rollCall + 2*time.Second)
}

func TestSplitBetweenNotarizationAndNullificationHeals(t *testing.T) {
	c := loaded(t)
	view := c.comingView(0)
	var held []func()
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Vote:
			if m.Ballot.View == view {
				if (m.Ballot.Kind == wire.Notarize) == (to.ID.Index < 3) {
					held = append(held, func() { to.Do(func() { to.Core.Receive(from.ID, m) }) })
				}
			}
			if m.Ballot.View >= view { // a later view's votes would end it too
				return nil
			}
		case *wire.Views:
			return nil
		}
		return m
	}
	for _, n := range c.sequencers {
		c.await(time.Second, "the vote to nullify", func() bool { return c.voted(n, view, wire.Nullify) })
	}
	for _, deliver := range held {
		deliver()
	}
	for _, n := range c.sequencers {
		require.EqualValues(t, view+1, c.metric(n, "view"))
	}
	c.sequencers[5].Kill()
	c.sequencers[6].Kill()
	c.Run(300 * ms)
	c.tamper = nil
	c.awaitProgress(2 * time.Second)
}

func TestRollingBackOneLogAlone(t *testing.T) {
	for _, dir := range []string{"journal", "slots"} {
		t.Run(dir, func(t *testing.T) {
			c := loaded(t)
			victim := c.sequencers[3]
			c.Run(500 * ms)
			old := victim.Backup()
			c.Run(800 * ms)
			victim.Kill()
			require.NoError(t, victim.Disk.FS.RemoveAll(sim.Dir+"/"+dir))
			require.NoError(t, victim.Disk.FS.MkdirAll(sim.Dir+"/"+dir, 0o700))
			for _, path := range old.Files() {
				if strings.Contains(path, dir) {
					victim.Disk.WriteFile(path, old.ReadFile(path))
				}
			}
			c.start(victim)
			c.awaitReady()
			c.sequencers[0].Kill()
			c.sequencers[1].Kill()
			c.awaitProgress(time.Second)
		})
	}
}

func TestWipedNodeWaitsForEveryPeerEvenAcrossRestarts(t *testing.T) {
	c := loaded(t)
	wiped := c.sequencers[0]
	wiped.Wipe()
	c.sequencers[1].Kill()
	c.sequencers[2].Kill()
	served := 0
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, found := m.(*wire.FoundSlice); found && from == wiped {
			served++
		}
		return m
	}
	for range 2 {
		c.restart(wiped)
		c.Run(2 * time.Second)
		c.gateway.cfg.Send(&wire.AskTip{}, wiped.ID)
		c.Run(10 * ms)
		require.Zero(t, c.metric(wiped, "signing"))
		require.Zero(t, served, "slices that the wiped node has served")
		for _, m := range c.gateway.answers { // the gateway's follower asks for the newest slot by itself
			require.IsType(t, new(wire.FoundSlice), m)
		}
	}
	c.start(c.sequencers[1])
	c.awaitReady()
	c.awaitProgress(time.Second)
}

func TestDiskShownToBeOldWaitsForEveryPeer(t *testing.T) {
	c := loaded(t)
	victim := c.sequencers[0]
	old := victim.Backup()
	c.sequencers[1].Kill()
	c.sequencers[2].Kill()
	c.Run(300 * ms)
	victim.Rewind(old)
	c.start(victim)
	c.Run(2 * time.Second)
	require.Zero(t, c.metric(victim, "signing"))
	c.start(c.sequencers[1:3]...)
	c.awaitReady()
	c.awaitProgress(time.Second)
}

func TestTipCoversWhatWasFinalOnAnOldDisk(t *testing.T) {
	c := loaded(t)
	victim := c.sequencers[0]
	old := victim.Backup()
	c.Run(300 * ms)
	told := c.gateway.headers[len(c.gateway.headers)-1].View
	victim.Rewind(old)
	c.start(victim)
	for len(c.gateway.answers) == 0 && c.Elapsed() < 5*time.Second {
		c.gateway.cfg.Send(&wire.AskTip{}, victim.ID)
		c.Run(ms)
	}
	require.GreaterOrEqual(t, c.gateway.answers[0].(*wire.Tip).View, told)
}

// readAll follows a topic from genesis, served by one sequencer alone, and returns the number of batches in it.
func (c *cluster) readAll(from *sim.Node, topic wire.ChainID, through wire.Slot) (batches int) {
	reader := new(standIn)
	n := c.Add(c.Network.Gateways().Nodes[1], func(cfg node.Config) (node.Core, error) {
		reader.follower = follower.New(cfg, follower.Options{Topic: topic, Deliver: func(p *wire.ProvenSlice) {
			batches += len(p.Slice.Batches)
		}})
		reader.follower.Expect(true)
		reader.follower.Wake(through)
		return reader, nil
	})
	c.tamper = func(sender, to *sim.Node, m wire.Message) wire.Message {
		if to == n && sender != from {
			return nil
		}
		return m
	}
	n.Network = from.Network
	c.start(n)
	c.await(30*time.Second, "the whole topic", func() bool { return reader.follower.Head() >= through })
	n.Kill()
	return batches
}

func TestCatchUpThroughLeaderChangesThenServeAndRepair(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	victim := c.sequencers[0]
	victim.Wipe()
	c.Run(12 * time.Second)
	c.start(victim)
	c.Run(5 * ms)
	c.sequencers[1].Pause()
	c.Run(200 * ms)
	c.sequencers[1].Resume()
	c.await(500*ms, "it to catch up", victim.Core.Ready)
	c.gateway.sending = false
	c.Run(500 * ms)

	victim.Kill()
	for _, path := range victim.Disk.Files() {
		if data := victim.Disk.ReadFile(path); strings.Contains(path, "slots") {
			clear(data[len(data)/4 : len(data)/3])
			victim.Disk.WriteFile(path, data)
		}
	}
	c.start(victim)
	require.Zero(t, c.metric(victim, "page_reads_total"))
	require.Equal(t, c.gateway.sent, c.readAll(victim, 2, c.gateway.follower.Head()))
	require.Positive(t, c.metric(victim, "repaired_pages_total"))

	c.gateway.cfg.Send(&wire.AskSlice{Topic: 1, Slot: 5}, victim.ID)
	c.gateway.cfg.Send(&wire.AskSlice{Topic: 3, Slot: 5}, victim.ID)
	c.gateway.cfg.Send(&wire.AskSlice{Topic: 1, Slot: 1 << 40}, victim.ID)
	c.Run(20 * ms)
	require.Len(t, c.gateway.answers, 1)
	found := c.gateway.answers[0].(*wire.FoundSlice)
	require.NoError(t, found.Verify(c.Network))
	require.EqualValues(t, 5, found.Header.Slot)
}

func TestFailingDiskStopsTheNodeBeforeItVotes(t *testing.T) {
	c := loaded(t)
	victim, view := c.sequencers[0], wire.View(c.metric(c.sequencers[0], "view"))
	victim.DiskFault = failing(errorfs.OpFileSyncData, errors.New("injected"))
	c.await(time.Second, "it to stop", func() bool { return victim.Err != nil })
	c.requireNoVotePast(0, view)
	victim.DiskFault = nil
	c.start(victim)
	c.awaitReady()
}

func failing(kind errorfs.OpKind, err error) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind == kind {
			return err
		}
		return nil
	}
}

func (c *cluster) requireNoVotePast(member uint8, view wire.View) {
	for key := range c.votes {
		require.False(c.t, key.member == member && key.view > view)
	}
}

func TestFullDiskSilencesTheNodeUntilThereIsRoom(t *testing.T) {
	c := loaded(t)
	victim, view := c.sequencers[0], wire.View(c.metric(c.sequencers[0], "view"))
	victim.DiskFault = failing(errorfs.OpFileWriteAt, syscall.ENOSPC)
	c.Run(3 * time.Second)
	c.awaitProgress(time.Second)
	c.requireNoVotePast(0, view)
	require.False(t, victim.Core.Ready())
	require.Positive(t, c.metric(victim, "disk_full"))

	victim.DiskFault = nil
	c.awaitReady()
	c.sequencers[1].Kill()
	c.sequencers[2].Kill()
	c.awaitProgress(3 * time.Second)
}

func TestWhenAllDisksFillUpGatewaysAreToldAndTheLogResumes(t *testing.T) {
	c := loaded(t)
	leave := func(free uint64) {
		for _, n := range c.sequencers {
			n.Disk.FS.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 1 << 40})
		}
		c.Run(time.Second)
	}
	leave(1 << 30)
	c.awaitProgress(time.Second)
	leave(1 << 20)
	head := c.gateway.follower.Head()
	c.Run(20 * time.Second)
	require.Equal(t, head, c.gateway.follower.Head())
	require.Equal(t, wire.StorageDiskFull, c.gateway.answers[0].(*wire.StoreRefused).Cause)
	require.Equal(t, c.gateway.ordered, c.readAll(c.sequencers[3], 1, head))
	leave(1 << 39)
	c.awaitProgress(2 * time.Second)
}

func TestVoteIsOnDiskBeforeAnyoneSeesIt(t *testing.T) {
	c := loaded(t)
	victim, view := c.sequencers[1], c.comingView(0)
	c.await(time.Second, "the vote", func() bool { return c.voted(victim, view, wire.Notarize) })
	disk := victim.Backup()
	for key := range c.votes {
		require.LessOrEqual(t, key.view, view)
	}
	signature := sim.Key(victim.ID).Sign(
		wire.Ballot{Kind: wire.Notarize, View: view, Block: c.votes[voteKey{1, view, wire.Notarize}]}.Digest(c.Network))
	require.True(t, slices.ContainsFunc(disk.Files(), func(path string) bool {
		return bytes.Contains(disk.ReadFile(path), signature[:])
	}))
}

func TestJournalIsCutBehindTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	only := c.sequencers[0]
	segments := func() []string {
		return slices.DeleteFunc(only.Disk.Files(), func(path string) bool {
			return !strings.Contains(path, "journal")
		})
	}
	first := segments()[0]
	c.gateway.sending = true
	for i := 0; i < 200 && segments()[0] == first; i++ {
		c.Run(time.Second)
	}
	require.NotContains(t, segments(), first)
	require.Len(t, segments(), 1)
	c.restart(only)
	c.awaitProgress(2 * time.Second)
}

func TestRottenJournalCountsAsAnOldDisk(t *testing.T) {
	c := loaded(t)
	for _, n := range c.sequencers {
		n.Crash()
	}
	victim := c.sequencers[0]
	for _, path := range victim.Disk.Files() {
		if data := victim.Disk.ReadFile(path); strings.Contains(path, "journal") {
			data[2000]++
			victim.Disk.WriteFile(path, data)
		}
	}
	c.start(c.sequencers[:5]...)
	c.Run(rollCall + 2*time.Second)
	require.Zero(t, c.metric(victim, "signing"))
	require.EqualValues(t, 1, c.metric(c.sequencers[1], "signing"))
	c.start(c.sequencers[5:]...)
	c.awaitReady()
	c.awaitProgress(time.Second)
}

func TestSlotsSurviveWipingEachInTurnAndThenAPowerCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	c.Run(time.Second)
	for _, n := range c.sequencers {
		n.Wipe()
		c.start(n)
		c.awaitReady()
	}
	require.Less(t, c.gateway.follower.Head(), wire.Slot(64), "no page is stored yet")
	c.restart(c.sequencers...)
	c.gateway.sending = true
	c.awaitProgress(2 * time.Second)
}

func TestASequencerTellsWhenAChainLastHadABatch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.order(time.Second)
	before := c.gateway.follower.Head()
	c.order(2 * time.Second)
	after := c.gateway.follower.Head()
	c.Run(time.Minute)
	last := func(chain wire.ChainID, upTo wire.Slot) *wire.LastBatch {
		told := &wire.LastBatch{Slot: upTo}
		for !told.Found && told.Slot > 0 {
			told = ask[*wire.LastBatch](c, c.sequencers[0], &wire.AskLastBatch{Chain: chain, UpTo: told.Slot})
		}
		return told
	}
	head := c.gateway.follower.Head() - 1
	require.Greater(t, head, after+64)
	found := last(1, head)
	require.True(t, found.Found)
	require.Greater(t, found.Slot, before)
	require.Less(t, found.Slot, after)
	require.Equal(t, found, last(1, found.Slot))
	require.Less(t, last(1, found.Slot-1).Slot, found.Slot)
	require.Zero(t, *last(60_000, head))
}
