package order

import (
	"iter"

	"harborline.example/harborline/internal/protocol/wire"
)

// Book has the lines of one client. Its methods are the events of a call's life. The zero Book is empty.
type Book[C, Q any] struct {
	lines map[LineKey]*Line[C, Q]
	byID  map[wire.ID]*Call[C, Q] // the last call of each id that has an ordered leg
	gone  []*Call[C, Q]           // the abandoned calls, in the order of their ends
	past  wire.Time               // what expires before this can no longer be ordered
	spare []*Line[C, Q]           // empty lines, since most calls of a client with many signers begin one
}

// maxSpare is more than the lines that one slot's outcomes empty.
const maxSpare = 4096

// Line returns nil if a signer has no call on a chain.
func (b *Book[C, Q]) Line(key LineKey) *Line[C, Q] { return b.lines[key] }

// Sendings yields the calls of an id that have left and not Ended, the last first.
func (b *Book[C, Q]) Sendings(id wire.ID) iter.Seq[*Call[C, Q]] {
	return func(yield func(*Call[C, Q]) bool) {
		for c := b.byID[id]; c != nil; c = c.twin {
			if !c.state.Unsent() && !yield(c) {
				return
			}
		}
	}
}

// Join puts a call at the end of its queues.
func (b *Book[C, Q]) Join(c *Call[C, Q]) {
	b.prepare()
	if c.Ordered() {
		c.twin, b.byID[c.ID] = b.byID[c.ID], c
	}
	for i := range c.Legs {
		leg := &c.Legs[i]
		if leg.call = c; c.twin != nil && !c.twin.Ordered() { // its id is settled
			leg.Way = Unordered
		}
		b.enter(leg)
		leg.clear = leg.line.groups[looseAwaited].keptOutBy(leg.At, c.Life)
	}
}

func (b *Book[C, Q]) prepare() {
	if b.lines == nil {
		b.lines, b.byID = map[LineKey]*Line[C, Q]{}, map[wire.ID]*Call[C, Q]{}
	}
}

func (b *Book[C, Q]) enter(leg *Leg[C, Q]) {
	if leg.line = b.lines[leg.LineKey]; leg.line == nil {
		if last := len(b.spare) - 1; last >= 0 {
			leg.line, b.spare = b.spare[last], b.spare[:last]
			*leg.line = Line[C, Q]{}
		} else {
			leg.line = new(Line[C, Q])
		}
		b.lines[leg.LineKey] = leg.line
	}
	leg.line.place(leg)
}

// Resign gives a Waiting call the positions at which it is being signed again. Signed follows.
func (b *Book[C, Q]) Resign(c *Call[C, Q], at []Position) {
	c.state = Signing
	for i := range c.Legs {
		leg := &c.Legs[i]
		if at[i].Lane != leg.At.Lane {
			leg.floor = 0
		}
		leg.At, leg.Passed, leg.spent = at[i], false, leg.spent && at[i] == leg.At
		leg.clear = leg.line.groups[looseAwaited].keptOutBy(leg.At, c.Life)
	}
}

// Signed ends the state Signing.
func (b *Book[C, Q]) Signed(c *Call[C, Q]) { c.state = Waiting }

// Depart follows the verdict Leave for a Waiting call.
func (b *Book[C, Q]) Depart(c *Call[C, Q]) {
	c.state = Sent
	for i := range c.Legs {
		leg, l := &c.Legs[i], c.Legs[i].line
		// A repeat adds nothing to an original that cannot run late, and its line may be in another lane by now.
		if first := leg.original(c.twin); leg.Way == Unordered || leg.spent || (first != nil && !first.open) || (leg.At.Lane == 0 && c.Awaited) {
			continue
		}
		if leg.At.Lane != 0 {
			if leg.At.Lane != l.lane {
				if leg.passesStandIn() {
					b.releaseLoose(l)
				}
				l.turnTo(leg.At.Lane, leg.next)
			}
			l.top = max(l.top, leg.At.Rank())
		}
		leg.open = true
		l.count(leg)
	}
}

// SetAside lets later calls pass a Sent one.
func (b *Book[C, Q]) SetAside(c *Call[C, Q]) { b.move(c, Aside) }

// Rejoin returns a call from Aside to its queues, which must be empty.
func (b *Book[C, Q]) Rejoin(c *Call[C, Q]) { b.move(c, Sent) }

// Claim takes a gateway's word that a call is saved.
func (b *Book[C, Q]) Claim(c *Call[C, Q]) {
	if c.state == Sent || c.state == Aside {
		b.move(c, Claimed)
	}
}

// Prove takes the log's word on one of Claims.
func (b *Book[C, Q]) Prove(c *Call[C, Q], saved bool) {
	switch {
	case c.state == Waiting && c.Stored:
		if c.absent = !saved; saved {
			b.Settle(c.ID)
		}
	case !c.state.claimed():
	case saved:
		b.Settle(c.ID)
		if c.state == Claimed {
			b.move(c, Proven)
		}
	case c.state == AbandonedClaimed:
		b.move(c, Abandoned)
	}
}

// ProveOn takes one chain's word on a Stored call, which is all that the line on that chain needs. A chain places an id only once, but
// its word proves nothing of another. Prove follows when all have answered.
func (b *Book[C, Q]) ProveOn(c *Call[C, Q], chain wire.ChainID, placed bool) {
	if placed {
		b.settle(c.ID, func(leg *Leg[C, Q]) bool { return leg.Chain == chain })
		return
	}
	for i := range c.Legs {
		if leg := &c.Legs[i]; leg.Chain == chain && leg.open && leg.isInDoubt() {
			leg.line.stored--
			leg.absent = true
		}
	}
}

// Abandon ends a call without an outcome, after a gateway may have got its bytes. A decline is such an end.
func (b *Book[C, Q]) Abandon(c *Call[C, Q]) {
	if !c.Ordered() || c.state == Ended {
		b.End(c)
		return
	}
	// It stands for the same bytes of earlier calls, so that a program which tries again and again takes no more room.
	for twin := c.twin; twin != nil; twin = twin.twin {
		if (twin.state == Abandoned || (twin.isInDoubt() && c.Stored)) && twin.Awaited == c.Awaited && c.repeats(twin) {
			defer b.End(twin)
		}
	}
	if b.gone = append(b.gone, c); c.state == Claimed || c.Stored {
		b.move(c, AbandonedClaimed)
	} else {
		b.move(c, Abandoned)
	}
	for i := range c.Legs {
		// Not every later call keeps it out, and its error says so. But the calls that wait now were made before that error.
		if leg := &c.Legs[i]; leg.open && leg.At.Lane == 0 {
			for later := leg.line.head; later != nil; later = later.next {
				later.stranded = later.call.state.Unsent()
			}
			b.release(leg)
		}
	}
	b.endIfHarmless(c)
}

func (c *Call[C, Q]) repeats(other *Call[C, Q]) bool {
	for i := range c.Legs {
		if own, its := &c.Legs[i], &other.Legs[i]; its.open && (!own.open || own.At != its.At) {
			return false
		}
	}
	return true
}

// End takes out a call that never left the client, or whose id is settled.
func (b *Book[C, Q]) End(c *Call[C, Q]) {
	if c.state == Ended {
		return
	}
	if c.state.abandoned() {
		b.spendRepeats(c)
	}
	b.move(c, Ended)
	if last := b.byID[c.ID]; last == c && c.twin == nil {
		delete(b.byID, c.ID)
	} else if last == c {
		b.byID[c.ID] = c.twin
	} else {
		for last != nil && last.twin != c {
			last = last.twin
		}
		if last != nil {
			last.twin = c.twin
		}
	}
}

// spendRepeats keeps the waiting repeats of a call that is about to be forgotten from passing for new calls. Those that the client
// cannot sign again would be refused as never sent, though their original may have committed.
func (b *Book[C, Q]) spendRepeats(c *Call[C, Q]) {
	for i := range c.Legs {
		first := &c.Legs[i]
		if first.Way == Unordered || first.At.Lane == 0 {
			continue
		}
		// Those that joined after another sending of the same bytes repeat that one. An id may have thousands of calls, so this is one walk.
		from := b.byID[c.ID]
		for later := from; later != nil && later != c; later = later.twin {
			if leg := &later.Legs[i]; !later.state.Unsent() && leg.Way != Unordered && leg.At == first.At {
				from = later.twin
			}
		}
		for later := from; later != nil && later != c; later = later.twin {
			if leg := &later.Legs[i]; leg.At == first.At && (leg.Way == Prompt || leg.Way == Fixed) {
				leg.spent = true
			}
		}
	}
}

// Settle is for an id that is in the log or has expired. None of its calls can run late, whatever their positions.
func (b *Book[C, Q]) Settle(id wire.ID) {
	b.settle(id, func(*Leg[C, Q]) bool { return true })
}

func (b *Book[C, Q]) settle(id wire.ID, applies func(*Leg[C, Q]) bool) {
	for c := b.byID[id]; c != nil; c = c.twin {
		for i := range c.Legs {
			if leg := &c.Legs[i]; applies(leg) {
				leg.Way = Unordered
				b.release(leg)
			}
		}
		b.endIfHarmless(c)
	}
}

// Commit frees a call's lines of the loose calls that it keeps out. It comes between Settle and End, and only if the commit is known
// to be of these very positions. An abort is not enough, since a chain that lacks room does not remember the number.
func (b *Book[C, Q]) Commit(c *Call[C, Q]) {
	for i := range c.Legs {
		leg := &c.Legs[i]
		l := b.lines[leg.LineKey]
		if l == nil || !l.hasLoose() || l.lane != leg.At.Lane {
			continue
		} else if l.stale {
			l.recount()
		}
		if l.groups[loose].keptOutBy(leg.At, c.Life) && l.groups[looseAwaited].keptOutBy(leg.At, c.Life) {
			b.releaseLoose(l)
		}
	}
}

// Overtaken takes such an abort of a call at these very positions, between Settle and End. If it had the highest number that has left
// in a lane to which loose calls bind its line, somebody else has gone further there, and each next number might abort too. So the line
// goes on from halfway to the lane's end. It stays bound, since the chain may forget that number before the loose calls expire.
func (b *Book[C, Q]) Overtaken(c *Call[C, Q]) {
	for i := range c.Legs {
		leg := &c.Legs[i]
		if l := b.lines[leg.LineKey]; l != nil && l.hasLoose() && l.lane == leg.At.Lane && l.top == leg.At.Rank() && l.followsStored(c) {
			l.top += (lastRank - l.top) / 2
		}
	}
}

// followsStored reports whether a call has entered its lane behind a Stored one.
func (l *Line[C, Q]) followsStored(c *Call[C, Q]) bool {
	for leg := range l.pastQueue {
		if leg.open && leg.call.Stored {
			return !c.Stored
		}
	}
	return false
}

// Remembers reports whether the book has a use for Expire.
func (b *Book[C, Q]) Remembers() bool { return len(b.gone) > 0 }

// Expire takes a time that the log has surely passed, and forgets abandoned calls that expired before it.
func (b *Book[C, Q]) Expire(past wire.Time) {
	for b.past = past; len(b.gone) > 0 && (b.gone[0].state == Ended || b.gone[0].Expiry < past); {
		b.End(b.gone[0])
		b.gone[0], b.gone = nil, b.gone[1:]
	}
}

// expireIn does that for a line whose loose calls have all expired, which may be behind a longer-lived call in b.gone.
func (b *Book[C, Q]) expireIn(l *Line[C, Q]) {
	if l.hasLoose() && max(l.groups[loose].expiry, l.groups[looseAwaited].expiry) < b.past {
		b.releaseLoose(l)
	}
}

func (b *Book[C, Q]) releaseLoose(l *Line[C, Q]) {
	for leg := range l.pastQueue {
		if g := leg.group(); g == loose || g == looseAwaited {
			b.release(leg)
			b.endIfHarmless(leg.call)
		}
	}
}

// release is for a leg that cannot run late.
func (b *Book[C, Q]) release(leg *Leg[C, Q]) {
	if !leg.open {
		return
	}
	leg.line.uncount(leg)
	if leg.open = false; leg.call.state > Aside {
		leg.line.unlink(leg)
		b.leave(leg)
	}
}

func (b *Book[C, Q]) endIfHarmless(c *Call[C, Q]) {
	for i := range c.Legs {
		if c.Legs[i].open {
			return
		}
	}
	if c.state.abandoned() {
		b.End(c)
	}
}

// leave follows the unlinking of a leg that does not come back.
func (b *Book[C, Q]) leave(leg *Leg[C, Q]) {
	if leg.line.first == nil {
		if delete(b.lines, leg.LineKey); len(b.spare) < maxSpare {
			b.spare = append(b.spare, leg.line)
		}
	}
	leg.line = nil
}

// move takes a call to a state that has another place in its lines, or none.
func (b *Book[C, Q]) move(c *Call[C, Q], state State) {
	sameGroup := c.state == Sent && state == Claimed // the usual case, which then leaves the sums exact
	for i := range c.Legs {
		if leg := &c.Legs[i]; leg.line != nil {
			if leg.line.unlink(leg); leg.open && !sameGroup {
				leg.line.uncount(leg)
			}
		}
	}
	c.state = state
	for i := range c.Legs {
		leg := &c.Legs[i]
		switch leg.open = leg.open && state != Proven && state != Ended; {
		case leg.line == nil:
		case leg.open && sameGroup:
			leg.line.place(leg)
			leg.line.claimed++
		case leg.open:
			leg.line.place(leg)
			leg.line.count(leg)
		case state <= Aside:
			leg.line.place(leg)
		default:
			b.leave(leg)
		}
	}
}
