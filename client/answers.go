package client

import (
	"encoding/json"
	"time"
)

// Outcome is how a submission ended. An abort is an Outcome too, not an error.
type Outcome struct {
	ID    ID
	Place Place // where it was ordered
	Slot  Slot  // in which it became final
	// Reason is zero if the submission committed.
	Reason Reason
	// Culprit is the chain that an abort is due to. No chain is believed about another: if they disagree, the reason
	// is the log's, or that of a chain that blames itself. Failing both, the cause is Disputed, with no culprit.
	// Place and Slot are then zero if a lost batch hides them.
	Culprit string
	// Legs has each chain's word, in the submission's order. A commit has them all, though some may be FromLog. An abort
	// lacks those of the chains that never got the bundle, or for which the log spoke.
	Legs []LegOutcome
	// Timing is the gateway's word, and zero in the answer to a Lookup.
	Timing Timing
}

// Timing is how long after its arrival at the gateway a submission reached each stage. A skipped stage is zero.
type Timing struct {
	Accepted, Sealed, Certified, Saved, Provisional, Final time.Duration
}

// Committed reports whether the submission took effect, on all its chains.
func (o *Outcome) Committed() bool { return o.Reason.Cause == Committed }

// LegOutcome is what one chain's executors signed of an outcome.
type LegOutcome struct {
	Chain string
	// FromLog says that the chain gave no word, and the log proves that it committed. The leg then has no Time, Index,
	// Root, Result or Events. A Lookup gives those once the chain is back.
	FromLog bool
	// Signer and Method are those of the leg that was sent, as in a ChainOutcome. Lookup has only an id, so it leaves them zero.
	Signer  PublicKey
	Method  string
	Slot    Slot
	Time    time.Time // the chain's, after Slot; zero in the slots of release 0.1.0
	Index   uint32    // its position in the chain's serial history within Slot
	Root    Hash      // the chain's state root after Slot; zero if signed ahead, as under a light load. A read at Slot always has it
	Place   Place
	Reason  Reason
	Culprit string // whom this chain blames for an abort
	Result  json.RawMessage
	Events  []Event
}

// Provisional says that a leg has run. Nobody vouches for it, and it may yet be rolled back.
type Provisional struct {
	Chain  string
	Reason Reason
	Result json.RawMessage
}

// Query is a question to one chain.
type Query struct {
	Chain string
	Name  string
	Args  any // as Leg.Args
}

// ReadOptions choose the state that a read sees. The zero value is final, and not older than any outcome that any
// client was told before the read began. For other clients' outcomes that is the gateway's word, and is not verified.
type ReadOptions struct {
	// Provisional reads each chain's newest state, with unresolved work.
	Provisional bool
	// AtLeast or Exactly, if not zero, names the slot.
	AtLeast, Exactly Slot
	// Verify changes nothing, since every final read is verified.
	Verify bool
}

// Snapshot answers a read. If it is final, all its readings are of one slot.
type Snapshot struct {
	Slot        Slot // if provisional, the lowest of the readings'
	Provisional bool
	Readings    []Reading // in the order of the queries
}

// Reading answers one Query.
type Reading struct {
	Chain  string
	Slot   Slot
	Time   time.Time // that the query saw
	Root   Hash
	Reason Reason // not zero if the application refused the query
	Result json.RawMessage
}

// Decode unmarshals the result, or returns the application's refusal as an *Error with the application's code.
func (r *Reading) Decode(into any) error {
	if r.Reason.Cause != Committed {
		return refusedBy(r.Chain, r.Reason)
	}
	return json.Unmarshal(r.Result, into)
}

// Roots is what one executor says of its chain. A slot that is not listed has the root of the last one before it.
type Roots struct {
	Since, Head  Slot // the executor keeps the roots of the slots from Since to Head
	OpenLegs     uint32
	MostOpenLegs uint32 // since the executor started
	Roots        []SlotRoot
}
