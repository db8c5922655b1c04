// Package update has what a gateway tells a client of a submission.
package update

import (
	"time"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Stage is how far a submission has come.
type Stage uint8

// The stages. A session hears Saved, then Provisional if it asked and the outcome does not come first, then Final.
// Refused may come in place of all three. Expired, or the refusal OutcomeUnknown, may come in place of any. An abort
// comes without Saved if nothing shows that all its legs were ordered together.
//
// Only a submission with a pending.Line hears Waiting or OutOfTurn. The first comes before Saved, and says that it waits for
// its turn, a ticket or a search of the log. The second is a refusal, because it would pass one that it follows.
const (
	Waiting Stage = iota + 1
	Saved
	Provisional
	Final
	Expired
	Refused
	OutOfTurn
)

// Last reports whether no update follows one of this stage.
func (s Stage) Last() bool { return s >= Final }

// Update is news of a submission. What it points to is shared and never changes, so it may be read outside events.
type Update struct {
	Tag   uint64 // the session's
	ID    wire.ID
	Stage Stage
	// Place is where this attempt was ordered, if Saved or Provisional, and where the id took its place, if Final.
	Place  wire.Place
	Timing Timing
	// Legs, if Provisional, has a result for each chain, or for those heard until one said no. It is one executor's
	// word for each.
	Legs []ProvisionalLeg
	// If Final or Expired, each chain is in exactly one of these three lists, which are in the header's order. A commit
	// has at least one of Outcomes and no Absences, and an expiry has no Outcomes.
	Outcomes  []ChainOutcome
	Absences  []*wire.SignedAbsence
	LogProofs []wire.LogProof
	Abort     *proof.Abort   // sums them up, if Final and not committed
	Refusal   *refusal.Error // if Refused
}

// Timing is how long after its arrival a submission reached each stage. Stages not reached, or skipped, are zero.
type Timing struct {
	Accepted, Sealed, Certified, Saved, Provisional, Final time.Duration
}

// ProvisionalLeg is what a leg gave when it ran.
type ProvisionalLeg struct {
	Chain  wire.ChainID
	Reason wire.Reason
	Result []byte
}

// ChainOutcome is an outcome with its proof. All outcomes of one chain and slot point to the same attestation.
type ChainOutcome struct {
	wire.ProvenOutcome
	Attestation *wire.SignedAttestation
}
