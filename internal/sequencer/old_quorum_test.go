package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/follower"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/sim"
)

// quorumOnOldDisks has three sequencers whose second log has passed the true one. It returns the disks that they should have.
func quorumOnOldDisks(t *testing.T) (c *cluster, own []*sim.Disk) {
	t.Parallel()
	c = newCluster(t, 1, 4)
	restore := c.backUp()
	c.Run(time.Second)
	good := c.sequencers[3]
	top := c.metric(good, "slot")
	for _, n := range c.sequencers {
		n.Kill()
		c.liars[n.ID] = true // they sign in both logs
	}
	for _, n := range c.sequencers[:3] {
		own = append(own, n.Backup())
	}
	restore(good)
	c.await(time.Minute, "the true log to be passed", func() bool { return c.metric(c.sequencers[0], "slot") > top+20 })
	c.supervise(3)
	require.ErrorContains(t, good.Err, "stop them all, and only then start them on their own disks")
	return c, own
}

// supervise starts the sequencers that are down, so many times.
func (c *cluster) supervise(times int) {
	for range times {
		for _, n := range c.sequencers {
			if n.Err != nil {
				require.ErrorIs(c.t, n.Err, follower.ErrSecondLog)
				n.Err = nil
			}
			if !n.Up() {
				c.start(n)
			}
		}
		c.Run(2 * time.Second)
	}
}

// standstill restarts all sequencers, and says where their log stands if it does not go on.
func (c *cluster) standstill() error {
	for _, n := range c.sequencers {
		n.Kill()
	}
	clear(c.slots)
	c.supervise(2)
	first := c.sequencers[0]
	slot := c.metric(first, "slot")
	c.Run(3 * time.Second)
	for _, n := range c.sequencers {
		require.NoError(c.t, n.Err)
	}
	if c.metric(first, "slot") == slot {
		return fmt.Errorf("the true log stands at slot %v, in view %v", slot, c.metric(first, "view"))
	}
	return nil
}

func TestTheTrueLogGoesOnIfAQuorumOnOldDisksIsStoppedBeforeItGetsItsOwn(t *testing.T) {
	c, own := quorumOnOldDisks(t)
	for i, disk := range own {
		c.sequencers[i].Rewind(disk)
	}
	require.NoError(t, c.standstill())
}

// The second log is later in every way, so its finalizations reach the journal of a disk that is put back.
func TestTheTrueLogGoesOnIfAQuorumOnOldDisksGetsItsOwnOneAtATime(t *testing.T) {
	c, own := quorumOnOldDisks(t)
	for i, disk := range own {
		c.sequencers[i].Rewind(disk)
		c.supervise(3)
	}
	knownbug.Shows(t, c.standstill())
}
