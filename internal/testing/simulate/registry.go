package simulate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// operator owns every chain, and is the network's one admin.
var operator = sig.NewKey(sig.Seed{0xff})

// amend changes the registry in the midst of the storm. Changes made close together are rivals, of which one wins.
func (r *run) amend(time.Duration) func() {
	id := pick(r, r.honestChains...)
	change := wire.Change{Revision: r.registry.Revision(id) + 1, Expiry: r.stormEnds(), Chain: *r.registry.Chain(id)}
	pick(r, r.changeHolds, r.upgrade, r.register, r.replaceExecutors, r.replaceExecutors)(id, &change)
	r.submit(change)
	return func() {}
}

func (r *run) submit(change wire.Change, cosigners ...*sig.Key) {
	signed := &wire.SignedChange{Change: change}
	for _, key := range append(cosigners, operator) {
		signed.Approve(r.Network, key)
	}
	r.note("  %+v", change)
	r.onGateway(func(_ *machine, g *gateway.Gateway) { g.Change("", signed, func(wire.Slot, *refusal.Error) {}) })
}

func (r *run) stormEnds() wire.Time { return wire.TimeOf(r.clientTime().Add(r.calmAt - r.Elapsed())) }

func (r *run) changeHolds(_ wire.ChainID, c *wire.Change) {
	c.Chain.Contended, c.Chain.HoldsFor = !c.Chain.Contended, nil
}

func (r *run) upgrade(_ wire.ChainID, c *wire.Change) {
	c.Chain.Upgrades = []wire.Upgrade{
		{Slot: r.witness.head + 3 + wire.Slot(r.Rand.IntN(20)), Version: nextTokens.Version()},
	}
}

// register adds a chain that has no traffic and whose executor never starts.
func (r *run) register(_ wire.ChainID, c *wire.Change) {
	c.Revision, c.Chain.Upgrades = 0, nil
	c.Chain.Name = fmt.Sprintf("late-%d", r.Rand.Uint32())
	c.Chain.Executors = []wire.Member{
		{Key: sig.NewKey(sig.Seed(sig.DigestBytes(c.Chain.Name, nil))).Public(), Address: "late:1"},
	}
}

// newKey makes a key that may be given a seat.
func (r *run) newKey() *sig.Key {
	key := sig.NewKey(sig.Seed(sig.DigestBytes("successor", fmt.Append(nil, r.Rand.Uint64()))))
	r.successors[key.Public()] = key
	return key
}

// replaceExecutors gives new keys to some or all of a chain's honest seats.
func (r *run) replaceExecutors(id wire.ChainID, c *wire.Change) {
	c.Chain.Executors = slices.Clone(c.Chain.Executors)
	for _, m := range some(r, r.where(func(m *machine) bool { return m.ID.Chain == id && m.liar == nil })) {
		if member, found := r.sharedFor(id, &c.Chain); found {
			c.Chain.Executors[m.ID.Index] = member
			continue
		}
		key := r.newKey().Public()
		c.Chain.Executors[m.ID.Index] = wire.Member{Key: key, Address: fmt.Sprintf("host-%x:1", key[:4])}
	}
}

// suspend has the admins shut a chain out of the log. They let it back in afterwards, unless it is the lying one.
func (r *run) suspend(time.Duration) func() {
	id := pick(r, r.traffic.chains()...)
	ask := func(suspended bool, expiry wire.Time) {
		r.submit(wire.Change{
			Revision: r.registry.LineupRevision() + 1, Expiry: expiry,
			Suspension: &wire.Suspension{Chain: id, Suspended: suspended},
		})
	}
	ask(true, r.stormEnds())
	var resume func() // for good, since the suspension may be admitted late
	resume = func() {
		if r.After(100*ms, resume); id != r.forged && r.registry.Suspended(id) {
			ask(false, wire.TimeOf(r.clientTime().Add(time.Minute)))
		}
	}
	return resume
}

func (r *run) replaced(m *machine) bool { return r.registry.Member(m.ID).Key != m.Key.Public() }

// learn follows the registry, and soon after a replacement gives the seat to a new machine.
func (r *run) learn(p *wire.ProvenSlice) {
	known := r.registry.Registry()
	if p.Teach(r.registry) != nil || r.registry.Registry() == known {
		return // a follower is sent only the amendments that it lacks
	}
	r.saw("fault/registry change")
	for _, a := range r.registry.Prove(known.Changes).Amendments {
		r.sawGroups(a.Change.Groups)
		if a.Change.Checkpoint != nil {
			r.saw("fault/owner's checkpoint")
		}
		if s := a.Change.Suspension; s != nil && s.Suspended {
			r.saw("fault/chain suspended")
			r.everSuspended[s.Chain] = true
		}
	}
	r.followSeats()
	for _, m := range r.where(r.replaced) {
		r.After(r.Upto(200*ms), func() {
			if m.ID.Role != wire.RoleExecutor {
				r.takeOver(m)
			} else if r.replaced(m) {
				r.saw("fault/executor replaced")
				m.Wipe()
				m.Key, m.Network, m.Err = r.successors[r.registry.Member(m.ID).Key], r.registry.Clone(), nil
				r.start(m)
			}
		})
	}
}
