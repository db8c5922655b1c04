package sequencer_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/sim"
)

func lastFile(n *sim.Node, folder string) string {
	return slices.Max(slices.DeleteFunc(n.Disk.Files(), func(path string) bool {
		return !strings.Contains(path, "/"+folder+"/") || !strings.HasSuffix(path, ".log")
	}))
}

func TestPagesThatNoSequencerCouldReadAtItsStartAreReadAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.order(3 * time.Second)
	c.restart(c.sequencers...) // so that the journals are cut
	c.awaitReady()
	c.order(3 * time.Second)
	head := c.gateway.follower.Head()
	for _, n := range c.sequencers {
		n.Kill()
		n.DiskFault = failingOn(errorfs.OpFileReadAt, "slots/00", syscall.EIO)
	}
	c.start(c.sequencers...)
	c.Run(4 * time.Second)
	for _, n := range c.sequencers {
		require.Less(t, c.metric(n, "slot"), float64(head))
		n.DiskFault = nil
	}
	c.awaitReady()
	c.order(time.Second)
	require.Equal(t, c.gateway.sent, c.gateway.ordered)
	for _, n := range c.sequencers {
		require.Equal(t, c.gateway.sent, c.readAll(n, 2, c.gateway.follower.Head()))
	}
}

func TestAnUnreadableIndexIsNotTakenForAnEmptyOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.order(3 * time.Second)
	only := c.sequencers[0]
	only.Kill()
	only.DiskFault = failingOn(errorfs.OpFileReadAt, indexPath, syscall.EIO)
	require.ErrorIs(t, only.Start(), syscall.EIO)
	only.DiskFault = nil
	c.start(only)
	require.Equal(t, c.gateway.sent, c.readAll(only, 2, c.gateway.follower.Head()))
}

func TestAnUnreadableJournalIsKeptUntilTheNodeSigns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.order(time.Second)
	victim := c.sequencers[0]
	victim.Kill()
	c.order(5 * time.Second)
	for _, n := range c.sequencers[1:] {
		n.Kill()
	}
	unread := lastFile(victim, "journal")
	victim.DiskFault = failingOn(errorfs.OpFileReadAt, unread, syscall.EIO)
	c.start(victim)
	c.Run(time.Second)
	c.restart(victim)
	before := c.metric(victim, "slot")
	c.start(c.sequencers[1])
	c.Run(5 * time.Second)
	require.Greater(t, c.metric(victim, "slot"), before+64)
	require.Contains(t, victim.Disk.Files(), unread)

	c.start(c.sequencers[2:]...)
	c.Run(5 * time.Second)
	if victim.Err != nil { // the others were joining too
		c.start(victim)
	}
	c.awaitReady()
	c.order(3 * time.Second)
	require.NotContains(t, victim.Disk.Files(), unread)
}
