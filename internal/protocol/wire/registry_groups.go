package wire

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// The storage nodes form groups, each a committee by itself: it alone keeps, certifies and repairs the batches of its
// gateways, and bears its own faults. In a group's Committee, in receipts and in shards, an index is a position in
// the group and not a seat.
//
// The genesis deals its seats in turn to Params.StorageGroups groups, and a GroupChange adds more. A seat never changes
// its group, so no batch ever moves. Gateways are dealt in turn to the groups that are in use.

// NoGroup is the storage group of a seat that does not exist.
const NoGroup = math.MaxUint8

// GroupChange has one of its two lists. A group is added first and put in use later, since a node can start only once it
// has a seat.
type GroupChange struct {
	// Add makes a new group of so many new seats.
	Add []Member `json:"add,omitempty"`
	// Use lists, in ascending order, the groups that take new batches. The others go on serving what they have.
	Use []uint32 `json:"use,omitempty"`
}

// grouping says which seat and which gateway belongs to which storage group. Its slices are shared, and never written.
type grouping struct {
	bounds    Bounds
	positions []position // by seat
	groups    []*Committee
	inUse     []uint8
	everUsed  MemberSet
}

type position struct{ group, index uint8 }

func firstGrouping(storage *Committee, count uint8, bounds Bounds) grouping {
	g := grouping{bounds: bounds}
	for seat := range storage.Size() {
		g.positions = append(g.positions, position{uint8(seat) % count, uint8(seat) / count})
	}
	for group := range count {
		g.inUse = append(g.inUse, group)
		g.everUsed.Add(group)
	}
	g.form(storage, int(count))
	return g
}

// form makes the groups' committees from the seats' present holders.
func (g *grouping) form(storage *Committee, count int) {
	g.groups = make([]*Committee, count)
	for i := range g.groups {
		g.groups[i] = new(Committee)
	}
	for seat, p := range g.positions {
		c := g.groups[p.group]
		c.Nodes, c.Members = append(c.Nodes, storage.Nodes[seat]), append(c.Members, storage.Members[seat])
		c.keys, c.Thresholds = append(c.keys, storage.keys[seat]), g.bounds.At(c.Size())
	}
}

// position also knows the next seat, which would join the smallest group in use.
func (g *grouping) position(seat uint8) position {
	switch {
	case int(seat) < len(g.positions):
		return g.positions[seat]
	case int(seat) > len(g.positions):
		return position{group: NoGroup}
	}
	smallest := slices.MinFunc(g.inUse, func(a, b uint8) int { return g.groups[a].Size() - g.groups[b].Size() })
	return position{smallest, uint8(g.groups[smallest].Size())}
}

// seated follows a change of one storage seat.
func (g *grouping) seated(storage *Committee, seat uint8) {
	g.positions = withItem(g.positions, seat, g.position(seat))
	g.form(storage, len(g.groups))
}

func (l *lineup) regroup(c *GroupChange) {
	if len(c.Add) == 0 {
		l.storageEpoch++
		l.inUse = nil
		for _, group := range c.Use {
			l.inUse = append(l.inUse, uint8(group))
			l.everUsed.Add(uint8(group))
		}
		return
	}
	l.setMembers(RoleStorage, slices.Concat(l.committees[RoleStorage].Members, c.Add))
	l.positions = slices.Clip(l.positions)
	for index := range c.Add {
		l.positions = append(l.positions, position{uint8(len(l.groups)), uint8(index)})
	}
	l.form(l.committees[RoleStorage], len(l.groups)+1)
}

func (r *roster) checkGroups(c *GroupChange) error {
	switch {
	case (len(c.Add) == 0) == (len(c.Use) == 0):
		return errors.New("it must either add a storage group, or name those to use")
	case len(c.Add) > 0:
		return r.checkNewGroup(c.Add)
	}
	l := r.lineup
	for i, group := range c.Use {
		if group >= uint32(len(l.groups)) {
			return fmt.Errorf("there is no storage group %d", group)
		} else if i > 0 && group <= c.Use[i-1] {
			return errors.New("the storage groups must be distinct, and in ascending order")
		}
	}
	if slices.EqualFunc(c.Use, l.inUse, func(a uint32, b uint8) bool { return a == uint32(b) }) {
		return errors.New("it changes nothing")
	}
	if gateways := len(l.committees[RoleGateway].Held()); len(c.Use) > gateways {
		return fmt.Errorf("each of the %d storage groups needs a gateway, and there are %d", len(c.Use), gateways)
	}
	return nil
}

// leastNewGroup is the least size that bears as many faults of each kind as the smallest group.
func (g *grouping) leastNewGroup() int {
	weakest := slices.MinFunc(g.groups, func(a, b *Committee) int { return a.Size() - b.Size() })
	for size := 1; ; size++ {
		if t := g.bounds.At(size); t.Absent >= weakest.Absent && t.Liars >= weakest.Liars {
			return size
		}
	}
}

func (r *roster) checkNewGroup(members []Member) error {
	l := r.lineup
	if least := l.leastNewGroup(); len(members) < least {
		return fmt.Errorf("a new storage group needs %d nodes or more, to bear as many faults as the others", least)
	} else if len(l.positions)+len(members) > MaxMembers {
		return fmt.Errorf("a network has at most %d storage nodes", MaxMembers)
	}
	for i, m := range members {
		if m.Vacant() {
			return errors.New("each storage node needs a key")
		} else if slices.ContainsFunc(members[:i], func(o Member) bool { return o.Key == m.Key || o.Address == m.Address }) {
			return fmt.Errorf("%s@%s shares its key or its address with another node of the group", m.Key, m.Address)
		} else if err := errors.Join(r.checkAddress(NodeID{}, m.Address), r.checkNewKey(m.Key)); err != nil {
			return fmt.Errorf("%s@%s: %w", m.Key, m.Address, err)
		}
	}
	return nil
}

// Position returns a storage seat's group, and its index there. For the seat after the last it returns those that an
// added one would have, and past that NoGroup.
func (n *Network) Position(seat uint8) (group, index uint8) {
	p := n.lineup().position(seat)
	return p.group, p.index
}

// GroupCount is the number of storage groups, in use or not.
func (n *Network) GroupCount() uint8 { return uint8(len(n.lineup().groups)) }

// Group returns a storage group.
func (n *Network) Group(group uint8) *Committee { return n.lineup().groups[group] }

// GroupsInUse lists the storage groups that take new batches. The caller must not change the list.
func (n *Network) GroupsInUse() []uint8 { return n.lineup().inUse }

// EverUsed reports whether a storage group may hold batches.
func (n *Network) EverUsed(group uint8) bool { return n.lineup().everUsed.Has(group) }

// GroupAt returns the members of a storage group whose receipts let a batch into a slot.
func (n *Network) GroupAt(group uint8, slot Slot) *Committee {
	return n.lineup().at(slot).groups[group]
}

// FirstSize is the size with which a storage group began. Only those seats hold shards of all its batches.
func (n *Network) FirstSize(group uint8) int {
	l := n.lineup()
	for l.before != nil && int(group) < len(l.before.groups) {
		l = l.before
	}
	return l.groups[group].Size()
}

// SeatAdded returns the slot that admitted a storage seat, or 0 if it is in the genesis.
func (n *Network) SeatAdded(seat uint8) Slot {
	l := n.lineup()
	for l.before != nil && int(seat) < len(l.before.positions) {
		l = l.before
	}
	return l.admitted
}

// CodingFor is how a gateway's new sections are coded: each member of its group gets a shard. An ordered
// section keeps the coding in its batch's header.
func (n *Network) CodingFor(gateway uint8) Coding {
	l := n.lineup()
	group := l.inUse[int(gateway)%len(l.inUse)]
	members := l.groups[group]
	return Coding{Needed: uint8(members.Shards()), Shards: uint8(members.Size()), Group: group}
}

// Code implements codec.Value.
func (c *GroupChange) Code(coder *codec.Coder) {
	codec.List(coder, &c.Add, MaxMembers)
	codec.Uints(coder, &c.Use, MaxMembers)
}
