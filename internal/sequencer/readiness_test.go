package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestThePatienceOfAnUpgradeBeginsAgainOnlyIfOperatorsGoBack(t *testing.T) {
	const patience, old, next = time.Minute, wire.NewestRules, wire.NewestRules + 1
	w := sim.NewWorld(1, sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 1}))
	knows, due := map[wire.NodeID]wire.Rules{}, false
	for _, id := range w.Network.Nodes() {
		knows[id] = next
		n := w.Add(id, func(cfg node.Config) (node.Core, error) {
			answer := func(ask *wire.AskFitness) *wire.Fitness {
				return &wire.Fitness{Request: ask.Request, Fit: true, Knows: knows[id]}
			}
			cfg.UpgradePatience = patience
			r := newReadiness(cfg, answer)
			if id == w.Network.Sequencers().Nodes[0] {
				node.Every(cfg, scrubEvery, r.tick)
			}
			return sim.Receiver(func(from wire.NodeID, m wire.Message) {
				switch m := m.(type) {
				case *wire.AskFitness:
					cfg.Send(answer(m), from)
				case *wire.Fitness:
					r.hearFitness(from, m)
				case *wire.Readiness:
					due = len(m.Topics) > 0
				}
			}), nil
		})
		n.Knows = next
		require.NoError(t, n.Start())
	}
	dueAfter := func(d time.Duration) bool { w.Run(d); return due }
	storage := w.Network.Storage().Nodes
	knows[storage[0]] = old
	require.False(t, dueAfter(patience*3/4))

	knows[storage[1]] = old
	require.False(t, dueAfter(patience/2))
	knows[storage[1]] = next
	require.False(t, dueAfter(patience*3/4))

	w.Node(storage[1]).Isolated = true
	require.False(t, dueAfter(patience/2), "a quorum must be there at the time")
	w.Node(storage[1]).Isolated = false
	require.True(t, dueAfter(3*time.Second))
}
