package gateway

import (
	"time"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// Cancel ends a caller's interest: its callback is not called again. It must be called as an event, and may be called
// more than once, or after the last callback. It does not withdraw a submission.
type Cancel func()

// Stage is how far a submission has come.
type Stage uint8

// The stages. A watcher hears Saved, then Provisional unless the outcome overtakes it, then Final. Refused may
// come in place of all three. Expired, or the refusal OutcomeUnknown, may come in place of any. An abort comes
// without Saved if nothing shows that all its legs were ordered together.
const (
	Saved Stage = iota + 1
	Provisional
	Final
	Expired
	Refused
)

// Last reports whether no update follows one of this stage.
func (s Stage) Last() bool { return s >= Final }

// Update is news of a submission. What it points to is shared and never changes, so it may be read outside events.
type Update struct {
	ID    wire.ID
	Stage Stage
	// Place is where this attempt was ordered, if Saved or Provisional, and where the id took its place, if Final.
	Place  wire.Place
	Timing Timing
	// Legs, if Provisional, has a result for each chain, or for those heard until one said no. It is one executor's
	// word for each.
	Legs []ProvisionalLeg
	// If Final or Expired, each chain is in exactly one of these three lists, which are in the header's order. A commit
	// has only Outcomes, and an expiry has none.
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

// LookupReply is what a chain knows of an id.
type LookupReply struct {
	Outcome *ChainOutcome // nil if there is none yet
	Open    bool          // it has a place, but no outcome yet
	Place   wire.Place    // if Open
	Slot    wire.Slot     // without an outcome: the slot up to which that holds
}

// ReadMode says which state a read sees.
type ReadMode uint8

// The modes of a read.
const (
	// ReadFinal sees final state no older than any outcome that any client was told before the read began.
	ReadFinal ReadMode = iota
	// ReadAtLeast sees the final state after some slot at or past ReadRequest.Slot.
	ReadAtLeast
	// ReadExactly sees the final state after ReadRequest.Slot.
	ReadExactly
	// ReadProvisional sees one executor's newest state for each question, unresolved bundles included.
	ReadProvisional
)

// MaxQuestions is the most questions in one read.
const MaxQuestions = 1024

// Question is a query of a chain.
type Question struct {
	Chain wire.ChainID
	wire.Question
}

// ReadRequest asks questions of one or more chains. Final answers are all for the same slot.
type ReadRequest struct {
	Questions []Question
	Mode      ReadMode
	Slot      wire.Slot
	Memory    Memory // nil if the read is charged to nobody
}

// ReadReply has a reading for each question, in order. Only final ones have Signatures.
type ReadReply struct {
	Slot        wire.Slot // for a provisional read, the earliest of the readings' slots
	Provisional bool
	Readings    []wire.SignedReading
}

// FetchReply is a saved batch as storage gives it back.
type FetchReply struct {
	Slice    *wire.ProvenSlice  // the overview of the place's slot
	Batch    *wire.OrderedBatch // within Slice
	Sections []Section          // by ascending chain
}

// Section is one chain's part of a batch, which wire.Entries splits. Data is nil if the section is invalid.
type Section struct {
	Chain wire.ChainID
	Data  []byte
	Proof []wire.IndexedShard // that it is invalid
}

// Status is the network as this gateway sees it.
type Status struct {
	Ready    bool
	Slot     wire.Slot
	Time     wire.Time
	InFlight int // submissions accepted and not yet final
	Chains   []ChainStatus
	Nodes    []NodeStatus // sequencers, storage nodes and executors
}

// ChainStatus says how well a chain keeps up.
type ChainStatus struct {
	Chain   wire.ChainID
	Lag     wire.Slot // the age of its oldest work that no admitted report covers
	Flagged bool      // by the newest slot's header
	Shed    float64   // the share of its submissions being refused
}

// NodeStatus says whether a node answers.
type NodeStatus struct {
	Node      wire.NodeID
	Answering bool
}
