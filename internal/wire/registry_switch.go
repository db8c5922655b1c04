package wire

// FirstSlotUnder returns the first slot of a network that has these rules or newer ones by a switch, or 0 if it began with
// them or has not switched yet.
func FirstSlotUnder(n *Network, rules Rules) Slot {
	for l := n.lineup(); l.before != nil && l.rules >= rules; l = l.before {
		if l.before.rules < rules {
			return l.admitted + 1
		}
	}
	return 0
}
