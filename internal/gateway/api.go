package gateway

import (
	"harborline.example/harborline/internal/gateway/update"
	"harborline.example/harborline/internal/wire"
)

// Cancel ends a caller's interest: its callback is not called again. It must be called as an event, and may be called
// more than once, or after the last callback. It does not withdraw a submission.
type Cancel func()

// What a session is told. Package update describes these.
type (
	Update         = update.Update
	Stage          = update.Stage
	Timing         = update.Timing
	ProvisionalLeg = update.ProvisionalLeg
	ChainOutcome   = update.ChainOutcome
)

// The stages of an Update.
const (
	Saved       = update.Saved
	Provisional = update.Provisional
	Final       = update.Final
	Expired     = update.Expired
	Refused     = update.Refused
)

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
