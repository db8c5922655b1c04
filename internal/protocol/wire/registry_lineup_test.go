package wire_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func seatChange(n *wire.Network, role wire.Role, index uint8, edit func(*wire.SeatChange)) wire.Change {
	seat := n.Entry(wire.NodeID{Role: role, Index: index})
	edit(&seat)
	return wire.Change{Revision: n.LineupRevision() + 1, Expiry: 1000, Seat: &seat}
}

func heldBy(number int) func(*wire.SeatChange) {
	return func(s *wire.SeatChange) {
		s.Member = wire.Member{Key: member(number).Key, Address: fmt.Sprint("host:", number)}
		if s.Role == wire.RoleGateway {
			s.URL = "https://host"
		}
	}
}

func vacate(s *wire.SeatChange) { s.Gateway = wire.Gateway{} }

func TestRulesForMembers(t *testing.T) {
	const sequencer, storage, gateway = wire.RoleSequencer, wire.RoleStorage, wire.RoleGateway
	first := governed()
	n := first.Amended(wire.Amendment{Slot: 10, Change: seatChange(first, sequencer, 0, heldBy(1))})
	but := func(edit func(*wire.SeatChange)) func(*wire.SeatChange) {
		return func(s *wire.SeatChange) { heldBy(2)(s); edit(s) }
	}
	keyOf := func(m wire.Member) func(*wire.SeatChange) { return but(func(s *wire.SeatChange) { s.Key = m.Key }) }
	admins := func(threshold uint8, keys ...sig.PublicKey) wire.Change {
		return wire.Change{Revision: 2, Expiry: 1000, Admins: &wire.Admins{Keys: keys, Threshold: threshold}}
	}
	for name, c := range map[string]struct {
		change wire.Change
		want   error
	}{
		"a new sequencer":      {seatChange(n, sequencer, 1, heldBy(2)), nil},
		"a new address":        {seatChange(n, storage, 1, func(s *wire.SeatChange) { s.Address = "moved:1" }), nil},
		"a fifth storage node": {seatChange(n, storage, 4, heldBy(2)), nil},
		"a second gateway":     {seatChange(n, gateway, 1, heldBy(2)), nil},
		"new admins":           {admins(1, stranger.Public()), nil},
		"a fifth sequencer":    {seatChange(n, sequencer, 4, heldBy(2)), wire.ErrChange},
		"a gap in the seats":   {seatChange(n, storage, 5, heldBy(2)), wire.ErrChange},
		"a replay":             {n.Amendments()[0].Change, wire.ErrChange},
		"no change":            {seatChange(n, sequencer, 0, heldBy(1)), wire.ErrChange},
		"a retired key":        {seatChange(n, sequencer, 0, keyOf(first.Sequencers().Members[0])), wire.ErrChange},
		"an executor's key":    {seatChange(n, storage, 0, keyOf(n.Executors(1).Members[0])), wire.ErrChange},
		"a taken address": {
			seatChange(n, storage, 0, but(func(s *wire.SeatChange) { s.Address = "host:1" })), wire.ErrChange,
		},
		"no port": {
			seatChange(n, storage, 0, but(func(s *wire.SeatChange) { s.Address = "host" })), wire.ErrChange,
		},
		"no URL": {
			seatChange(n, gateway, 0, but(func(s *wire.SeatChange) { s.URL = "host" })), wire.ErrChange,
		},
		"a storage node's URL": {
			seatChange(n, storage, 0, but(func(s *wire.SeatChange) { s.URL = "http://host" })), wire.ErrChange,
		},
		"a sequencer removed":    {seatChange(n, sequencer, 1, vacate), wire.ErrQuorum},
		"a storage node removed": {seatChange(n, storage, 3, vacate), wire.ErrQuorum},
		"the last gateway":       {seatChange(n, gateway, 0, vacate), wire.ErrQuorum},
		"no admins":              {admins(0), wire.ErrChange},
		"too high a threshold":   {admins(2, stranger.Public()), wire.ErrChange},
	} {
		require.ErrorIs(t, n.Allows(approved(n, c.change, firstAdmin, secondAdmin, stranger), 50, 500), c.want, name)
		if c.want == nil {
			require.ErrorIs(t, n.Allows(approved(n, c.change, firstAdmin, owner, stranger), 50, 500), wire.ErrApproval,
				name)
		}
	}

	tiny := sim.NewNetwork(sim.Shape{Sequencers: 3, Storage: 2, Gateways: 1})
	for _, c := range []wire.Change{
		seatChange(tiny, sequencer, 0, heldBy(2)), seatChange(tiny, storage, 2, heldBy(2)),
	} {
		require.ErrorIs(t, tiny.Allows(approved(tiny, c), 50, 500), wire.ErrQuorum)
	}
}

func TestEachSlotHasItsOwnMembers(t *testing.T) {
	first := governed()
	n := first.Amended(wire.Amendment{Slot: 10, Change: seatChange(first, wire.RoleStorage, 4, heldBy(1))})
	n = n.Amended(wire.Amendment{Slot: 20, Change: seatChange(n, wire.RoleSequencer, 2, heldBy(2))})
	require.Equal(t, []int{4, 5}, []int{n.GroupAt(0, 10).Size(), n.GroupAt(0, 11).Size()})
	for slot, epoch := range map[wire.Slot]wire.Epoch{1: 0, 20: 0, 21: 1} {
		committee, err := n.SequencersOf(&wire.BlockHeader{Slot: slot, View: epoch.Start() + 1})
		require.NoError(t, err)
		require.Equal(t, epoch == 1, committee.Members[2].Key == member(2).Key)
		_, err = n.SequencersOf(&wire.BlockHeader{Slot: slot, View: (1 - epoch).Start() + 1})
		require.ErrorIs(t, err, wire.ErrEpoch)
	}
	_, err := n.SequencersOf(&wire.BlockHeader{View: 30})
	require.ErrorIs(t, err, wire.ErrEpoch, "a filler is never a slot")

	retired := first.Sequencers().Members[2].Key
	for slot, want := range map[wire.Slot]bool{19: true, 20: false} {
		past := n.After(slot)
		_, seated := past.Seat(retired)
		require.Equal(t, want, seated)
		require.Equal(t, n.Registry(), past.Amended(n.Amendments()[past.Registry().Changes:]...).Registry())
	}
}

func TestAHandoverCannotBeSkipped(t *testing.T) {
	first := governed()
	handedOver := first.Amended(wire.Amendment{Slot: 50, Change: seatChange(first, wire.RoleSequencer, 3, heldBy(1))})
	learner, quorum := governed(), first.Sequencers().Quorum
	require.NoError(t, learner.Learn(prove(handedOver, quorum)))

	later := handedOver.Amended(wire.Amendment{Slot: 60, Change: newChain("late", member(5))})
	p := &wire.ProvenRegistry{
		Header:     wire.BlockHeader{Slot: 60, View: wire.Epoch(1).Start() + 9, Registry: later.Registry()},
		Amendments: slices.Clone(later.Amendments()),
	}
	digest := wire.Ballot{Kind: wire.Finalize, View: p.Header.View, Block: p.Header.Hash()}.Digest(first)
	for _, id := range first.Sequencers().Nodes[:quorum] {
		p.Finality.Votes = append(p.Finality.Votes,
			wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	require.ErrorIs(t, governed().Learn(p), wire.ErrEpoch)
	require.NoError(t, learner.Learn(p))

	restored := governed()
	require.NoError(t, restored.Restore(learner.Saved()))
	require.Equal(t, later.Registry(), restored.Registry())
}
