package wire_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

func newGroup(first, size int) (c wire.GroupChange) {
	for number := first; number < first+size; number++ {
		c.Add = append(c.Add, wire.Member{Key: member(number).Key, Address: fmt.Sprint("host:", number)})
	}
	return c
}

func groupChange(n *wire.Network, c wire.GroupChange) wire.Change {
	return wire.Change{Revision: n.LineupRevision() + 1, Expiry: 1000, Groups: &c}
}

func using(groups ...uint32) wire.GroupChange { return wire.GroupChange{Use: groups} }

func TestRulesForStorageGroups(t *testing.T) {
	n := governed()
	n = n.Amended(wire.Amendment{Slot: 10, Change: groupChange(n, newGroup(10, 4))})
	but := func(edit func(add []wire.Member)) wire.GroupChange {
		c := newGroup(20, 4)
		edit(c.Add)
		return c
	}
	for want, c := range map[string]wire.GroupChange{
		"must either add":          {},
		"or name those to use":     {Add: newGroup(20, 4).Add, Use: []uint32{1}},
		"needs 4 nodes or more":    newGroup(20, 3),
		"which is the limit":       newGroup(20, 230),
		"needs a key":              but(func(add []wire.Member) { add[1].Key = wire.Member{}.Key }),
		"shares its key":           but(func(add []wire.Member) { add[1].Key = add[0].Key }),
		"or its address":           but(func(add []wire.Member) { add[1].Address = add[0].Address }),
		"has the address":          but(func(add []wire.Member) { add[1].Address = "host:10" }),
		"a host and a port":        but(func(add []wire.Member) { add[1].Address = "host" }),
		"seated only once":         but(func(add []wire.Member) { add[1].Key = n.Executors(1).Members[0].Key }),
		"no storage group 256":     using(256),
		"must be distinct":         using(1, 1),
		"changes nothing":          using(0),
		"a gateway, and there are": using(0, 1),
	} {
		require.ErrorContains(t, n.Allows(approved(n, groupChange(n, c), firstAdmin, secondAdmin), 50, 500), want)
	}
	for _, c := range []wire.GroupChange{newGroup(20, 5), using(1)} {
		change := groupChange(n, c)
		require.NoError(t, n.Allows(approved(n, change, firstAdmin, secondAdmin), 50, 500))
		require.ErrorIs(t, n.Allows(approved(n, change, firstAdmin), 50, 500), wire.ErrApproval)
		var decoded wire.Change
		require.NoError(t, codec.Decode(codec.Encode(&change), &decoded))
		require.Equal(t, change.Digest(n), decoded.Digest(n))
	}
}

func TestSeatsKeepTheirGroupsAsStorageGrows(t *testing.T) {
	n := governed()
	amend := func(slot wire.Slot, c wire.Change) { n = n.Amended(wire.Amendment{Slot: slot, Change: c}) }
	amend(10, groupChange(n, newGroup(10, 7)))
	require.Equal(t, wire.Coding{Needed: 2, Shards: 4}, n.CodingFor(1), "an added group is not in use yet")
	require.Zero(t, n.StorageEpoch())
	amend(20, seatChange(n, wire.RoleStorage, 11, heldBy(30)))
	amend(30, groupChange(n, using(1)))
	amend(40, seatChange(n, wire.RoleStorage, 12, heldBy(31)))

	for seat, want := range map[uint8][2]uint8{
		3: {0, 3}, 4: {1, 0}, 10: {1, 6}, 11: {0, 4}, 12: {1, 7}, 13: {1, 8}, 14: {wire.NoGroup, 0},
	} {
		group, index := n.Position(seat)
		require.Equal(t, want, [2]uint8{group, index}, seat)
	}
	require.Equal(t, wire.Coding{Needed: 3, Shards: 8, Group: 1}, n.CodingFor(0))
	require.Equal(t, []int{4, 7}, []int{n.FirstSize(0), n.FirstSize(1)})
	require.Equal(t, []wire.Slot{0, 10, 20}, []wire.Slot{n.SeatAdded(3), n.SeatAdded(10), n.SeatAdded(11)})
	require.True(t, n.EverUsed(0) && n.EverUsed(1))
	past := n.After(29)
	require.Equal(t, wire.Coding{Needed: 2, Shards: 5}, past.CodingFor(0))
	require.False(t, past.EverUsed(1))
}
