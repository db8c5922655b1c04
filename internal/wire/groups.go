package wire

// The storage nodes form Params.StorageGroups groups, each a committee by itself: it alone keeps, certifies and
// repairs the batches of its gateways, and bears its own f faults. Seats and gateways are dealt to the groups in
// turn. In a group's Committee, in receipts and in shards, an index is a position in the group and not a seat.

func groupsOf(storage *Committee, count uint8) []*Committee {
	groups := make([]*Committee, count)
	for g := range groups {
		group := new(Committee)
		for seat := g; seat < storage.Size(); seat += len(groups) {
			group.Nodes, group.Members = append(group.Nodes, storage.Nodes[seat]),
				append(group.Members, storage.Members[seat])
			group.keys = append(group.keys, storage.keys[seat])
		}
		group.Quorum, groups[g] = QuorumOf(group.Size()), group
	}
	return groups
}

// Position returns a storage seat's group, and its index there.
func (p Params) Position(seat uint8) (group, index uint8) {
	return seat % p.StorageGroups, seat / p.StorageGroups
}

// Group returns a storage group.
func (n *Network) Group(group uint8) *Committee { return n.lineup().groups[group] }

// GroupAt returns the members of a storage group whose receipts let a batch into a slot.
func (n *Network) GroupAt(group uint8, slot Slot) *Committee {
	return n.lineup().at(slot).groups[group]
}

// CodingFor is how a gateway's new sections are coded: any f+1 of its group's n shards rebuild one. An ordered
// section keeps the coding in its batch's header.
func (n *Network) CodingFor(gateway uint8) Coding {
	group := gateway % n.Params.StorageGroups
	members := n.Group(group)
	return Coding{Needed: uint8(members.Faults() + 1), Shards: uint8(members.Size()), Group: group}
}
