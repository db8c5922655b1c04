package order

import "iter"

// Step is what a client must do with a call. Where its legs differ, the later step in this list holds.
type Step uint8

const (
	// Leave lets it go to a gateway.
	Leave Step = iota
	// Wait holds it until an earlier call has moved on.
	Wait
	// Prove does too, and has the client check its Claims against the log.
	Prove
	// Sign has it signed again.
	Sign
	// Refuse ends it unsent.
	Refuse
)

// Verdict is the answer of Next.
type Verdict struct {
	Step Step
	// At has the lowest position for each leg, if the step is Sign.
	At []Position
	// Cured has a bit for each leg that needs a new signature, if the step is Refuse.
	Cured uint32
}

// Next says whether a call may leave, and at which positions. Only a call that has not left is ever signed again or refused.
func (b *Book[C, Q]) Next(c *Call[C, Q]) (v Verdict) {
	if c.state == Signing {
		return Verdict{Step: Wait}
	} else if c.state != Waiting {
		return Verdict{Step: Leave}
	}
	var toSign uint32
	for i := range c.Legs {
		leg := &c.Legs[i]
		b.expireIn(leg.line)
		step := leg.step()
		if step != Leave && leg.line.stale && leg.isDue() {
			leg.line.recount()
			step = leg.step()
		}
		if v.Step = max(v.Step, step); step == Sign {
			toSign |= 1 << i
		} else if step == Refuse && leg.Way == Prompt && !leg.stranded {
			v.Cured |= 1 << i
		}
	}
	if (v.Step == Refuse && c.Stored && !c.absent) || (v.Step == Sign && c.signsAfterLookup()) {
		return Verdict{Step: Prove}
	} else if v.Step == Sign {
		v.At = c.positions(toSign)
	}
	return v
}

// isDue reports whether all that are before a leg in its queue have left.
func (l *Leg[C, Q]) isDue() bool { return l.Before() == nil || !l.prev.call.state.Unsent() }

// step is the rule of a sender's order, for one leg of a Waiting call.
func (l *Leg[C, Q]) step() Step {
	line, life := l.line, l.call.Life
	inTurn := Leave
	if !l.isDue() {
		inTurn = Wait
	}
	if l.Way == Unordered || l.spent || l.original(l.call.twin) != nil { // the same bytes again are no later call
		return inTurn
	}
	inLane := l.At.Lane == line.lane
	keepsOut := func(g group) bool {
		return line.groups[g].count == 0 || (inLane && line.groups[g].keptOutBy(l.At, life))
	}
	followsLoose := l.passesStandIn() || (keepsOut(loose) && (keepsOut(looseAwaited) || (inLane && l.clear)))
	followsPursued := keepsOut(pursued) && line.groups[bare].count == 0 && (line.groups[awaited].count == 0 || inLane || l.At.Lane == 0)
	passed := l.Way != Fixed && l.At.Lane != 0 && (l.Passed || l.At.Rank() < l.floor || (inLane && l.At.Rank() < line.top))
	signs := (l.Way == Key || l.Way == Device) && (line.top < lastRank || !line.hasLane())
	pursues := l.Before() != nil || line.claimed+line.groups[pursued].count+line.groups[awaited].count+line.groups[bare].count > 0
	// A key signs for a shared lane only in its turn, since the call before it may free the line.
	defers := l.Way == Key && pursues && line.hasLane() && isShared(line.lane)

	switch {
	case l.stranded:
		return Refuse
	case l.Way == Key && !followsLoose && line.stored > 0:
		return Prove
	case signs && (passed || (!defers && (!followsLoose || (l.Way == Key && inLane && !keepsOut(pursued))))):
		return Sign
	case passed || (!followsLoose && !pursues):
		return Refuse
	case followsLoose && followsPursued:
		return inTurn
	case line.claimed > 0: // a call that is still pursued may also be a loose one that is sent again
		return Prove
	}
	return Wait
}

// Claims yields the calls whose proofs a Waiting call may be waiting for, which include itself if it is Stored. One may come twice.
func (b *Book[C, Q]) Claims(c *Call[C, Q]) iter.Seq[*Call[C, Q]] {
	return func(yield func(*Call[C, Q]) bool) {
		if c.Stored && !c.absent && c.isRefused() && !yield(c) {
			return
		}
		for i := range c.Legs {
			if l := c.Legs[i].line; l.claimed > 0 && c.Legs[i].Way != Unordered {
				for leg := range l.pastQueue {
					if leg.open && leg.call.state.claimed() && !yield(leg.call) {
						return
					}
				}
			}
		}
	}
}

// signsAfterLookup spares a key's bundle a second signature. A device is asked at once, while its caller is there to wait for it.
func (c *Call[C, Q]) signsAfterLookup() (waits bool) {
	for i := range c.Legs {
		leg := &c.Legs[i]
		if leg.Way == Device {
			return false
		}
		waits = waits || (leg.line.stored > 0 && leg.step() == Prove)
	}
	return waits
}

func (c *Call[C, Q]) isRefused() bool {
	for i := range c.Legs {
		if c.Legs[i].step() == Refuse {
			return true
		}
	}
	return false
}

// positions moves the legs that must be signed again. A signer's other legs go with them where they can, so that one signature serves.
func (c *Call[C, Q]) positions(toSign uint32) []Position {
	at := make([]Position, len(c.Legs))
	for i := range c.Legs {
		if at[i] = c.Legs[i].At; toSign&(1<<i) != 0 {
			at[i] = c.Legs[i].moved()
		}
	}
	for i := range c.Legs {
		for j := range c.Legs {
			if c.Legs[i].Signer == c.Legs[j].Signer && toSign&(1<<i) != 0 && at[i].Lane != c.Legs[i].At.Lane &&
				at[j].Lane != at[i].Lane && !c.Legs[j].line.hasLane() {
				at[j] = at[i]
			}
		}
	}
	for i := range at {
		for j := range at {
			if c.Legs[i].Signer == c.Legs[j].Signer && at[i].Lane == at[j].Lane {
				at[i] = at[i].Raised(at[j].Number)
			}
		}
	}
	return at
}

// moved returns the lowest position for a leg that is signed again. It changes lanes only for loose calls, since a higher number in
// another lane could overtake what somebody else has signed there.
func (l *Leg[C, Q]) moved() Position {
	at, line := l.At.Raised(l.floor), l.line
	if line.hasLoose() && at.Lane != line.lane {
		at = Position{Lane: line.lane}
	}
	if at.Lane == line.lane {
		at = at.Raised(line.top).Raised(line.lowest(nil, l.call.Life).Number)
	}
	return at.Raised(line.lowest(l.Before(), l.call.Life).numberIn(at.Lane))
}

func (p Position) numberIn(lane uint64) uint32 {
	if p.Lane != lane {
		return 0
	}
	return p.Number
}

// lowest returns the lowest position at which a call can leave just after the queued leg before it, without waiting for a proof.
// It is zero if any position can. In a shared lane the call waits instead.
func (l *Line[C, Q]) lowest(before *Leg[C, Q], life Life) (at Position) {
	if l.hasLane() {
		at = Position{l.lane, l.top}
		for _, g := range [...]group{pursued, loose, looseAwaited} {
			if g != pursued || !isShared(l.lane) {
				at = l.groups[g].passedBy(at, life)
			}
		}
	}
	if before == nil || !before.call.state.Unsent() || before.Way == Unordered || before.At.Lane == 0 {
		return at
	}
	if before.At.Lane != at.Lane {
		if l.hasLoose() {
			return at
		}
		at = Position{Lane: before.At.Lane}
	}
	if before.call.Awaited || isShared(at.Lane) {
		return at.Raised(before.At.Rank())
	}
	return (&tally{1, before.At.Rank(), before.call.Expiry}).passedBy(at, life)
}

// Need is what a line asks of the position of a call that has yet to join.
type Need struct {
	// At is the lowest position that leaves without waiting for a proof. It is zero if any does.
	At Position
	// Bound says that the line has loose calls, so that no position in another lane may leave.
	Bound bool
}

// And returns one need for two. Of two lanes it takes the one that is bound, or else the first.
func (n Need) And(other Need) Need {
	switch {
	case n.At.Lane == other.At.Lane:
		return Need{n.At.Raised(other.At.Number), n.Bound || other.Bound}
	case n.At.Lane == 0 || (other.Bound && !n.Bound):
		return other
	}
	return n
}

// Need answers for a call with a given life.
func (b *Book[C, Q]) Need(key LineKey, life Life) Need {
	if l := b.lines[key]; l != nil {
		b.expireIn(l)
	}
	l := b.lines[key]
	if l == nil {
		return Need{}
	} else if l.stale {
		l.recount()
	}
	var last *Leg[C, Q]
	if l.head != nil {
		last = l.last
	}
	return Need{l.lowest(last, life), l.hasLoose()}
}

// InDoubt reports whether a line is bound by a Stored call that has yet to be looked up. A key then signs nothing early in that lane.
func (b *Book[C, Q]) InDoubt(key LineKey) bool {
	l := b.lines[key]
	return l != nil && l.stored > 0
}

// Fits reports whether a call that has yet to join can keep positions that were signed earlier. If they have left before, they
// must still be the highest of their lines. Otherwise they must need no proof.
func (b *Book[C, Q]) Fits(c *Call[C, Q], sentBefore bool) bool {
	for i := range c.Legs {
		leg := &c.Legs[i]
		if leg.Way != Key && leg.Way != Device {
			continue
		}
		need := b.Need(leg.LineKey, c.Life).At
		if first := leg.original(b.byID[c.ID]); first != nil {
			if !first.open || need.Lane != leg.At.Lane || need.Rank() > leg.At.Rank()+1 || first.line.top > leg.At.Rank() {
				return false
			}
		} else if sentBefore || (need.Lane != 0 && (need.Lane != leg.At.Lane || leg.At.Raised(need.Number) != leg.At)) {
			return false
		}
	}
	return true
}
