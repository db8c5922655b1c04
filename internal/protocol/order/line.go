package order

import (
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// LineKey names a line.
type LineKey struct {
	Signer sig.PublicKey
	Chain  wire.ChainID
}

// Line is the list of one signer's calls on one chain. First come those that are Aside, then the others that are past the queue
// and still open, and then the queue, in the order of sending.
type Line[C, Q any] struct {
	// Queue is zeroed whenever the queue is empty.
	Queue Q

	first, head, last *Leg[C, Q] // head is the first of the queue

	// The rest sums up the open legs, so that a decision needs no walk along the list.
	groups     [groups]tally
	lane       uint64
	top        uint32 // the highest rank that has left in that lane
	claimed    int
	stored     int // those of the claimed that are Stored and abandoned
	hasStandIn bool
	// stale says that a tally's bounds may be too high.
	stale bool
}

// group is what an open leg asks of later ones.
type group uint8

const (
	pursued      group = iota // keep it out, or wait until it is proven
	awaited                   // share its lane, or wait
	loose                     // keep it out, since nobody will bring it to the log
	looseAwaited              // the same, but only share its lane if it was still awaited when you joined
	bare                      // wait, since it has no position
	groups
)

func (l *Leg[C, Q]) group() group {
	g := pursued
	if l.At.Lane == 0 {
		return bare
	} else if l.call.state == Aside || l.call.state.abandoned() {
		g = loose
	}
	if l.call.Awaited {
		g++
	}
	return g
}

// Head returns the first leg of the queue, or nil.
func (l *Line[C, Q]) Head() *Leg[C, Q] { return l.head }

// Aside yields the legs whose calls are in that state.
func (l *Line[C, Q]) Aside(yield func(*Leg[C, Q]) bool) {
	for leg := l.first; leg != nil && leg.call.state == Aside; leg = leg.next {
		if !yield(leg) {
			return
		}
	}
}

// pastQueue yields the legs before the queue. The one that it yields may be taken out.
func (l *Line[C, Q]) pastQueue(yield func(*Leg[C, Q]) bool) {
	for leg := l.first; leg != nil && leg != l.head; {
		next := leg.next
		if !yield(leg) {
			return
		}
		leg = next
	}
}

func (l *Line[C, Q]) hasLoose() bool { return l.groups[loose].count+l.groups[looseAwaited].count > 0 }

func (l *Line[C, Q]) hasLane() bool {
	return l.hasLoose() || l.groups[pursued].count+l.groups[awaited].count > 0
}

// count adds an open leg to the sums, and uncount takes it out. Its group must not change between the two.
func (l *Line[C, Q]) count(leg *Leg[C, Q]) {
	l.groups[leg.group()].add(leg.At, leg.call.Expiry)
	l.hasStandIn = l.hasStandIn || leg.call.standsIn
	if leg.call.state.claimed() {
		l.claimed++
	}
	if leg.isInDoubt() {
		l.stored++
	}
}

func (l *Line[C, Q]) uncount(leg *Leg[C, Q]) {
	l.hasStandIn = l.hasStandIn && !leg.call.standsIn
	g := leg.group()
	t := &l.groups[g]
	if t.count--; t.count == 0 {
		*t = tally{}
	} else if g != awaited && (leg.At.Rank() == t.top || leg.call.Expiry == t.expiry) { // of those only the count matters
		l.stale = true
	}
	if leg.call.state.claimed() {
		l.claimed--
	}
	if leg.isInDoubt() {
		l.stored--
	}
}

func (c *Call[C, Q]) isInDoubt() bool { return c.Stored && c.state == AbandonedClaimed }

func (l *Leg[C, Q]) isInDoubt() bool { return l.call.isInDoubt() && !l.absent }

// turnTo changes the line's lane. The legs that wait, from the first on, keep what the line forgets of the old one.
func (l *Line[C, Q]) turnTo(lane uint64, first *Leg[C, Q]) {
	for later := first; later != nil && l.top > 0; later = later.next {
		if later.At.Lane == l.lane {
			later.floor = max(later.floor, l.top)
		}
	}
	l.lane, l.top = lane, 0
}

// recount makes the bounds exact.
func (l *Line[C, Q]) recount() {
	l.groups, l.claimed, l.stored, l.stale = [groups]tally{}, 0, 0, false
	for leg := l.first; leg != nil && !leg.call.state.Unsent(); leg = leg.next {
		if leg.open {
			l.count(leg)
		}
	}
}

// insert puts a leg before another, or last if that is nil.
func (l *Line[C, Q]) insert(leg, before *Leg[C, Q]) {
	if leg.next = before; before != nil {
		leg.prev, before.prev = before.prev, leg
	} else {
		leg.prev, l.last = l.last, leg
	}
	if leg.prev != nil {
		leg.prev.next = leg
	} else {
		l.first = leg
	}
}

func (l *Line[C, Q]) unlink(leg *Leg[C, Q]) {
	if l.head == leg {
		if l.head = leg.next; l.head == nil {
			var empty Q
			l.Queue = empty
		}
	}
	if leg.prev != nil {
		leg.prev.next = leg.next
	} else {
		l.first = leg.next
	}
	if leg.next != nil {
		leg.next.prev = leg.prev
	} else {
		l.last = leg.prev
	}
	leg.prev, leg.next = nil, nil
}

// place links a leg where its call's state belongs.
func (l *Line[C, Q]) place(leg *Leg[C, Q]) {
	switch state := leg.call.state; {
	case state == Aside:
		l.insert(leg, l.first)
	case !state.Queued():
		l.insert(leg, l.head)
	case l.head == nil:
		l.insert(leg, nil)
		l.head = leg
	default:
		l.insert(leg, nil)
	}
}
