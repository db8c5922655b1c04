package order

import "harborline.example/harborline/internal/protocol/wire"

// State is where a call stands. The calls in the first three states make up the queues of their lines.
type State uint8

const (
	// Waiting is signed, and has not left.
	Waiting State = iota
	// Signing keeps its turn while it is signed again.
	Signing
	// Sent may be with a gateway, and its client pursues it.
	Sent
	// Aside is pursued too, but later calls do not wait for it.
	Aside
	// Claimed is saved, by a gateway's word.
	Claimed
	// Proven is in the log, so it cannot come after a later call.
	Proven
	// Abandoned has ended without an outcome, and may still be ordered.
	Abandoned
	// AbandonedClaimed has too, but may be in the log, and that has yet to be checked. A gateway has said so, or the call is Stored.
	AbandonedClaimed
	// Ended cannot run late.
	Ended
)

// Unsent reports whether the call has not left.
func (s State) Unsent() bool { return s < Sent }

// Queued reports whether later calls line up behind the call.
func (s State) Queued() bool { return s <= Sent }

func (s State) abandoned() bool { return s == Abandoned || s == AbandonedClaimed }

func (s State) claimed() bool { return s == Claimed || s == AbandonedClaimed }

// Way is how a leg can get another position.
type Way uint8

const (
	// Unordered needs none. Its program has marked it so, or it is a co-signer's. It only takes its turn in the queue.
	Unordered Way = iota
	// Key is signed by the client.
	Key
	// Device is signed by a function that the client can call.
	Device
	// Prompt is signed by somebody whom the program can ask again.
	Prompt
	// Fixed cannot get one.
	Fixed
)

// Call is one sending of a submission. Its client fills in the exported fields before Join, and attaches a C to it. It attaches
// a Q to the queue of each line.
type Call[C, Q any] struct {
	ID wire.ID
	Life
	// Awaited says that its caller waits for its end, so that a call which is made meanwhile is not a later one.
	Awaited bool
	// Stored says that its positions came in bytes. They may have been sent before, and their lane may have gone on since. So the
	// log is asked for its id before it is refused, and before a key follows it into that lane.
	Stored bool
	Legs   []Leg[C, Q]
	Owner  C

	state    State
	twin     *Call[C, Q] // the call of the same id that joined before it
	absent   bool        // the log was asked for it while it waited, and has not shown it
	standsIn bool        // for one without a position
}

// State is Waiting before Join.
func (c *Call[C, Q]) State() State { return c.state }

// Leg is a call's part on one chain, and its entry in that line.
type Leg[C, Q any] struct {
	LineKey
	Way Way
	At  Position
	// Passed says that a higher number of its lane may be in the log, by what the client knows from outside the Book.
	Passed bool

	call       *Call[C, Q]
	line       *Line[C, Q]
	prev, next *Leg[C, Q]
	// floor is the highest rank of its lane that had left when its line turned to another, while it waited.
	floor uint32
	// open is set from when it leaves until it cannot run late. Later calls must then keep it out or wait.
	open bool
	// clear says that it kept out all awaited calls that were abandoned when it joined. Those that follow have no order with it.
	clear bool
	// stranded says that it has waited behind a call without a position, which was then abandoned.
	stranded bool
	// spent says that it repeats a sending that can no longer run late, and that the Book has forgotten while it waited.
	spent bool
	// absent says that its chain was asked for its abandoned call, and has not shown it.
	absent bool
}

// Call returns the call of a leg that has joined.
func (l *Leg[C, Q]) Call() *Call[C, Q] { return l.call }

// Line is nil once the leg has left it.
func (l *Leg[C, Q]) Line() *Line[C, Q] { return l.line }

// Before returns the leg just before a queued one in its queue, or nil.
func (l *Leg[C, Q]) Before() *Leg[C, Q] {
	if l == l.line.head {
		return nil
	}
	return l.prev
}

// After returns the leg just after a queued one, or nil.
func (l *Leg[C, Q]) After() *Leg[C, Q] { return l.next }

// KeepsOut reports whether an earlier leg of the same line can never commit once this one is in the log.
func (l *Leg[C, Q]) KeepsOut(earlier *Leg[C, Q]) bool {
	var t tally
	t.add(earlier.At, earlier.call.Expiry)
	return l.At.Lane != 0 && l.At.Lane == earlier.At.Lane && l.call.ID != earlier.call.ID && t.keptOutBy(l.At, l.call.Life)
}

// Outranked reports whether a higher number of a queued leg's lane has left, or may have.
func (l *Leg[C, Q]) Outranked() bool {
	return l.Way == Unordered || (l.line.lane == l.At.Lane && l.line.top > l.At.Rank())
}

// Unprotected reports whether the call can run after some later ones, though it was not marked as unordered.
func (c *Call[C, Q]) Unprotected() bool {
	for i := range c.Legs {
		if leg := &c.Legs[i]; leg.Way != Unordered && leg.At.Lane == 0 {
			return true
		}
	}
	return false
}

// Ordered reports whether any of its legs is.
func (c *Call[C, Q]) Ordered() bool {
	for i := range c.Legs {
		if c.Legs[i].Way != Unordered {
			return true
		}
	}
	return false
}

// original returns the leg of an earlier sending that this one only repeats, or nil.
func (l *Leg[C, Q]) original(twins *Call[C, Q]) *Leg[C, Q] {
	for twin := twins; twin != nil; twin = twin.twin {
		for i := range twin.Legs {
			if leg := &twin.Legs[i]; !twin.state.Unsent() && leg.LineKey == l.LineKey && leg.Way != Unordered && leg.At == l.At {
				return leg
			}
		}
	}
	return nil
}
