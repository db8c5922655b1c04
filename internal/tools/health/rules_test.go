package health

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestStatusShowsWhoIsReadyForAnUpgrade(t *testing.T) {
	const this, next = int(wire.NewestRules), int(wire.NewestRules + 1)
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 2, Executors: 3})
	told := func(upgraded func(wire.NodeID) bool) string {
		knows := map[bool]int{false: this, true: next}
		s := &client.Status{NewestRules: knows[upgraded(n.Gateways().Nodes[0])]}
		for _, id := range n.Nodes() {
			s.Nodes = append(s.Nodes, client.NodeStatus{Name: n.Name(id), Answering: true, NewestRules: knows[upgraded(id)]})
		}
		var text strings.Builder
		rules := rulesOf(n, []*client.Status{s})
		rules.write(&text)
		return strings.Join(strings.Fields(text.String()), " ")
	}
	require.NotContains(t, told(func(id wire.NodeID) bool { return id.Role == wire.RoleExecutor }), "upgrade")
	said := told(func(id wire.NodeID) bool { return id.Index < 2 })
	require.Contains(t, said, "can go back")
	require.Contains(t, said, "sequencers 2 of 4 3 sequencer:2, sequencer:3 storage 2 of 4 3 storage:2, storage:3 gateways 1 of 1 1 none")
	require.Contains(t, told(func(id wire.NodeID) bool { return id.Index < 3 }), "Enough nodes are ready")

	n = n.Amended(wire.Amendment{Slot: 1, Change: wire.SwitchTo(wire.NewestRules + 1)},
		wire.Amendment{Slot: 2, Change: wire.Change{ChainRules: &wire.ChainSwitch{Rules: wire.NewestRules + 1, Chains: []wire.ChainID{1}}}})
	said = told(func(id wire.NodeID) bool { return id.Chain != 2 || id.Index > 1 })
	require.True(t, strings.HasSuffix(said, "waiting for chain-2 1 of 3 2 executor:chain-2:0, executor:chain-2:1"), said)
}
