package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// ownedUnder returns a network with these rules whose chains have an owner.
func ownedUnder(rules wire.Rules) *wire.Network {
	return sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Version, g.Admins = uint8(rules), wire.Admins{Keys: []sig.PublicKey{firstAdmin.Public()}, Threshold: 1}
		g.Sequencers[0].Address = "10.0.0.1:7400"
		for i := range g.Chains {
			g.Chains[i].Owner = owner.Public()
		}
	})
}

func TestAnOwnerCannotNameWhatBelongsToSharedNodes(t *testing.T) {
	for rules, want := range map[wire.Rules]error{2: nil, 3: wire.ErrChange} {
		n := ownedUnder(rules)
		retired := n.Storage().Members[0].Key
		n = n.Amended(wire.Amendment{Slot: 1, Change: seatChange(n, wire.RoleStorage, 0, heldBy(9))})
		for _, m := range []wire.Member{
			{Key: retired, Address: "host:7500"}, {Address: "host:7500"},
			{Key: member(1).Key, Address: "10.0.0.1:7400"},
			{Key: member(1).Key, Address: "0.0.0.0:7400"}, {Key: member(1).Key, Address: "[::]:7400"},
		} {
			change := revised(n, 1, func(c *wire.Chain) { c.Executors[0] = m })
			require.ErrorIs(t, n.Allows(approved(n, change, owner), 5, 500), want, "%v under version %d", m, rules)
		}
	}
}

func padded(n *wire.Network, id wire.ChainID) wire.Change {
	return revised(n, id, func(c *wire.Chain) { c.HoldsFor = make([]wire.ChainID, wire.MaxChains) })
}

func TestAnOwnerAloneHasOnlyItsChainsShareOfTheRegistry(t *testing.T) {
	for rules, want := range map[wire.Rules]error{2: nil, 3: wire.ErrApproval} {
		n := ownedUnder(rules)
		first := padded(n, 1)
		for range wire.MaxOwnerBytes / len(codec.Encode(&first)) {
			require.NoError(t, n.Allows(approved(n, padded(n, 1), owner), 5, 500))
			n = n.Amended(wire.Amendment{Slot: 1, Change: padded(n, 1)})
		}
		require.ErrorIs(t, n.Allows(approved(n, padded(n, 1), owner), 5, 500), want)
		require.NoError(t, n.Allows(approved(n, padded(n, 1), owner, firstAdmin), 5, 500))
		require.NoError(t, n.Allows(approved(n, padded(n, 2), owner), 5, 500))
	}
}

func TestTheAdminsCanChangeARegistryThatOwnersHaveFilled(t *testing.T) {
	n := ownedUnder(2)
	var filling []wire.Amendment
	for bytes := 0; bytes < wire.MaxHistoryBytes; {
		a := wire.Amendment{Slot: 1, Change: padded(n, 1)}
		filling, bytes = append(filling, a), bytes+len(codec.Encode(&a.Change))
	}
	n = n.Amended(filling...)
	change := revised(n, 2, func(c *wire.Chain) { c.Executors[0] = member(1) })
	require.ErrorIs(t, n.Allows(approved(n, change, owner, firstAdmin), 5, 500), wire.ErrChange)
	n = n.Amended(wire.Amendment{Slot: 2, Change: wire.Change{Rules: 3}})
	require.ErrorIs(t, n.Allows(approved(n, change, owner), 5, 500), wire.ErrApproval)
	require.NoError(t, n.Allows(approved(n, change, owner, firstAdmin), 5, 500))
}
