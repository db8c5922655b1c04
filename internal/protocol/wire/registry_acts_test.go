package wire_test

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// governing is a registry that admits one change in each slot. Its chain 3 has an owner.
type governing struct {
	*wire.Network
	t     *testing.T
	slot  wire.Slot
	now   wire.Time
	lapse *wire.Lapse // goes with each change
}

func newGoverning(t *testing.T) *governing { return &governing{history(), t, 100, 500, nil} }

// try admits a change if the registry allows it, after a round trip through its bytes.
func (g *governing) try(c wire.Change, keys ...*sig.Key) error {
	if c.Expiry = g.now; c.Checkpoint != nil {
		c.Revision = g.Revision(3) + 1
	} else if !c.OfChain() {
		c.Revision = g.LineupRevision() + 1
	}
	sent, signed := approved(g.Network, c, keys...), new(wire.SignedChange)
	sent.Lapse = g.lapse
	require.NoError(g.t, codec.Decode(codec.Encode(sent), signed))
	require.NoError(g.t, signed.Verify(g.Network))
	err := g.Allows(signed, g.slot, g.now)
	if err == nil {
		g.Network = g.Amended(wire.Amendment{Slot: g.slot, Change: signed.Change})
		require.Equal(g.t, g.slot, g.Admitted(&c))
		g.slot++
	}
	return err
}

func (g *governing) revise(edit func(*wire.Chain), keys ...*sig.Key) error {
	return g.try(revised(g.Network, 3, edit), keys...)
}

func adminsOf(threshold uint8, keys ...*sig.Key) wire.Change {
	admins := &wire.Admins{Threshold: threshold}
	for _, key := range keys {
		admins.Keys = append(admins.Keys, key.Public())
	}
	return wire.Change{Admins: admins}
}

func toStranger(c *wire.Chain) { c.Owner = stranger.Public() }

func TestWhoeverGetsPowerCountersigns(t *testing.T) {
	g := newGoverning(t)
	require.ErrorIs(t, g.revise(toStranger, owner), wire.ErrApproval)
	require.NoError(t, g.revise(toStranger, owner, stranger))

	require.ErrorIs(t, g.try(adminsOf(1, stranger), firstAdmin, secondAdmin), wire.ErrApproval)
	require.ErrorIs(t, g.try(adminsOf(1, firstAdmin, stranger), firstAdmin, secondAdmin), wire.ErrApproval)
	require.ErrorIs(t, g.try(adminsOf(1, stranger), firstAdmin, stranger), wire.ErrApproval, "the old admins still decide")
	require.NoError(t, g.try(adminsOf(1, firstAdmin, secondAdmin), firstAdmin, secondAdmin))
	require.ErrorIs(t, g.try(adminsOf(1, secondAdmin), firstAdmin), wire.ErrApproval, "that key may be lost")

	var old, fresh []*sig.Key
	for i := range wire.MaxAdmins {
		old, fresh = append(old, numberedKey(1000+i)), append(fresh, numberedKey(2000+i))
	}
	require.NoError(t, g.try(adminsOf(wire.MaxAdmins, old...), append(old, firstAdmin)...))
	require.NoError(t, g.try(adminsOf(wire.MaxAdmins, fresh...), append(fresh, old...)...))
}

func TestOlderRulesHaveNoActs(t *testing.T) {
	g := &governing{t: t, slot: 100, Network: sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Version, g.Admins = 3, *adminsOf(1, firstAdmin).Admins
	})}
	require.ErrorIs(t, g.try(wire.Change{Loss: &wire.Loss{Batches: []wire.LostBatch{{Slot: 1}}}}, firstAdmin), wire.ErrChange)
	require.NoError(t, g.try(adminsOf(1, stranger), firstAdmin), "such blocks must still replay")
}

func TestAnAppointedOwnerWaitsForAnObjection(t *testing.T) {
	g := newGoverning(t)
	period := g.Params.ObjectionPeriod()
	appoint := func(wait time.Duration, keys ...*sig.Key) error {
		return g.try(wire.Change{Appointment: &wire.Appointment{Chain: 3, Owner: stranger.Public(), From: g.now.Add(wait)}}, keys...)
	}
	all := []*sig.Key{firstAdmin, secondAdmin, stranger}
	require.ErrorIs(t, appoint(period-time.Second, all...), wire.ErrChange)
	require.ErrorIs(t, appoint(period, firstAdmin, secondAdmin), wire.ErrApproval)
	require.ErrorIs(t, appoint(period, firstAdmin, stranger), wire.ErrApproval)

	for _, end := range []func() error{
		func() error { return g.revise(func(*wire.Chain) {}, owner) },
		func() error {
			return g.try(wire.Change{Appointment: &wire.Appointment{Chain: 3}}, firstAdmin, secondAdmin)
		},
	} {
		require.NoError(t, appoint(period, all...))
		g.now = g.now.Add(period)
		require.NoError(t, end())
		require.Nil(t, g.Appointed(3))
		require.ErrorIs(t, g.revise(toStranger, all...), wire.ErrApproval)
	}

	require.NoError(t, appoint(period, all...))
	require.Nil(t, g.Appointed(1))
	g.now = g.now.Add(period - time.Second)
	require.ErrorIs(t, g.revise(toStranger, all...), wire.ErrApproval)
	g.now = g.now.Add(time.Second)
	require.ErrorIs(t, g.revise(toStranger, firstAdmin, secondAdmin), wire.ErrApproval)
	require.NoError(t, g.revise(toStranger, stranger))
	require.ErrorIs(t, g.revise(func(*wire.Chain) {}, owner), wire.ErrApproval)
}

// The admins could otherwise appoint again and again, until the owner needs their signatures to object.
func TestAnOwnerCanAlwaysObject(t *testing.T) {
	g := newGoverning(t)
	for range wire.MaxOwnerChanges + 2 {
		appointment := &wire.Appointment{Chain: 3, Owner: stranger.Public(), From: g.now.Add(g.Params.ObjectionPeriod())}
		require.NoError(t, g.try(wire.Change{Appointment: appointment}, firstAdmin, secondAdmin, stranger))
		require.NoError(t, g.revise(func(*wire.Chain) {}, owner))
	}
	require.ErrorIs(t, g.revise(func(*wire.Chain) {}, owner), wire.ErrApproval)
}

func TestACheckpointNeedsTheOwnerAndAnExecutor(t *testing.T) {
	g := newGoverning(t)
	executor, replaced := numberedKey(102), numberedKey(100)
	at := func(slot wire.Slot) wire.Change {
		return wire.Change{Checkpoint: &wire.Checkpoint{Chain: 3, Slot: slot, Bytes: 1, NewResults: true}}
	}
	require.ErrorIs(t, g.try(at(50), owner, replaced), wire.ErrApproval)
	require.ErrorIs(t, g.try(at(50), executor, firstAdmin, secondAdmin), wire.ErrApproval)
	require.ErrorIs(t, g.try(at(100), owner, executor), wire.ErrChange)
	forfeit := at(50)
	forfeit.Checkpoint.Forfeit = true
	require.ErrorIs(t, g.try(forfeit, owner, executor), wire.ErrApproval)
	require.NoError(t, newGoverning(t).try(forfeit, owner, executor, firstAdmin, secondAdmin))
	before := *g.Chain(3)
	require.NoError(t, g.try(at(50), owner, executor))
	require.Equal(t, before, *g.Chain(3))
	require.NoError(t, g.revise(func(*wire.Chain) {}, owner))

	require.Equal(t, wire.Redos{{From: 51, Through: 100, Checkpoint: at(50).Checkpoint}}, g.Redos(3, 100))
	require.Empty(t, g.Redos(3, 101))
	require.Empty(t, g.After(99).Redos(3, 0))
	for slot, want := range map[wire.Slot]wire.Slot{50: 0, 51: 100, 100: 100, 101: 0} {
		require.Equal(t, want, g.NewResultsThrough(3, slot))
	}
}

func TestOnlyTheChainsThatALossNamesTakeItAsEmpty(t *testing.T) {
	g := newGoverning(t)
	giveUp := func(l wire.Loss) error { return g.try(wire.Change{Loss: &l}, firstAdmin, secondAdmin) }
	for _, bad := range []wire.Loss{
		{}, {Spans: []wire.LostSpan{{First: 1, Last: 100}}}, {Spans: []wire.LostSpan{{Group: 1, First: 1, Last: 2}}},
		{Spans: []wire.LostSpan{{First: 2, Last: 1}}}, {Unrun: []wire.Unrun{{Chain: 4, From: 1}}},
		{Unrun: []wire.Unrun{{Chain: 1, From: 9}, {Chain: 1, From: 1}}},
	} {
		require.ErrorIs(t, giveUp(bad), wire.ErrChange)
	}
	lost, other := &wire.OrderedBatch{Root: sig.Hash{1}}, &wire.OrderedBatch{Root: sig.Hash{2}}
	loss := wire.Loss{
		Spans: []wire.LostSpan{{First: 10, Last: 20}}, Batches: []wire.LostBatch{{Slot: 30, Root: lost.Root}},
		Unrun: []wire.Unrun{{Chain: 1, From: 15}},
	}
	require.ErrorIs(t, g.try(wire.Change{Loss: &loss}, firstAdmin), wire.ErrApproval)
	g.lapse = g.lapseOf(30, 31, g.Params.Lifetime()+time.Second)
	g.slot = 32 + g.Params.Deadline
	require.NoError(t, giveUp(loss))
	require.NoError(t, giveUp(wire.Loss{Spans: []wire.LostSpan{{First: 40, Last: 40}}}))

	for slot, want := range map[wire.Slot]bool{14: false, 15: true, 20: true, 21: false, 30: true, 40: false} {
		require.Equal(t, want, g.TakesAsEmpty(1, slot, lost), "slot %d", slot)
		require.False(t, g.TakesAsEmpty(2, slot, lost))
	}
	require.False(t, g.TakesAsEmpty(1, 30, other))
	require.Zero(t, g.GivenUp(15, 1, lost.Root), "it is another group's")
	require.EqualValues(t, 33+g.Params.Deadline, g.GivenUp(40, 0, lost.Root))
}

// lapseOf proves that so long has passed between two slots.
func (g *governing) lapseOf(ordered, expired wire.Slot, between time.Duration) *wire.Lapse {
	final := func(h wire.BlockHeader) wire.FinalHeader {
		return wire.FinalHeader{Header: h, Finality: votes(g.Network, wire.Finalize, &h)}
	}
	return &wire.Lapse{
		Ordered: final(wire.BlockHeader{Slot: ordered, Time: 7}), Expired: final(wire.BlockHeader{Slot: expired, Time: wire.Time(7).Add(between)}),
	}
}

func TestNoChangeEmptiesABatchWhileACopyOfItsBundlesCanCommit(t *testing.T) {
	for name, empty := range map[string]func(*governing) error{
		"a later loss": func(g *governing) error {
			return g.try(wire.Change{Loss: &wire.Loss{Unrun: []wire.Unrun{{Chain: 3, From: 10}}}}, firstAdmin, secondAdmin)
		},
		"a checkpoint": func(g *governing) error {
			return g.try(wire.Change{Checkpoint: &wire.Checkpoint{Chain: 3, NewResults: true}}, owner, numberedKey(102))
		},
	} {
		g := newGoverning(t)
		require.NoError(t, g.try(wire.Change{Loss: &wire.Loss{Spans: []wire.LostSpan{{First: 10, Last: 20}}}}, firstAdmin, secondAdmin))
		g.slot = 200 + g.Params.Deadline + 1
		long := g.Params.Lifetime() + time.Microsecond
		for _, early := range []*wire.Lapse{nil, g.lapseOf(19, 200, long), g.lapseOf(20, 200, g.Params.Lifetime()), g.lapseOf(20, 201, long)} {
			g.lapse = early
			require.ErrorIs(t, empty(g), wire.ErrChange, name)
		}
		g.lapse = g.lapseOf(20, 200, long)
		require.NoError(t, empty(g), name)

		g.lapse.Ordered.Header.Time--
		require.ErrorIs(t, (&wire.SignedChange{Lapse: g.lapse}).Verify(g.Network), wire.ErrChange)
	}
}

func TestAChainHasNoLastUpgrade(t *testing.T) {
	g := newGoverning(t)
	upgrade := func(edit func([]wire.Upgrade) []wire.Upgrade) error {
		return g.revise(func(c *wire.Chain) {
			all := edit(c.Upgrades)
			c.Upgrades = all[max(len(all)-wire.MaxUpgrades, 0):]
		}, owner, firstAdmin, secondAdmin)
	}
	for version := uint32(4); version < 2*wire.MaxUpgrades; version++ {
		require.NoError(t, upgrade(func(all []wire.Upgrade) []wire.Upgrade {
			return append(all, wire.Upgrade{Slot: g.slot + 1, Version: version})
		}))
	}
	for slot, want := range map[wire.Slot]uint32{29: 1, 30: 2, 60: 3, 101: 4, 102: 5, g.slot: 2*wire.MaxUpgrades - 1} {
		require.Equal(t, want, g.Chain(3).VersionAt(slot))
	}
	require.ErrorIs(t, upgrade(func(all []wire.Upgrade) []wire.Upgrade { return all[:len(all)-1] }), wire.ErrChange)
}

func TestTheBytesOfActs(t *testing.T) {
	root, zeros := sig.Hash{1}.String(), sig.Hash{}.String()
	for want, change := range map[string]wire.Change{
		"0901002901000a14011e" + root + "01010f": {Loss: &wire.Loss{
			Spans: []wire.LostSpan{{First: 10, Last: 20}}, Batches: []wire.LostBatch{{Slot: 30, Root: sig.Hash{1}}},
			Unrun: []wire.Unrun{{Chain: 1, From: 15}},
		}},
		"0a01002202" + root + "07":                {Appointment: &wire.Appointment{Chain: 2, Owner: sig.PublicKey{1}, From: 7}},
		"0b0100450211" + zeros + zeros + "010100": {Checkpoint: &wire.Checkpoint{Chain: 2, Slot: 17, Bytes: 1, NewResults: true}},
	} {
		change.Revision = 1
		require.Equal(t, want, hex.EncodeToString(codec.Encode(&change)))
	}
}

func TestARecoveryThatMayHaveLostAnObjectionEndsTheAppointment(t *testing.T) {
	for _, c := range []struct {
		before, after    wire.Rules
		lossless, stands bool
	}{{5, 5, true, true}, {5, 5, false, false}, {4, 5, false, false}, {4, 4, false, true}} {
		g := newGoverning(t)
		g.Network = sim.NewNetwork(sim.SmallShape, func(first *wire.Genesis) { first.Version, first.Admins = 4, g.Admins() }).
			Amended(g.Amendments()[0])
		switchTo := func(rules wire.Rules) {
			if g.Rules() < rules {
				g.Network, g.slot = g.Amended(wire.Amendment{Slot: g.slot, Change: wire.SwitchTo(rules)}), g.slot+1
			}
		}
		appoint := func() {
			from := g.now.Add(g.Params.ObjectionPeriod())
			appointment := &wire.Appointment{Chain: 3, Owner: stranger.Public(), From: from}
			require.NoError(t, g.try(wire.Change{Appointment: appointment}, firstAdmin, secondAdmin, stranger))
			g.now = from
		}
		switchTo(c.before)
		appoint()
		end := wire.LogEnd{Final: finalize(t, g.Network, g.slot)}
		g.Network, g.slot = recovered(g.Network, wire.Era{Kept: end, Lossless: c.lossless}), g.slot+1
		switchTo(c.after)
		if !c.stands {
			require.ErrorIs(t, g.revise(toStranger, stranger), wire.ErrApproval, c)
			require.Nil(t, g.Appointed(3))
			appoint()
		}
		require.NoError(t, g.revise(toStranger, stranger), c)
	}
}

func TestAChangeThatIsSignedInADrillCountsOnlyThere(t *testing.T) {
	live, drill := governed(), governed()
	drill.Genesis.Drill = true
	change := newChain("late", member(5))
	rehearsed := approved(drill, change, firstAdmin, secondAdmin, owner)
	require.NoError(t, rehearsed.Verify(drill))
	require.ErrorIs(t, rehearsed.Verify(live), wire.ErrApproval)
	require.NoError(t, approved(live, change, firstAdmin, secondAdmin, owner).Verify(drill), "a drill's log begins with the real one")
}
