package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// storageFollows has the storage stand-in tell the gateway's head as its own.
func (c *cluster) storageFollows() {
	c.tamper = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Head); ok {
			return &wire.Head{Slot: c.gateway.follower.Head(), Clock: wire.TimeOf(c.Now())}
		}
		return m
	}
}

func (c *cluster) signers(nodes ...*sim.Node) (count int) {
	for _, n := range nodes {
		count += int(c.metric(n, "signing"))
	}
	return count
}

func TestSequencersThatAreAllEmptyWaitForARealDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.gateway.sending = true
	c.Run(time.Second)
	kept := c.sequencers[3].Backup()
	for _, n := range c.sequencers {
		n.Wipe()
	}
	for range 2 { // storage has lost its disks too, and so knows of no slot
		c.restart(c.sequencers...)
		c.Run(3 * time.Second)
		require.Zero(t, c.signers(c.sequencers...))
	}
	c.sequencers[3].Rewind(kept)
	c.start(c.sequencers[3])
	c.awaitReady()
}

func TestSequencersFromTheirFirstFoldersBeginNoSecondLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.storageFollows()
	c.gateway.sending = true
	c.Run(time.Second)
	c.sequencers[3].Kill()
	for _, n := range c.sequencers[:3] {
		n.Rewind(sim.NewDisk())
	}
	c.start(c.sequencers[:3]...)
	c.Run(5 * time.Second)
	require.Zero(t, c.signers(c.sequencers[:3]...))
	c.start(c.sequencers[3])
	c.awaitReady()
	c.awaitProgress(2 * time.Second)
}

func TestAPowerCutJustAfterTheFirstSlotIsNotTakenForLostDisks(t *testing.T) {
	t.Parallel()
	c := layOutCluster(t, 1, 4)
	c.storageFollows()
	c.start(c.Nodes()...)
	c.await(5*time.Second, "the first slot", func() bool { return c.gateway.follower.Head() > 0 })
	c.restart(c.sequencers...)
	c.gateway.sending = true
	c.awaitProgress(3 * time.Second)
}

func TestWithSlowSlotsARestartedSequencerStillWaitsForItsNonce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, func(g *wire.Genesis) { g.Params = g.Params.WithInterval(1_000_000) })
	for _, n := range c.sequencers {
		c.Run(2100 * ms)
		c.restart(n)
		c.awaitReady()
		require.Zero(t, c.metric(n, "fallback_joins_total"))
	}
}

// A node's registry lies outside its data folder, and so outlives the disk.
func TestEmptySequencersWaitThoughTheirRegistryHasAHandover(t *testing.T) {
	for name, empty := range map[string]func(*sim.Node){
		"no data":       (*sim.Node).Wipe,
		"first folders": func(n *sim.Node) { n.Rewind(sim.NewDisk()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := governedCluster(t, 1)
			known := c.handOver()
			c.start(c.sequencers[3])
			c.awaitReady()
			c.awaitProgress(2 * time.Second)
			kept := c.sequencers[0].Backup()
			for _, n := range c.sequencers {
				empty(n)
				n.Network = known.Clone()
			}
			var log strings.Builder
			c.Log = &log
			c.start(c.sequencers...)
			c.Run(5 * time.Second) // storage has lost its disks too, and so knows of no slot
			require.Zero(t, c.signers(c.sequencers...))
			require.Equal(t, len(c.sequencers), strings.Count(log.String(), "none will begin a second one"))
			c.sequencers[0].Rewind(kept)
			c.start(c.sequencers[0])
			c.awaitReady()
			c.awaitProgress(5 * time.Second)
		})
	}
}

func TestAStorageGroupThatWasDownAllowsNoSecondLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4, func(g *wire.Genesis) {
		second := sim.Key(wire.NodeID{Role: wire.RoleStorage, Index: 1})
		g.Storage, g.Params.StorageGroups = append(g.Storage, wire.Member{Key: second.Public()}), 2
	})
	backUp := func() (disks []*sim.Disk) {
		for _, n := range c.sequencers {
			disks = append(disks, n.Backup())
		}
		return disks
	}
	startFrom := func(disks []*sim.Disk) {
		for i, n := range c.sequencers {
			n.Rewind(disks[i])
		}
		c.Run(time.Second)
		c.start(c.sequencers...)
	}
	old := backUp()
	c.Run(3 * time.Second)
	kill(c.sequencers...)
	own, head, silent := backUp(), c.gateway.follower.Head(), true
	c.tamper = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Head); !ok || from.ID.Index == 0 { // the group that knows of no slot
			return m
		} else if silent {
			return nil
		}
		return &wire.Head{Slot: head, Clock: wire.TimeOf(c.Now())}
	}
	startFrom(old)
	for _, silent = range []bool{true, false} {
		c.Run(5 * time.Second)
		require.Zero(t, c.signers(c.sequencers...))
	}
	startFrom(own)
	c.awaitReady()
}
