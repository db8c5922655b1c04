package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestStatusNamesTheCause(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 1, Executors: 3})
	type statuses = []*client.Status
	each := func(change func(*client.Status)) func(statuses) {
		return func(all statuses) { change(all[0]); change(all[1]) }
	}
	full := &client.Error{Code: client.CodeStorageFull, Message: "the disks are full"}
	for _, c := range []struct {
		change  func(statuses)
		serving bool
		says    string
	}{
		{func(statuses) {}, true, ""},
		{each(func(s *client.Status) { s.Time = s.Time.Add(8 * time.Hour) }), true, "dated 8h0m0s in the future"},
		{each(func(s *client.Status) { s.Time, s.Ready = s.Time.Add(8*time.Hour), false }), false, "Nothing is being ordered"},
		{each(func(s *client.Status) { s.Time = s.Time.Add(-time.Minute) }), false, "1m0s old: nothing is being ordered"},
		{each(func(s *client.Status) { s.Received = s.Received.Add(time.Hour) }), false, "machine's clock is 1h0m0s ahead"},
		{each(func(s *client.Status) { s.Received = s.Received.Add(-time.Hour) }), true, "machine's clock is 1h0m0s behind"},
		{func(all statuses) { all[1].Clock = all[1].Clock.Add(-time.Hour) }, true, "clock of gateway:1 is 1h0m0s behind"},
		{each(func(s *client.Status) { s.Clock = s.Clock.Add(time.Hour) }), false, "clock of gateway:0 is 1h0m0s ahead"},
		{func(all statuses) { all[1].SlowCertificates = 205 * time.Millisecond }, true, "slow at gateway:1: storage takes up to 205ms"},
		{func(all statuses) { all[0].Closed = full }, true, "refused by gateway:0: the disks are full"},
		{each(func(s *client.Status) { s.Closed = full }), false, "refused by gateway:0, gateway:1: the disks are full"},
		{func(all statuses) { all[0].Nodes[0].Answering = false }, true, "gateway:0 does not hear from"},
		{each(func(s *client.Status) { s.Nodes[0].Unready = true }), true, "Not ready: sequencer:0."},
		{
			each(func(s *client.Status) { s.Nodes[0].Unready, s.Nodes[0].Backfilling = true, true }), true,
			"Still getting the past back, beside new work: sequencer:0.",
		},
		{
			each(func(s *client.Status) {
				s.Nodes[4].Unready, s.Nodes[5].Unready, s.Nodes[5].ArchiveFault = true, true, true
			}), false, "cannot reach them. Not ready: storage:1. Their archives",
		},
		{
			each(func(s *client.Status) { s.Nodes[4].Unready, s.Nodes[5].Answering = true, false }), false,
			"No answer from storage:1. Not ready: storage:0.",
		},
		{func(all statuses) { all[1].Nodes[5].ArchiveCrowded = true }, true, "The archive of storage:1 is shared by more nodes"},
		{func(all statuses) { all[1].Nodes[4].ArchiveUnreadDays, all[1].Nodes[5].ArchiveUnreadDays = 89, 95 }, true, "files of storage:1 have gone unread for up to 95 days"},
		{
			each(func(s *client.Status) {
				s.Chains = []client.ChainStatus{{Name: "chain-1", Migration: &client.Migration{Since: 5, Step: 2, Visited: 30, Left: 70}}}
			}), false, "since slot 5, and serves no calls until that ends. Step 2 has visited 30 entries, and has 70 left.",
		},
		{ // an answer that is slow says nothing of the clocks
			func(all statuses) {
				all[1].Clock, all[1].Received = sim.Epoch.Add(time.Minute), sim.Epoch.Add(time.Minute)
			},
			true, "",
		},
	} {
		var all statuses
		for i := range 2 {
			s := &client.Status{Gateway: i, Ready: true, Slot: 9, Time: sim.Epoch, Clock: sim.Epoch, Received: sim.Epoch}
			for _, id := range n.Nodes() {
				s.Nodes = append(s.Nodes, client.NodeStatus{Name: n.Name(id), Answering: true})
			}
			all = append(all, s)
		}
		c.change(all)
		v := Diagnose(n, all)
		require.Equal(t, c.serving, v.Serving, c.says)
		require.Equal(t, c.says == "", len(v.Problems) == 0, v.Problems)
		require.Contains(t, strings.Join(v.Problems, "\n"), c.says)
	}
}

func TestStatusSaysWhichZoneCannotBeSparedWhileNodesAreDown(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 1, Executors: 3})
	problems := func(down string) string {
		var all []*client.Status
		for i := range 2 {
			s := &client.Status{Gateway: i, Zone: fmt.Sprint("z", i), Ready: true, Slot: 9, Time: sim.Epoch, Clock: sim.Epoch, Received: sim.Epoch}
			for _, id := range n.Nodes() {
				s.Nodes = append(s.Nodes, client.NodeStatus{Name: n.Name(id), Answering: n.Name(id) != down, Zone: fmt.Sprint("z", id.Index)})
			}
			all = append(all, s)
		}
		return strings.Join(Diagnose(n, all).Problems, "\n")
	}
	require.Empty(t, problems(""))
	require.Contains(t, problems("sequencer:3"), "down now, the loss of zone z0 would stop ordering (2 sequencers left, 3 needed).")
	require.NotContains(t, problems("sequencer:3"), "zone z3 would")
}

func TestStatusSparesNoNodeThatAGrownGroupsOldBatchesNeed(t *testing.T) {
	for _, c := range []struct {
		size uint8
		down []uint8
		says string
	}{
		{4, []uint8{0}, "0 more may fail"},
		{10, []uint8{9}, "2 more may fail"},
		{10, []uint8{8, 9}, "1 more may fail"},
		{10, []uint8{0}, "1 more may fail"},
		{10, []uint8{0, 1}, "0 more may fail"},
		{10, []uint8{0, 1, 2}, "too few may be left to read batches from before the group grew"},
		{16, []uint8{0, 4, 5}, "0 more may fail"}, // for the packs of 7 seats
	} {
		n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 1}, sim.WithAdmin)
		for seat := uint8(4); seat < c.size; seat++ {
			added := wire.SeatChange{Role: wire.RoleStorage, Index: seat}
			added.Key = sim.Key(added.ID()).Public()
			n = n.Amended(wire.Amendment{Slot: wire.Slot(seat), Change: wire.Change{Seat: &added}})
		}
		s := &client.Status{Ready: true, Slot: 99, Time: sim.Epoch, Clock: sim.Epoch, Received: sim.Epoch}
		for _, id := range n.Nodes() {
			down := id.Role == wire.RoleStorage && slices.Contains(c.down, id.Index)
			s.Nodes = append(s.Nodes, client.NodeStatus{Name: n.Name(id), Answering: !down})
		}
		v := DiagnoseAt(n, s)
		require.True(t, v.Serving)
		require.Contains(t, strings.Join(v.Problems, "\n"), c.says, "%d seats", c.size)
	}
}

func TestStatusWarnsOfAnEVMIDThatOtherNetworksShare(t *testing.T) {
	for id, warns := range map[uint64]bool{484201: true, 484205: true, 7777: false, 1_234_567_890: false} {
		n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
			g.Chains[0].Options.EVM = wire.EVMOptions{ChainID: id, GasPerSecond: wire.DefaultGasPerSecond}
		})
		s := &client.Status{Ready: true, Slot: 9, Time: sim.Epoch, Clock: sim.Epoch, Received: sim.Epoch}
		s.Chains = []client.ChainStatus{{Name: n.Chain(1).Name}}
		require.Equal(t, warns, strings.Contains(strings.Join(DiagnoseAt(n, s).Problems, " "), "has the EVM id"), id)
	}
}

func TestStatusSparesNoZoneThatIsNeededBesideNodesThatAreNotReady(t *testing.T) {
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2, Chains: 1, Executors: 3})
	for work, spoil := range map[string]func(*client.Status){
		"ordering":                           func(s *client.Status) { s.Nodes[1].Unready = true },
		"saving":                             func(s *client.Status) { s.Nodes[5].Unready = true },
		"saving, with too few ready already": func(s *client.Status) { s.Nodes[5].Unready, s.Nodes[6].Unready = true, true },
		"all calls": func(s *client.Status) {
			if s.Gateway == 1 {
				s.Closed = &client.Error{Code: client.CodeUnavailable}
			}
		},
	} {
		var all []*client.Status
		for i := range 2 {
			s := &client.Status{Gateway: i, Zone: fmt.Sprint("z", i), Ready: true, Slot: 9, Time: sim.Epoch, Clock: sim.Epoch, Received: sim.Epoch}
			for _, id := range n.Nodes() {
				s.Nodes = append(s.Nodes, client.NodeStatus{Name: n.Name(id), Answering: true, Zone: fmt.Sprint("z", id.Index)})
			}
			spoil(s)
			all = append(all, s)
		}
		v := Diagnose(n, all)
		require.Contains(t, strings.Join(v.Problems, "\n"), "the loss of zone z0 would stop", work)
		require.NotEmpty(t, v.Zones[0].Stops, work)
	}
}
