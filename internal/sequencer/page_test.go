package sequencer_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const (
	indexPath    = sim.Dir + "/slots/index.v1"
	registryPath = sim.Dir + "/" + wire.RegistryFile
)

func failingOn(kind errorfs.OpKind, pathPart string, err error) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, pathPart) {
			return err
		}
		return nil
	}
}

// order has batches ordered for a while, and waits for the last of them.
func (c *cluster) order(d time.Duration) {
	c.gateway.sending = true
	c.Run(d)
	c.gateway.sending = false
	c.Run(2 * time.Second)
}

// requireResumeAfter stops all sequencers and harms each. They must start with all their pages, and serve them.
func (c *cluster) requireResumeAfter(harm func(*sim.Node)) {
	head := c.gateway.follower.Head()
	for _, n := range c.sequencers {
		n.Kill()
	}
	for _, n := range c.sequencers {
		// A log this short is still in the journal too, so the first try is without that.
		whole := n.Backup()
		harm(n)
		require.NoError(c.t, n.Disk.FS.RemoveAll(sim.Dir+"/journal"))
		c.start(n)
		require.Greater(c.t, c.metric(n, "slot"), float64(head-64))
		n.Rewind(whole)
		harm(n)
	}
	c.start(c.sequencers...)
	c.awaitReady()
	for _, n := range c.sequencers {
		require.Equal(c.t, c.gateway.sent, c.readAll(n, 2, head))
	}
}

func TestTheIndexOfEverySequencerIsMadeAgainFromItsSegments(t *testing.T) {
	harms := map[string]func(*testing.T, *sim.Node){
		"torn": func(_ *testing.T, n *sim.Node) {
			n.Disk.WriteFile(indexPath, []byte(strings.Repeat("\xa7", len(n.Disk.ReadFile(indexPath)))))
		},
		"torn within": func(_ *testing.T, n *sim.Node) { n.Disk.WriteFile(indexPath, make([]byte, 3*8)) },
		"deleted":     func(t *testing.T, n *sim.Node) { require.NoError(t, n.Disk.FS.Remove(indexPath)) },
	}
	for name, harm := range harms {
		t.Run(name+", with archives", func(t *testing.T) {
			c, _ := archiving(t)
			c.requireResumeAfter(func(n *sim.Node) { harm(t, n) })
		})
		t.Run(name+", alone", func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.order(6 * time.Second)
			c.requireResumeAfter(func(n *sim.Node) { harm(t, n) })
		})
	}
}

func TestEverySequencersCatalogIsMadeAgainFromItsArchive(t *testing.T) {
	c, _ := archiving(t)
	c.requireResumeAfter(func(n *sim.Node) {
		for _, path := range n.Disk.Files() {
			if strings.Contains(path, "archived") {
				require.NoError(t, n.Disk.FS.Remove(path))
			}
		}
	})
}

func TestAFailedWriteOfTheRegistryIsMadeAgain(t *testing.T) {
	c := newOutdated(t) // whose first slot has an amendment
	for _, n := range c.sequencers {
		n.DiskFault = failingOn(errorfs.OpCreate, wire.RegistryFile, syscall.ENOSPC)
	}
	c.start(c.Nodes()...)
	c.order(time.Second)
	for _, n := range c.sequencers {
		n.DiskFault = nil
	}
	c.order(3 * time.Second)
	for _, n := range c.sequencers {
		require.NotEmpty(t, n.Disk.ReadFile(registryPath))
	}
}

func TestSlotsOutliveTheRegistrysFile(t *testing.T) {
	c := newOutdated(t)
	c.start(c.Nodes()...)
	c.order(5 * time.Second)
	c.requireResumeAfter(func(n *sim.Node) { require.NoError(t, n.Disk.FS.Remove(registryPath)) })
}

func TestPagesThatTheDiskRefusesAreFetchedFromPeers(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	victim := c.sequencers[0]
	victim.Archiving = node.Archiving{SegmentBytes: 4 << 10}
	c.start(c.Nodes()...)
	c.order(5 * time.Second)
	victim.Kill()
	victim.DiskFault = failingOn(errorfs.OpFileReadAt, "slots/0000000001", syscall.EIO)
	c.start(victim)
	c.awaitReady()
	require.Equal(t, c.gateway.sent, c.readAll(victim, 2, c.gateway.follower.Head()))
	require.Positive(t, c.metric(victim, "repaired_pages_total"))
}

func TestALackOfDescriptorsStopsNoReaderOfPages(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 1)
	only := c.sequencers[0]
	only.Archiving = node.Archiving{SegmentBytes: 4 << 10}
	c.start(c.Nodes()...)
	c.order(5 * time.Second)
	only.Kill()
	c.start(only)
	only.DiskFault = failingOn(errorfs.OpOpen, "slots/", syscall.EMFILE)
	c.After(time.Second, func() { only.DiskFault = nil })
	require.Equal(t, c.gateway.sent, c.readAll(only, 2, c.gateway.follower.Head()))
}

func TestAQuietChainIsFollowedWhileTheArchiveIsDown(t *testing.T) {
	c, archives := archiving(t)
	quietSince := c.gateway.follower.Head()
	c.Run(2 * time.Minute) // idle slots, whose pages go to the archive
	for _, a := range archives {
		a.Down = true
	}
	c.gateway.lane.Nonce, c.gateway.sent = c.gateway.lane.Nonce+1, 0 // the old lane is forgotten
	c.gateway.send()
	c.Run(time.Second)
	for _, n := range c.sequencers { // so that no old page is in memory
		n.Kill()
		c.start(n)
	}

	batches, reader := 0, new(standIn)
	c.start(c.Add(c.Network.Gateways().Nodes[1], func(cfg node.Config) (node.Core, error) {
		reader.follower = follower.New(cfg, follower.Options{Topic: 2, After: quietSince, Deliver: func(p *wire.ProvenSlice) {
			batches += len(p.Slice.Batches)
		}})
		reader.follower.Expect(true)
		return reader, nil
	}))
	c.await(10*time.Second, "the new batch", func() bool { return batches == 1 })
}

func TestAPagerTakesAnswersThatComeLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.order(time.Second)
	var pager *follower.Pager
	reader := c.Add(c.Network.Gateways().Nodes[1], func(cfg node.Config) (node.Core, error) {
		pager = follower.NewPager(cfg, 2, 0, 40)
		pager.Next(func([]*wire.ProvenSlice) {})
		return pagerCore{new(standIn), pager}, nil
	})
	c.Distance = func(_, to *sim.Node) time.Duration {
		if to == reader {
			return 5 * time.Second
		}
		return 0
	}
	c.start(reader)
	c.await(6*time.Second, "the page", func() bool { return pager.Head() == 40 })
}

type pagerCore struct {
	node.Core
	pager *follower.Pager
}

func (pagerCore) EndTurn() time.Time { return time.Time{} }

func (p pagerCore) Receive(from wire.NodeID, m wire.Message) {
	if found, ok := m.(*wire.FoundSlice); ok {
		p.pager.Receive(from, &found.ProvenSlice)
	}
}

func TestAnUnreadableJournalIsDoneWithoutOnlyWhileAQuorumSigns(t *testing.T) {
	c := loaded(t)
	victim := c.sequencers[0]
	victim.DiskFault = failingOn(errorfs.OpFileReadAt, "journal/", syscall.EIO)
	c.restart(victim)
	c.awaitReady()

	for _, n := range c.sequencers {
		n.DiskFault = victim.DiskFault
	}
	c.restart(c.sequencers...)
	c.Run(3 * time.Second)
	for _, n := range c.sequencers {
		require.Zero(t, c.metric(n, "signing"))
		n.DiskFault = nil
	}
	require.True(t, slices.ContainsFunc(c.sequencers, func(n *sim.Node) bool { return n.Err != nil }))
	c.restart(c.sequencers...)
	c.awaitProgress(5 * time.Second)
}
