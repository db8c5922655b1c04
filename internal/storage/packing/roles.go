package packing

import (
	"math/rand/v2"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// This file says who builds, copies and verifies a pack. It goes by the members' word on their zones, so a liar can cost traffic between
// zones, and nothing else.

// builderOf goes round the members by ranges. A range's further lots cannot be counted after a start, so they are spread by their slots.
func (c *Core) builderOf(first wire.Slot, turn uint32) uint8 {
	at := uint64((first - 1) / c.rangeSlots)
	if (first-1)%c.rangeSlots != 0 && c.cfg.Network.RulesAt(first).Since7() {
		at = rand.NewPCG(uint64(first), 0).Uint64() >> 1
	}
	return uint8((at + uint64(turn)) % uint64(c.members().Size()))
}

func (c *Core) shareZone(a, b uint8) bool {
	peers := &c.turns.peers
	return a == b || (peers[a].zone != "" && peers[a].zone == peers[b].zone)
}

// present lists the members that sign, from one on.
func (c *Core) present(from uint8) (members []uint8) {
	for i, size := 0, c.members().Size(); i < size; i++ {
		if member := uint8((int(from) + i) % size); !c.isAbsent(member) {
			members = append(members, member)
		}
	}
	return members
}

func (c *Core) inZone(members []uint8, of uint8) []uint8 {
	return slices.DeleteFunc(slices.Clone(members), func(member uint8) bool { return !c.shareZone(member, of) })
}

// copierFor returns who builds an offer's pack for a member's zone, if that has all of each batch. It has the builder's rank in its own zone.
func (c *Core) copierFor(o *offer, member uint8) (copier uint8, found bool) {
	all, builder := c.present(0), c.builderOf(o.pack.First, o.turn)
	near := c.inZone(all, member)
	if len(near) < c.members().Shards() || c.turns.peers[member].zone == "" || c.shareZone(member, builder) || o.pack.Empty() {
		return 0, false
	}
	rank, _ := slices.BinarySearch(c.inZone(all, builder), builder)
	if near = slices.DeleteFunc(near, c.isSpared); len(near) == 0 {
		return 0, false
	}
	return near[rank%len(near)], true
}

// checkers lists the members in the order in which they are called on to vouch: the builder, the copiers, and then those who must read a
// draft, the builder's zone first. The builder and the copiers are never enough, so that each pack is also read as a reader would.
func (c *Core) checkers(o *offer) []uint8 {
	builder := c.builderOf(o.pack.First, o.turn)
	all, order := c.present(builder), []uint8{builder}
	able := slices.DeleteFunc(slices.Clone(all), c.isSpared)
	for _, member := range all {
		if copier, found := c.copierFor(o, member); found && copier == member && len(order) < c.members().Liars {
			order = append(order, member)
		}
	}
	for _, member := range slices.Concat(c.inZone(able, builder), able, all) {
		if !slices.Contains(order, member) {
			order = append(order, member)
		}
	}
	return order
}

// isCalled reports whether this node should vouch. One more member steps in each time that the wait has doubled, until the honest ones
// among them must be enough.
func (c *Core) isCalled(o *offer) bool {
	liars := c.members().Liars
	called := liars + 1
	for wait := max(c.patience/hurry, 1); o.age > wait && called <= 2*liars; wait *= 2 {
		called++
	}
	rank := slices.Index(c.checkers(o), c.position)
	return rank >= 0 && rank < called
}

// nearby implements retrieval.Nearby.
type nearby struct{ *Core }

func (n nearby) AskOwn(ask *wire.AskShards, answer func(*wire.Shards)) { n.host.AskOwn(ask, answer) }
func (n nearby) IsNear(member uint8) bool                              { return n.shareZone(member, n.position) }
