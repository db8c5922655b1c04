package wire_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Every bound that can be stated, at every size to which a storage group can grow.
func TestThresholdsHoldAtEverySize(t *testing.T) {
	all := []wire.Bounds{{}}
	for size := 1; size <= 31; size++ {
		for quorum := 1; quorum <= size+1; quorum++ {
			for liars := -1; liars <= size; liars++ {
				b, err := wire.NewBounds(size, quorum, &liars)
				safe := liars >= 0 && 2*quorum-size > liars && size-liars >= quorum
				require.Equal(t, safe, err == nil, "%d of %d with %d liars", quorum, size, liars)
				if safe {
					require.Equal(t, wire.Thresholds{Quorum: quorum, Absent: size - quorum, Liars: liars}, b.At(size))
					all = append(all, b)
				}
			}
		}
	}
	for _, b := range all {
		var smaller wire.Thresholds
		for size := 1; size <= wire.MaxMembers; size++ {
			at := b.At(size)
			intersect, honestQuorum, honestShards := 2*at.Quorum-size > at.Liars, at.Liars <= at.Absent, at.Quorum-at.Liars >= at.Shards()
			rises := at.Quorum >= smaller.Quorum && at.Absent >= smaller.Absent && at.Liars >= smaller.Liars
			if smaller = at; !intersect || !honestQuorum || !honestShards || !rises || at.Quorum+at.Absent != size {
				t.Fatalf("%+v at size %d: %+v", b, size, at)
			}
		}
	}
}

func TestTheQuorumsForThreeZones(t *testing.T) {
	sequencers, err := wire.NewBounds(9, 6, nil)
	require.NoError(t, err)
	storage, err := wire.NewBounds(12, 8, nil)
	require.NoError(t, err)
	require.Equal(t, sim.ThreeZones, wire.Quorums{Sequencers: sequencers, Storage: storage})

	n := sim.InThreeZones(func(g *wire.Genesis) { g.Admins = governed().Admins() })
	amend := func(slot wire.Slot, c wire.Change) { n = n.Amended(wire.Amendment{Slot: slot, Change: c}) }
	amend(10, seatChange(n, wire.RoleSequencer, 8, heldBy(30)))
	amend(20, seatChange(n, wire.RoleStorage, 11, heldBy(31)))
	require.Equal(t, wire.Thresholds{Quorum: 6, Absent: 3, Liars: 2}, n.Sequencers().Thresholds)
	require.Equal(t, wire.Thresholds{Quorum: 8, Absent: 4, Liars: 3}, n.Group(0).Thresholds)
	require.Equal(t, wire.Coding{Needed: 4, Shards: 12}, n.CodingFor(0))

	amend(30, seatChange(n, wire.RoleStorage, 12, heldBy(32)))
	amend(40, seatChange(n, wire.RoleStorage, 13, heldBy(33)))
	amend(50, seatChange(n, wire.RoleStorage, 14, heldBy(34)))
	require.Equal(t, wire.Thresholds{Quorum: 10, Absent: 5, Liars: 3}, n.Group(0).Thresholds, "a third may still be absent")
	require.Equal(t, 8, n.GroupAt(0, 25).Quorum)

	allows := func(size int) error {
		return n.Allows(approved(n, groupChange(n, newGroup(40, size)), firstAdmin, secondAdmin), 60, 500)
	}
	require.ErrorContains(t, allows(14), "needs 15 nodes or more")
	require.NoError(t, allows(15))
}

func TestOnlyAGenesisOfVersion6StatesQuorums(t *testing.T) {
	usual, err := wire.NewBounds(7, 5, nil)
	require.NoError(t, err)
	g := *sim.NewNetwork(sim.FullShape, func(g *wire.Genesis) { g.Version = wire.CommonGenesisVersion }).Genesis
	g.SetQuorums(wire.Quorums{Sequencers: usual})
	text, err := json.Marshal(&g)
	require.NoError(t, err)
	require.Equal(t, wire.CommonGenesisVersion, g.Version)
	require.NotContains(t, string(text), "quorum", "clients of release 0.5.0 refuse a field that they do not know")

	stated := sim.InThreeZones(func(g *wire.Genesis) { g.Version = wire.CommonGenesisVersion })
	require.EqualValues(t, 6, stated.Genesis.Version)
	for want, edit := range map[string]func(*wire.Genesis){
		"":                              func(g *wire.Genesis) { g.Quorums.Storage.Liars = 2 },
		"version 5 states no quorums":   func(g *wire.Genesis) { g.Version = 5 },
		"0 to 2 may lie, not 3":         func(g *wire.Genesis) { g.Quorums.Sequencers.Liars = 3 },
		"must be from 7 to 12, not 6":   func(g *wire.Genesis) { g.Quorums.Storage.Quorum = 6 },
		"for 9 nodes, and there are 8":  func(g *wire.Genesis) { g.Sequencers = g.Sequencers[:8] },
		"for 12 nodes, and there are 6": func(g *wire.Genesis) { g.Params.StorageGroups = 2 },
		"for 0 nodes, and there are 12": func(g *wire.Genesis) { g.Quorums.Storage.Size = 0 },
	} {
		edited := *stated.Genesis
		edit(&edited)
		if n, err := wire.NewNetwork(&edited); want == "" {
			require.NoError(t, err)
			require.NotEqual(t, stated.ID, n.ID)
		} else {
			require.ErrorContains(t, err, want)
		}
	}
}
