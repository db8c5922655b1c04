// Package order keeps a sender's order: a call does not run if it reaches the log after one that its client sent later, for the same
// signer and chain.
//
// A chain aborts a call once it has placed a higher number of the same signer and lane. A gateway may keep any bytes that it has been
// given, whatever it answers. So a call may leave only if its position keeps out each earlier call that is not proven to be in the log.
// A Book holds two invariants, for each signer and chain:
//
//  1. A call that has left keeps out all open calls that left before it, except those whose callers were still waiting for them.
//  2. All open calls with a position are in one lane. So some position keeps them all out, and no signer is ever locked out.
//
// The package has no clock, lock or goroutine. clients/order.json holds it and the TypeScript client to the same decisions.
package order

import "harborline.example/harborline/internal/protocol/wire"

// Position is a signed place in a sender's order. The zero Position states no order.
type Position struct {
	Lane   uint64
	Number uint32
}

// lastRank is the highest number of a lane.
const lastRank = wire.LastingBit - 1

// Rank is the number without the bit that makes it lasting.
func (p Position) Rank() uint32 { return p.Number &^ wire.LastingBit }

// Lasting returns the same place, which a chain is to remember for the longest life of a call.
func (p Position) Lasting() Position { return Position{p.Lane, p.Number | wire.LastingBit} }

func (p Position) isLasting() bool { return p.Number&wire.LastingBit != 0 }

// Raised returns p with at least the rank of a number. It is lasting if either is.
func (p Position) Raised(number uint32) Position {
	return Position{p.Lane, max(p.Rank(), number&^wire.LastingBit) | (p.Number|number)&wire.LastingBit}
}

// Life has the signed times of a call.
type Life struct {
	Expiry wire.Time
	// KeptUntil is how long a chain remembers the call's number, unless that is lasting.
	KeptUntil wire.Time
}

// LifeOf reads a call's times from its header.
func LifeOf(h *wire.Header) Life { return Life{h.Expiry, wire.KeptUntil(h)} }

// tally sums up some calls of one lane. Its bounds may be too high after a call has been taken out.
type tally struct {
	count  int
	top    uint32 // the highest rank
	expiry wire.Time
}

func (t *tally) add(at Position, expiry wire.Time) {
	t.count, t.top, t.expiry = t.count+1, max(t.top, at.Rank()), max(t.expiry, expiry)
}

// keptOutBy reports whether they all abort, for as long as they live, once a call at a position in their lane is in the log.
func (t *tally) keptOutBy(at Position, life Life) bool {
	return t.count == 0 || (at.Rank() > t.top && (at.isLasting() || life.KeptUntil >= t.expiry))
}

// passedBy raises a position in their lane until it keeps them out, if the lane has a number left.
func (t *tally) passedBy(at Position, life Life) Position {
	if t.count == 0 {
		return at
	}
	if at = at.Raised(min(t.top+1, lastRank)); life.KeptUntil < t.expiry {
		return at.Lasting()
	}
	return at
}
