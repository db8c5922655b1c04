package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestStatusSaysWhatAGrownGroupsPastBears(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 1}, sim.WithAdmin)
	for seat := uint8(4); seat < 12; seat++ {
		added := wire.SeatChange{Role: wire.RoleStorage, Index: seat}
		added.Key = sim.Key(added.ID()).Public()
		n = n.Amended(wire.Amendment{Slot: wire.Slot(seat), Change: wire.Change{Seat: &added}})
	}
	problems := func(behind string, down ...string) string {
		s := &client.Status{Ready: true, Slot: 99, Time: sim.Epoch, Clock: sim.Epoch, Received: sim.Epoch}
		for _, id := range n.Nodes() {
			name := n.Name(id)
			up := !slices.Contains(down, name)
			s.Nodes = append(s.Nodes, client.NodeStatus{Name: name, Answering: up, HoldsPast: up && name != behind})
		}
		return strings.Join(DiagnoseAt(n, s).Problems, "\n")
	}
	require.Contains(t, problems("storage:7"), "may bear only 2 lost disks among the first 4, and not yet 5 of any. It has yet to reach storage:7.")
	require.Empty(t, problems(""))
	require.Contains(t, problems("storage:7", "storage:0", "storage:1"), "0 more may fail")
	require.Contains(t, problems("", "storage:0", "storage:1"), "1 more may fail")
}
