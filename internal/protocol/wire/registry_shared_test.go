package wire_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func executorSeat(chain wire.ChainID, index uint8) wire.NodeID {
	return wire.NodeID{Role: wire.RoleExecutor, Chain: chain, Index: index}
}

func TestWhoMayShareAnExecutor(t *testing.T) {
	n := history() // chain 3 has members 2 and 1
	n = n.Amended(wire.Amendment{Slot: 30, Change: revised(n, 1, func(c *wire.Chain) { c.Executors[0] = member(9) })})
	admins := []*sig.Key{firstAdmin, secondAdmin}
	strangers, elsewhere := newChain("new", member(1)), member(1)
	strangers.Chain.Owner, elsewhere.Address = stranger.Public(), "other:7500"
	ownerless := revised(n, 3, func(c *wire.Chain) { c.Executors[0] = member(9) })
	for name, c := range map[string]struct {
		change wire.Change
		keys   []*sig.Key
		want   error
	}{
		"the same owner":           {newChain("new", member(1)), append(admins, owner), nil},
		"another owner":            {strangers, append(admins, stranger), wire.ErrApproval},
		"that with the first":      {strangers, append(admins, stranger, owner), nil},
		"at another address":       {newChain("new", elsewhere), append(admins, owner), wire.ErrChange},
		"in two seats of a chain":  {newChain("new", member(1), member(1)), append(admins, owner), wire.ErrChange},
		"an ownerless chain's key": {ownerless, []*sig.Key{owner}, wire.ErrApproval},
		"that with the admins":     {ownerless, append(admins, owner), nil},
	} {
		require.ErrorIs(t, n.Allows(approved(n, c.change, c.keys...), 50, 500), c.want, name)
	}
}

func TestASharedKeyHasOnlyTheSeatsThatListIt(t *testing.T) {
	key := member(1).Key
	before := history()
	n := before.Amended(wire.Amendment{Slot: 30, Change: newChain("second", member(1), member(6))})
	require.Equal(t, []wire.NodeID{executorSeat(3, 1), executorSeat(4, 0)}, n.Seats(key))
	require.Equal(t, []wire.NodeID{executorSeat(3, 1)}, before.Seats(key), "an older registry is left as it was")
	require.Equal(t, before.ExecutorProcesses()+1, n.ExecutorProcesses())
	require.Len(t, n.Processes(), len(n.Nodes())-1)
	require.Len(t, n.Processes(), n.ProcessCount())

	moved := revised(n, 3, func(c *wire.Chain) { c.Executors[1].Address = "other:7500" })
	require.ErrorIs(t, n.Allows(approved(n, moved, owner), 50, 500), wire.ErrChange, "a process has one address")

	n = n.Amended(wire.Amendment{Slot: 40, Change: revised(n, 3, func(c *wire.Chain) { c.Executors[1] = member(7) })})
	_, seated := n.SeatIn(3, key)
	require.False(t, seated)
	require.Equal(t, []wire.NodeID{executorSeat(4, 0)}, n.Seats(key))
	require.Equal(t, []wire.NodeID{executorSeat(3, 1), executorSeat(4, 0)}, n.After(39).Seats(key))

	back := revised(n, 3, func(c *wire.Chain) { c.Executors[1] = member(1) })
	require.NoError(t, n.Allows(approved(n, back, owner), 50, 500))
	n = n.Amended(wire.Amendment{Slot: 45, Change: revised(n, 4, func(c *wire.Chain) { c.Executors[0] = member(8) })})
	require.ErrorIs(t, n.Allows(approved(n, back, owner), 50, 500), wire.ErrChange, "a key without a seat has been erased")
}

func TestAKeyIsSharedWithinALimitAndSinceVersion4(t *testing.T) {
	n := history()
	for len(n.Seats(member(1).Key)) < wire.MaxSharedSeats {
		n = n.Amended(wire.Amendment{Slot: 30, Change: newChain(fmt.Sprint("c", n.ChainCount()), member(1))})
	}
	require.ErrorContains(t, n.Allows(approved(n, newChain("new", member(1)), owner, firstAdmin, secondAdmin), 50, 500), "the limit")

	old := *sim.NewNetwork(sim.SmallShape).Genesis
	old.Chains = []wire.Chain{old.Chains[0], old.Chains[1]}
	old.Chains[1].Executors = old.Chains[0].Executors
	_, err := wire.NewNetwork(&old)
	require.NoError(t, err)
	old.Version = 3
	_, err = wire.NewNetwork(&old)
	require.ErrorContains(t, err, "share a key")
}

func TestAKeysOwnSeatIsTheOneThatItHadFirst(t *testing.T) {
	n := history()
	n = n.Amended(wire.Amendment{Slot: 30, Change: revised(n, 1, func(c *wire.Chain) { c.Executors[0] = member(1) })})
	n = n.Amended(wire.Amendment{Slot: 40, Change: revised(n, 3, func(c *wire.Chain) { c.Quota++ })})
	require.Equal(t, []wire.NodeID{executorSeat(1, 0), executorSeat(3, 1)}, n.Seats(member(1).Key))
	own, seated := n.OwnSeat(member(1).Key)
	require.True(t, seated)
	require.Equal(t, executorSeat(3, 1), own)
}
