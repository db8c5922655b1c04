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

// turns counts the slices that a sequencer sends in one turn, since a vote that arrives meanwhile waits for them all.
type turns struct {
	node.Core
	node.Env
	slices, most int
}

func (t *turns) Send(m wire.Message, to ...wire.NodeID) {
	switch m.(type) {
	case *wire.PreparedSlice, *wire.PreparedFind:
		t.slices++
	}
	t.Env.Send(m, to...)
}

func (t *turns) EndTurn() time.Time {
	defer func() { t.most, t.slices = max(t.most, t.slices), 0 }()
	return t.Core.EndTurn()
}

// After a power cut every executor is behind, and asks at the same moment.
func TestACrowdThatCatchesUpIsServedInShortTurns(t *testing.T) {
	t.Parallel()
	const behind, asks = 100, 48
	n := sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: 20, Executors: 3})
	c := &cluster{World: sim.NewWorld(1, n), t: t}
	counted, id := new(turns), n.Sequencers().Nodes[0]
	c.sequencers = []*sim.Node{c.Add(id, func(cfg node.Config) (_ node.Core, err error) {
		counted.Env, cfg.Env = cfg.Env, counted
		counted.Core, err = sequencer.Start(cfg)
		return counted, err
	})}
	c.AddEmptyStorage()
	c.Add(n.Gateways().Nodes[0], func(cfg node.Config) (node.Core, error) {
		c.gateway = newGateway(c, cfg)
		return c.gateway, nil
	})
	c.start(c.Nodes()...)
	c.gateway.sending = true
	require.True(t, c.RunUntil(10*time.Second, func() bool { return c.gateway.follower.Head() > behind }))
	c.gateway.sending = false
	c.Run(time.Second)

	var crowd []wire.NodeID
	heads, found := map[wire.NodeID]wire.Slot{}, 0
	for _, id := range n.Nodes() {
		if id.Role != wire.RoleExecutor {
			continue
		}
		crowd = append(crowd, id)
		c.start(c.Add(id, func(node.Config) (node.Core, error) {
			return sim.Receiver(func(_ wire.NodeID, m wire.Message) {
				switch m := m.(type) {
				case *wire.ProvenSlice:
					require.LessOrEqual(t, m.Slice.Prev, heads[id])
					heads[id] = m.Header.Slot
				case *wire.FoundSlice:
					require.NoError(t, m.Verify(n))
					found++
				}
			}), nil
		}))
	}
	c.sequencers[0].Do(func() {
		for _, id := range crowd {
			counted.Receive(id, &wire.Follow{Topic: 2})
			for slot := range wire.Slot(asks) {
				counted.Receive(id, &wire.AskSlice{Topic: 2, Slot: slot + 1})
			}
		}
	})
	c.Run(100 * ms)
	require.Equal(t, asks*len(crowd), found)
	for _, id := range crowd {
		require.GreaterOrEqual(t, heads[id], wire.Slot(behind))
	}
	require.LessOrEqual(t, counted.most, 256)
}
