package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/testing/sim"
)

const year = 365 * 24 * time.Hour

// clocked is four sequencers and four stand-ins for storage, whose machines can boot with any time.
type clocked struct {
	*cluster
	confirmed wire.Time // by the sequencers' operators
}

func newClocked(t *testing.T) *clocked {
	t.Parallel()
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 3})
	c := &clocked{cluster: &cluster{World: sim.NewWorld(1, n), t: t}}
	for _, id := range n.Sequencers().Nodes {
		c.sequencers = append(c.sequencers, c.Add(id, func(cfg node.Config) (node.Core, error) {
			cfg.ConfirmedTime = c.confirmed
			return sequencer.Start(cfg)
		}))
	}
	c.AddEmptyStorage()
	c.start(c.Add(n.Gateways().Nodes[0], func(cfg node.Config) (node.Core, error) {
		c.gateway = newGateway(c.cluster, cfg)
		return c.gateway, nil
	}))
	return c
}

// boot cuts the sequencers' power, and runs them for a while with clocks that are ahead. It returns the slots made.
func (c *clocked) boot(ahead time.Duration) int {
	for _, n := range c.sequencers {
		if n.Up() {
			n.Crash()
		}
	}
	c.Run(time.Second)
	c.jump(ahead)
	c.start(c.sequencers...)
	return c.slotsIn(20 * time.Second)
}

func (c *clocked) setStorageClocks(ahead ...time.Duration) {
	for i, id := range c.Network.Storage().Nodes {
		c.Node(id).Jump = ahead[i]
	}
}

func (c *clocked) requireLead(lead time.Duration) {
	c.t.Helper()
	require.WithinDuration(c.t, c.Now().Add(lead), c.gateway.follower.Time().Std(), time.Second)
}

func TestSequencersThatBootFarAheadLeaveTheLogAlone(t *testing.T) {
	for name, storage := range map[string][]time.Duration{
		"right storage": {0, 0, 0, 0}, "less than a quorum of storage is as wrong": {year, 9 * year, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClocked(t)
			c.setStorageClocks(storage...)
			for range 2 { // before the first slot, and after it
				require.Zero(t, c.boot(year))
				c.boot(0)
				c.requireLead(0)
			}
		})
	}
}

func TestClocksThatBootedFarAheadNeedOnlyBePutRight(t *testing.T) {
	c := newClocked(t)
	c.boot(0)
	c.boot(year)
	c.jump(0)
	c.Run(20 * time.Second)
	c.requireLead(0)
}

func TestAJumpOfTheSequencersAloneNeverReachesTheLog(t *testing.T) {
	c := newClocked(t)
	c.boot(0)
	c.jump(8 * time.Hour)
	c.Run(2 * time.Minute)
	c.jump(0)
	c.Run(20 * time.Second)
	c.requireLead(0)
}

func TestTheLogGoesOnByItselfAfterAWeek(t *testing.T) {
	const week = 7 * 24 * time.Hour
	c := newClocked(t)
	c.boot(0)
	c.setStorageClocks(week, week-time.Minute, week, 0)
	c.boot(week)
	c.requireLead(week)
}

func TestOperatorsCanConfirmATimeInPlaceOfStorage(t *testing.T) {
	const day = 24 * time.Hour
	c := newClocked(t)
	c.boot(0)
	c.setStorageClocks(day, day, 0, 0) // a day has passed, and two clocks have stood still
	require.Zero(t, c.boot(day))
	c.confirmed = wire.TimeOf(c.Now().Add(day))
	c.boot(day)
	c.requireLead(day)
	require.Zero(t, c.boot(year), "a setting that is left in place confirms no later time")
}
