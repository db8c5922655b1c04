package wire_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func numberedKey(n int) *sig.Key {
	return sig.NewKey(sig.Seed{0xff, byte(n), byte(n >> 8), byte(n >> 16)})
}

var owner, firstAdmin, secondAdmin, stranger = numberedKey(1), numberedKey(2), numberedKey(3), numberedKey(4)

func governed() *wire.Network {
	return sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Admins = wire.Admins{Keys: []sig.PublicKey{firstAdmin.Public(), secondAdmin.Public()}, Threshold: 2}
	})
}

func member(n int) wire.Member {
	return wire.Member{Key: numberedKey(100 + n).Public(), Address: "host:7500"}
}

func newChain(name string, executors ...wire.Member) wire.Change {
	return wire.Change{Expiry: 1000, Chain: wire.Chain{
		Name: name, App: "a", AppVersion: 1, Quota: 100, Owner: owner.Public(), Executors: executors,
	}}
}

func revised(n *wire.Network, id wire.ChainID, edit func(*wire.Chain)) wire.Change {
	c := wire.Change{Revision: n.Revision(id) + 1, Expiry: 1000, Chain: *n.Chain(id)}
	c.Chain.Executors, c.Chain.Upgrades = slices.Clone(c.Chain.Executors), slices.Clone(c.Chain.Upgrades)
	edit(&c.Chain)
	return c
}

func approved(n *wire.Network, c wire.Change, keys ...*sig.Key) *wire.SignedChange {
	s := &wire.SignedChange{Change: c}
	for _, key := range keys {
		s.Approve(n, key)
	}
	return s
}

// history registers chain 3 in slot 10, and in slot 20 replaces its first executor and sets two upgrades.
func history() *wire.Network {
	n := governed().Amended(wire.Amendment{Slot: 10, Change: newChain("late", member(0), member(1))})
	return n.Amended(wire.Amendment{Slot: 20, Change: revised(n, 3, func(c *wire.Chain) {
		c.Executors[0], c.Upgrades = member(2), []wire.Upgrade{{Slot: 30, Version: 2}, {Slot: 60, Version: 3}}
	})})
}

func TestWhatTheRegistryAllows(t *testing.T) {
	n := history()
	all, alone := []*sig.Key{owner, firstAdmin, secondAdmin}, []*sig.Key{owner}
	edit := func(edit func(*wire.Chain)) wire.Change { return revised(n, 3, edit) }
	fresh := func(edit func(*wire.Change)) wire.Change {
		c := newChain("new", member(5))
		edit(&c)
		return c
	}
	plain, contend := fresh(func(*wire.Change) {}), func(c *wire.Chain) { c.Contended = true }
	for name, c := range map[string]struct {
		change wire.Change
		keys   []*sig.Key
		want   error
	}{
		"a new chain":        {plain, all, nil},
		"too few admins":     {plain, []*sig.Key{owner, firstAdmin, stranger}, wire.ErrApproval},
		"without its owner":  {plain, all[1:], wire.ErrApproval},
		"an expired one":     {fresh(func(c *wire.Change) { c.Expiry = 499 }), all, wire.ErrChange},
		"a taken name":       {newChain("chain-1", member(5)), all, wire.ErrChange},
		"a bad name":         {newChain("../new", member(5)), all, wire.ErrChange},
		"no executor":        {newChain("new"), all, wire.ErrChange},
		"one key twice":      {newChain("new", member(5), member(5)), all, wire.ErrChange},
		"another node's key": {newChain("new", n.Storage().Members[0]), all, wire.ErrChange},
		"no address":         {newChain("new", wire.Member{Key: member(5).Key}), all, wire.ErrChange},
		"the zero owner":     {fresh(func(c *wire.Change) { c.Chain.Owner = sig.PublicKey{} }), all, wire.ErrChange},
		"no such chain":      {fresh(func(c *wire.Change) { c.Revision = 1 }), all, wire.ErrChange},
		"a replay":           {n.Amendments()[1].Change, all, wire.ErrChange},
		"a setting":          {edit(contend), alone, nil},
		"a limit on state":   {edit(func(c *wire.Chain) { c.StateLimit = wire.MaxStateLimit }), alone, nil},
		"too high a limit":   {edit(func(c *wire.Chain) { c.StateLimit = wire.MaxStateLimit + 1 }), all, wire.ErrChange},
		"the admins alone":   {edit(contend), all[1:], wire.ErrApproval},
		"a taking of ownership": {
			edit(func(c *wire.Chain) { c.Owner = firstAdmin.Public() }), all[1:], wire.ErrApproval,
		},
		"an ownerless chain":    {revised(n, 1, contend), all[1:], nil},
		"that by a stranger":    {revised(n, 1, contend), alone, wire.ErrApproval},
		"a lower quota":         {edit(func(c *wire.Chain) { c.Quota-- }), alone, wire.ErrApproval},
		"a higher quota":        {edit(func(c *wire.Chain) { c.Quota++ }), alone, wire.ErrApproval},
		"no quota":              {edit(func(c *wire.Chain) { c.Quota = 0 }), alone, wire.ErrApproval},
		"a granted quota":       {edit(func(c *wire.Chain) { c.Quota++ }), all, nil},
		"a new executor":        {edit(func(c *wire.Chain) { c.Executors[1] = member(5) }), alone, nil},
		"a returning one":       {edit(func(c *wire.Chain) { c.Executors[0] = member(0) }), alone, wire.ErrChange},
		"swapped seats":         {edit(func(c *wire.Chain) { slices.Reverse(c.Executors) }), alone, wire.ErrChange},
		"fewer seats":           {edit(func(c *wire.Chain) { c.Executors = c.Executors[:1] }), alone, wire.ErrChange},
		"another genesis":       {edit(func(c *wire.Chain) { c.Genesis[0]++ }), all, wire.ErrChange},
		"another first version": {edit(func(c *wire.Chain) { c.AppVersion = 9 }), all, wire.ErrChange},
		"the next slot's":       {edit(func(c *wire.Chain) { c.Upgrades[1].Slot = 51 }), alone, nil},
		"this slot's upgrade":   {edit(func(c *wire.Chain) { c.Upgrades[1].Slot = 50 }), alone, wire.ErrChange},
		"a withdrawn upgrade":   {edit(func(c *wire.Chain) { c.Upgrades = c.Upgrades[:1] }), alone, nil},
		"a rewritten past":      {edit(func(c *wire.Chain) { c.Upgrades[0].Version = 7 }), all, wire.ErrChange},
	} {
		require.ErrorIs(t, n.Allows(approved(n, c.change, c.keys...), 50, 500), c.want, name)
	}

	twice := approved(n, plain, owner, firstAdmin)
	twice.Approvals = append(twice.Approvals, twice.Approvals[1])
	require.ErrorIs(t, n.Allows(twice, 50, 500), wire.ErrApproval)
	closed := sim.NewNetwork(sim.SmallShape)
	require.ErrorIs(t, closed.Allows(approved(closed, plain, all...), 50, 500), wire.ErrApproval)
	require.NoError(t, twice.Verify(n))
	require.ErrorIs(t, twice.Verify(closed), wire.ErrApproval, "it was signed for another network")

	for n.Revision(3) < wire.MaxOwnerChanges {
		n = n.Amended(wire.Amendment{Slot: 40, Change: edit(contend)})
	}
	require.ErrorIs(t, n.Allows(approved(n, edit(contend), owner), 50, 500), wire.ErrApproval)
	require.NoError(t, n.Allows(approved(n, edit(contend), all...), 50, 500))
}

func TestTheRegistryIsAFunctionOfTheSlot(t *testing.T) {
	n := history()
	require.Equal(t, []int{2, 3}, []int{n.ChainCountAt(10), n.ChainCountAt(11)})
	require.Equal(t, member(0), n.ExecutorsAt(3, 20).Members[0])
	require.Equal(t, member(2), n.ExecutorsAt(3, 21).Members[0])
	for slot, version := range map[wire.Slot]uint32{29: 1, 30: 2, 59: 2, 60: 3} {
		require.Equal(t, version, n.ChainAt(3, slot).VersionAt(slot))
	}
	for slot, count := range map[wire.Slot]int{0: 0, 9: 0, 10: 1, 19: 1, 20: 2} {
		past, built := n.After(slot), governed().Amended(n.Amendments()[:count]...)
		require.Equal(t, built.Registry(), past.Registry())
		require.Equal(t, built.Nodes(), past.Nodes())
		require.Equal(t, n.Registry(), past.Amended(n.Amendments()[count:]...).Registry())
		_, seated := past.Seat(member(0).Key)
		require.Equal(t, count == 1, seated)
	}
}

func prove(n *wire.Network, signers int) *wire.ProvenRegistry {
	p := &wire.ProvenRegistry{
		Header: wire.BlockHeader{Slot: 50, Registry: n.Registry()}, Amendments: slices.Clone(n.Amendments()),
	}
	digest := wire.Ballot{Kind: wire.Finalize, Block: p.Header.Hash()}.Digest(n)
	for _, id := range n.Sequencers().Nodes[:signers] {
		p.Finality.Votes = append(p.Finality.Votes,
			wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	return p
}

func TestOnlyAProvenRegistryIsLearnt(t *testing.T) {
	truth, learner := history(), governed()
	quorum := truth.Sequencers().Quorum
	forged, short := prove(truth, quorum), prove(truth, quorum)
	forged.Amendments[0].Change.Chain.Contended = true
	short.Amendments = short.Amendments[1:]
	for _, p := range []*wire.ProvenRegistry{prove(truth, quorum-1), forged, short} {
		require.Error(t, learner.Learn(p))
		require.Zero(t, learner.Registry())
	}
	older := prove(truth.After(10), quorum)
	for _, p := range []*wire.ProvenRegistry{older, short, older} {
		require.NoError(t, learner.Learn(p))
	}
	require.Equal(t, truth.Registry(), learner.Registry())

	passed, next := new(wire.ProvenRegistry), governed()
	require.NoError(t, codec.Decode(codec.Encode(learner.Prove(0)), passed))
	require.NoError(t, next.Learn(passed))
	require.Equal(t, truth.Chain(3), next.Chain(3))
	require.EqualValues(t, 20, next.Admitted(&truth.Amendments()[1].Change))
}

func BenchmarkLearningAThousandChains(b *testing.B) {
	var list []wire.Amendment
	for i := range 1000 {
		change := newChain(fmt.Sprint("c", i), member(3*i), member(3*i+1), member(3*i+2))
		list = append(list, wire.Amendment{Slot: wire.Slot(i + 1), Change: change})
	}
	genesis := governed()
	proven := prove(genesis.Amended(list...), genesis.Sequencers().Quorum)
	for b.Loop() {
		require.NoError(b, genesis.Clone().Learn(proven))
	}
	b.ReportMetric(float64(len(codec.Encode(proven))), "bytes")
}
