package order

import "harborline.example/harborline/internal/protocol/wire"

// A chain aborts a call without a position once its signer has used the call's wire.OwnLane. So when one is given up, a loose call in
// that lane stands in for it, and later calls follow that like any other.
//
// It binds only those that can get a position there. Two calls without a position have no order in any signed byte, so to refuse the
// second would lock out a signer that has no other way to sign.

// StandInAt returns the position of a stand-in.
func StandInAt(id wire.ID) Position { return Position{Lane: wire.OwnLane(id)} }

// isShared reports whether a lane is some call's own. Each process that gives that call up goes there, and equal numbers do not overtake
// each other. So the number rises only for a loose call, and a call waits for the proof of the one before it.
func isShared(lane uint64) bool { return lane>>55 == 1 }

// StandIn follows Abandon, for a call that is Unprotected. It does nothing in a line that has a lane already, since one position
// cannot follow two.
func (b *Book[C, Q]) StandIn(of *Call[C, Q], at Position) {
	b.prepare()
	c := &Call[C, Q]{ID: of.ID, Life: of.Life, Stored: true, Legs: make([]Leg[C, Q], len(of.Legs)), state: Abandoned, standsIn: true}
	for i := range of.Legs {
		own, leg := &of.Legs[i], &c.Legs[i]
		leg.LineKey, leg.call = own.LineKey, c
		if l := b.lines[own.LineKey]; own.Way == Unordered || own.At.Lane != 0 || (l != nil && l.hasLane()) {
			continue
		}
		leg.Way, leg.At, leg.open = Fixed, at, true
		b.enter(leg)
		leg.line.turnTo(at.Lane, leg.line.head)
		leg.line.top = at.Rank()
		leg.line.count(leg)
	}
	if c.Ordered() {
		c.twin, b.byID[c.ID] = b.byID[c.ID], c
		b.gone = append(b.gone, c)
	}
}

// passesStandIn reports whether a leg cannot be given a position, and has no other loose call to follow.
func (l *Leg[C, Q]) passesStandIn() bool {
	line := l.line
	return line.hasStandIn && line.groups[loose].count+line.groups[looseAwaited].count == 1 &&
		(l.Way == Fixed || (l.Way == Prompt && l.At.Lane == 0))
}
