package simulate

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// operator owns every chain, and is the network's one admin.
var operator = sig.NewKey(sig.Seed{0xff})

// amend changes the registry in the midst of the storm. Changes made close together are rivals, of which one wins.
func (r *run) amend(time.Duration) func() {
	id := pick(r, r.honestChains...)
	change := wire.SignedChange{Change: wire.Change{
		Revision: r.registry.Revision(id) + 1, Expiry: r.stormEnds(),
		Chain: *r.registry.Chain(id),
	}}
	pick(r, r.changeHolds, r.upgrade, r.register, r.replaceExecutor)(id, &change.Change)
	change.Approve(r.Network, operator)
	r.note("  %+v", change.Change)
	r.onGateway(func(_ *machine, g *gateway.Gateway) { g.Change(&change, func(wire.Slot, *refusal.Error) {}) })
	return func() {}
}

func (r *run) stormEnds() wire.Time { return wire.TimeOf(r.Now().Add(r.calmAt - r.Elapsed())) }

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

// successor is the key that may take a chain's first seat.
func successor(chain wire.ChainID) *sig.Key { return sig.NewKey(sig.Seed{0xfe, byte(chain)}) }

// replaceExecutor leaves a quorum of honest keys that speak for the chain's past.
func (r *run) replaceExecutor(id wire.ChainID, c *wire.Change) {
	if len(c.Chain.Executors) > 1 &&
		len(r.where(func(m *machine) bool { return m.ID.Chain == id && m.liar != nil })) == 0 {
		c.Chain.Executors = slices.Clone(c.Chain.Executors)
		c.Chain.Executors[0] = wire.Member{Key: successor(id).Public(), Address: "successor:1"}
	}
}

func (r *run) replaced(m *machine) bool { return r.registry.Member(m.ID).Key != m.Key.Public() }

// learn follows the registry, and soon after a replacement gives the seat to a new machine.
func (r *run) learn(p *wire.ProvenSlice) {
	known := r.registry.Registry()
	if p.Teach(r.registry) != nil || r.registry.Registry() == known {
		return // a follower is sent only the amendments that it lacks
	}
	r.saw("fault/registry change")
	r.followSeats()
	for _, m := range r.where(r.replaced) {
		r.After(r.Upto(200*ms), func() {
			if m.ID.Role != wire.RoleExecutor {
				r.takeOver(m)
			} else if r.replaced(m) {
				r.saw("fault/executor replaced")
				m.Wipe()
				m.Key, m.Network, m.Err = successor(m.ID.Chain), r.registry.Clone(), nil
				r.start(m)
			}
		})
	}
}
