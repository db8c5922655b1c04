package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/follower"
	"harborline.example/harborline/internal/testing/sim"
)

// quorumOnOldDisks starts three sequencers on old disks by mistake, while the fourth is down. It returns the disks that they
// should have.
func (c *cluster) quorumOnOldDisks() (own []*sim.Disk) {
	c.gateway.sending = true
	c.Run(time.Second)
	var old []*sim.Disk
	for _, n := range c.sequencers[:3] {
		old = append(old, n.Backup())
	}
	c.Run(time.Second)
	kill(c.sequencers...)
	c.Run(time.Second)
	for i, n := range c.sequencers[:3] {
		own = append(own, n.Backup())
		n.Rewind(old[i])
		c.start(n)
	}
	return own
}

func TestAQuorumOnOldDisksWaitsAndSaysWhy(t *testing.T) {
	for name, mend := range map[string]func(c *cluster, own []*sim.Disk){
		"all get their own at once": func(c *cluster, own []*sim.Disk) {
			for i, disk := range own {
				c.sequencers[i].Rewind(disk)
			}
			c.start(c.sequencers[:3]...)
		},
		"they get them one at a time": func(c *cluster, own []*sim.Disk) {
			for i, disk := range own {
				c.sequencers[i].Rewind(disk)
				c.start(c.sequencers...)
				c.Run(2 * time.Second)
			}
		},
		"the fourth starts": func(c *cluster, _ []*sim.Disk) { c.start(c.sequencers[3]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 4)
			var log strings.Builder
			c.Log = &log
			c.storageFollows()
			own := c.quorumOnOldDisks()
			c.Run(time.Minute)
			require.Zero(t, c.signers(c.sequencers[:3]...))
			require.Equal(t, 3, strings.Count(log.String(), "give them their own disks"))
			mend(c, own)
			c.awaitProgress(5 * time.Second)
		})
	}
}

// The stand-in for storage knows of no slot, as if the same mistake had struck it.
func TestAFollowerStopsIfStorageGoesBackWithTheSequencers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	for _, n := range c.sequencers {
		c.liars[n.ID] = true // they sign in both logs
	}
	c.quorumOnOldDisks()
	reader := c.Node(c.gateway.cfg.Self)
	c.await(2*time.Minute, "the follower to stop", func() bool { return reader.Err != nil })
	require.ErrorIs(t, reader.Err, follower.ErrSecondLog)
}
