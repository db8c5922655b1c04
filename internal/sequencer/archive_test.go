package sequencer_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

// archiving returns four sequencers whose first pages are in their archives.
func archiving(t *testing.T) (c *cluster, all []*sim.Archive) {
	t.Parallel()
	c = newCluster(t, 1, 4, governed)
	for _, n := range c.sequencers {
		all = append(all, sim.NewArchive())
		n.Kill()
		n.Archiving = node.Archiving{Archive: all[len(all)-1], SegmentBytes: 4 << 10}
		c.start(n)
		c.awaitReady()
	}
	c.gateway.sending = true
	c.Run(8 * time.Second)
	c.gateway.sending = false
	c.Run(2 * time.Second)
	require.Greater(t, len(all[0].Files), 3)
	return c, all
}

func TestArchivedSlotsServeFollowersAndAWipedPeer(t *testing.T) {
	c, all := archiving(t)
	for i, n := range c.sequencers {
		n.Crash()
		all[i].Gets = 0
		c.start(n)
		require.Zero(t, all[i].Gets, "a start needs no archive")
	}
	c.awaitReady()
	c.sequencers[0].Wipe()
	c.start(c.sequencers[0])
	c.awaitReady()
	for _, n := range c.sequencers {
		require.Equal(t, c.gateway.sent, c.readAll(n, 2, c.gateway.follower.Head()))
		require.Zero(t, c.metric(n, "repaired_pages_total"))
	}
}

func TestBadArchivesStopNoSequencer(t *testing.T) {
	c, all := archiving(t)
	for i, n := range c.sequencers {
		all[i].Down, all[i].Lying = i < 2, i >= 2
		n.Crash()
		c.start(n)
	}
	c.sequencers[0].Wipe() // and asks the others for what they cannot read
	c.start(c.sequencers[0])
	c.gateway.sending = true
	c.Run(5 * time.Second)
	c.awaitProgress(2 * time.Second)
	c.gateway.sending = false
	for _, a := range all {
		a.Down, a.Lying = false, false
	}
	c.awaitReady()
	c.Run(time.Second)
	for _, n := range c.sequencers {
		require.Equal(t, c.gateway.sent, c.readAll(n, 1, c.gateway.follower.Head()))
	}
}

func TestThePatrolFindsALostSegment(t *testing.T) {
	c, all := archiving(t)
	names := slices.Sorted(maps.Keys(all[0].Files))
	for _, name := range names {
		delete(all[0].Files, name)
	}
	c.await(time.Hour, "the repairs", func() bool {
		return c.Elapsed()%time.Second < ms && int(c.metric(c.sequencers[0], "repaired_pages_total")) >= len(names)
	})
}

func TestTheScrubMendsAPageThatNobodyReads(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.Run(4 * time.Second)
	c.gateway.sending = false
	victim := c.sequencers[0]
	for _, path := range victim.Disk.Files() {
		if strings.Contains(path, "slots/0") {
			data := victim.Disk.ReadFile(path)
			data[len(data)/2] ^= 1
			victim.Disk.WriteFile(path, data)
		}
	}
	c.Run(disklog.ScrubPause + 3*time.Second)
	require.EqualValues(t, 1, c.metric(victim, "repaired_pages_total"))
	c.Run(2 * disklog.ScrubPause)
	require.EqualValues(t, 1, c.metric(victim, "repaired_pages_total"))
}

func TestAQuietChainsFollowerPassesOverEmptyPages(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it runs for half a simulated hour")
	}
	c := newCluster(t, 1, 1)
	for range 3 {
		c.gateway.send()
		c.Run(10 * time.Minute)
		c.gateway.lane.Nonce, c.gateway.sent = c.gateway.lane.Nonce+1, 0 // the old lane is forgotten
	}
	c.gateway.send()
	c.Run(time.Second)
	source, head := c.sequencers[0], c.gateway.follower.Head()
	source.Kill()
	c.start(source)
	c.awaitReady()
	require.Equal(t, 4, c.readAll(source, 2, head))
	t.Logf("%v of %d pages read", c.metric(source, "page_reads_total"), head/64)
	require.Less(t, c.metric(source, "page_reads_total"), float64(head/64/4))
}

type watchedArchive struct {
	node.Archive
	onRead func()
}

func (a *watchedArchive) Get(name string, offset int64, length int) ([]byte, error) {
	if length > 1 && a.onRead != nil {
		a.onRead()
	}
	return a.Archive.Get(name, offset, length)
}

func TestABackfillGoesOnAfterTheGapHasMovedUnderItsSearch(t *testing.T) {
	t.Parallel()
	c, archive := newCluster(t, 1, 4), &watchedArchive{Archive: sim.NewArchive()}
	victim := c.sequencers[0]
	victim.Archiving = node.Archiving{Archive: archive, SegmentBytes: 128 << 10}
	c.restart(victim)
	c.gateway.sending = true
	c.await(2*time.Minute, "a long log", func() bool { return c.gateway.follower.Head() > 16*64 })
	moved := false
	archive.onRead = func() {
		if !moved {
			var err error
			moved, err = sequencer.FillGapDuringSearch(victim.Core, c.sequencers[1].Core)
			require.NoError(t, err)
		}
	}
	c.empty(victim)
	c.await(10*time.Second, "the search", func() bool { return moved })
	c.await(20*time.Second, "the gap to close", func() bool { return c.Elapsed()%(50*ms) < ms && !hasGap(victim) })
}
