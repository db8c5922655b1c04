package sequencer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/wire"
)

func TestOnlyAChainThatOwesAnOldReportIsHurried(t *testing.T) {
	c := loaded(t)
	hurriedAt := map[wire.NodeID][]wire.Slot{}
	senders := map[wire.NodeID]bool{}
	c.tamper = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, hurry := m.(*wire.Hurry); hurry && from.ID.Role == wire.RoleSequencer {
			senders[from.ID] = true
			hurriedAt[to.ID] = append(hurriedAt[to.ID], c.gateway.follower.Head())
		}
		return m
	}
	mute := c.Add(c.Network.Executors(2).Nodes[0], newExecutor).ID // it never starts
	c.Run(3 * time.Second)
	require.Len(t, hurriedAt, 1)
	age := c.Network.Params.ReportAge
	require.LessOrEqual(t, hurriedAt[mute][0], c.gateway.headers[0].Slot+age*2/3)
	require.Len(t, senders, c.Network.Sequencers().Faults()+1)
	require.InDelta(t, int(age/4), int(hurriedAt[mute][len(senders)]-hurriedAt[mute][0]), 2)
}
