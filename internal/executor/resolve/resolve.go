// Package resolve computes one chain as a pure function of its slices: it runs calls, holds keys for prepared
// legs, counts verdicts and says what became final.
//
// It guarantees that final state equals a serial run of the committed outcomes in their order; that all honest
// chains give a bundle at one place the same outcome in the same slot, whatever other chains report (but a chain at
// its limit of RefusedLegs aborts ahead of the others); and that a bundle is final within Deadline slots and a
// transaction within Deadline + ReportAge. It assumes that the log admits a report only while it is at most
// ReportAge slots old and names its chain's last admitted report.
//
// No call becomes final ahead of a leg that it conflicts with and that read an earlier time, or ran in an older
// version or under older rules.
//
// It knows only the newest version of the rules. Package frozen replays older slots, and package versioned joins the two.
//
// A call that has to wait is tried again only when something that it waits for has changed, so a slot costs
// what changed in it. Stepping a slot with an empty slice and no timer changes nothing, and can be left out.
package resolve

import (
	"errors"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/authority"
	"harborline.example/harborline/internal/protocol/wire"
)

// Config is what a chain's results depend on, apart from its slices.
type Config struct {
	Chain        wire.ChainID
	App          app.Machine   // under the slot's rules
	Versions     []app.Machine // all that the program has; a leg in a group commits under the one that it ran in
	Earlier      []app.Machine // those that the chain has left, and whose names stay taken
	Upgraded     wire.Slot     // in which the chain changed to App's version, or 0 if it started with it
	Returned     bool          // that change was to a version no higher than one that the chain had run before
	Repaired     wire.Slot     // in which a repair begins, or 0
	Repairer     uint32        // the version that the chain runs in that slot, whose steps those are
	Sixth        wire.Slot     // the first under version 6 of the rules, or 0
	Params       wire.Params
	Contended    bool           // as in wire.Chain
	HoldsFor     []wire.ChainID // as in wire.Chain
	StateLimit   uint64         // as in wire.Chain
	EVM          wire.EVMOptions
	DrillEVMID   uint64         // as wire.Network gives it
	DrillBegan   wire.Slot      // the first slot with that id, or 0
	Suspended    bool           // every call that the slot orders aborts
	Inherits     bool           // it is closed until its owner has sent the keys that its accounts inherit
	Owner        app.Account    // who may send such keys, or zero if nobody may
	Witness      wire.ChainID   // on whose word it takes such keys once it is open, or 0
	OtherSources []wire.ChainID // from which keys in the genesis data can have come too
	Shared       wire.Rules     // that all chains have, if those are older than App's; or else zero
	Limits       Limits
	KeyCap       KeyCap
	// ForgivenUntil is the last slot that may admit a report of this chain with another fingerprint than this replica's.
	ForgivenUntil wire.Slot
	// Forfeit is the slot that admitted a checkpoint by which the chain may have to follow its verdicts now (forfeit.go), or 0.
	Forfeit      wire.Slot
	ForfeitRules wire.Rules // the chain's in that slot
	// GenesisHeirs, if not nil, returns the keys that the genesis data gives accounts. Its error is like that of a Store.
	GenesisHeirs func() (map[app.Account]authority.Heirs, error)
	// Running, if not nil, is told of each run. No result depends on it.
	Running *Running
	// Trace, if not nil, records the runs of one call.
	Trace *Trace
}

// Write is a change to final state. A nil Value deletes the key. Nobody may change the bytes.
type Write struct {
	Key   string
	Value []byte
}

// Entry is a well-formed entry, whose signature the caller has checked. Step judges its expiry.
type Entry struct {
	ID wire.ID
	*wire.Entry
	// Call is nil, or DecodeAhead of the leg. It serves for one Step only.
	Call app.Runnable
}

// Batch is the chain's section of one ordered batch. An invalid section is a batch without entries.
type Batch struct {
	Index   uint16 // its position in the block
	Gateway uint8  // of its lane
	Entries []Entry
}

// Input is a chain's slice of one slot. For a slot with an empty slice only Slot matters. Step keeps no
// reference to its bytes.
type Input struct {
	Slot    wire.Slot
	Time    wire.Time
	Lagging []wire.ChainID
	Reports []wire.Report
	Batches []Batch
}

// Output is what one slot brought. It belongs to the caller, who may read it on any goroutine.
type Output struct {
	Slot   wire.Slot
	Time   wire.Time // the chain's time after the slot
	Writes []Write   // each key once; to be applied before the next Step

	Outcomes    wire.Outcomes // in serial order
	Calls       wire.Calls    // for each outcome
	Gateways    []uint8       // for each outcome, the gateway that brought its entry
	Tree        merkle.Tree   // Outcomes.Tree()
	Provisional []Provisional // calls that ran in this slot and are not final
	Copies      []Copy
	Report      *wire.Report // to be signed and sent, or nil

	// NewIDs are to be stored along with those of earlier slots, and the chunks with a Second below ForgetIDs
	// dropped. What remains is what Restore needs.
	NewIDs    []IDChunk
	ForgetIDs uint64

	// Digest commits to unresolved work, remembered ids, the chain's time, and every outcome and write
	// so far. It stays the same through a slot in which nothing happens.
	Digest sig.Hash

	OutcomesOnly bool // history keeps neither the time nor the calls, as under the first version of the rules

	// HeavyFuel is how far heavy calls are ahead of their pace. Past MaxHeavyFuel they are refused.
	HeavyFuel int

	Fuel  int    // of all the slot's runs
	Panic string // the slot's first panic in the application, for the log; not the same on every replica
}

// SlotOutcomes is what history keeps. Roots commit to it.
func (o *Output) SlotOutcomes() wire.SlotOutcomes {
	if o.OutcomesOnly {
		return wire.SlotOutcomes{Slot: o.Slot, Outcomes: o.Outcomes}
	}
	return wire.SlotOutcomes{Slot: o.Slot, Time: o.Time, Outcomes: o.Outcomes, Calls: o.Calls}
}

// Provisional is a provisional result, and the gateway that brought its entry.
type Provisional struct {
	wire.Provisional
	Gateway uint8
}

// Copy is an entry that was skipped because its id was used up. Its gateway is owed the first entry's outcome.
type Copy struct {
	ID      wire.ID
	Expiry  wire.Time
	Gateway uint8
}

// maxStored is the decoders' limit where only the input's size bounds a length.
const maxStored = 1<<31 - 1

// Stats are a chain's gauges and, since New or Restore, its counts.
type Stats struct {
	OpenLegs       int // unresolved legs, without those refused at a limit
	RefusedLegs    int // refused at a limit, and waiting for that verdict to reach the log
	Waiting        int // calls waiting for a key, their sender or room in a report
	Provisional    int // deciding legs not yet confirmed, and the transactions that depend on them
	BacklogBytes   int // arguments and effects of all unresolved work
	LargeCallBytes int
	HeldKeys       int
	IDs            int

	Runs                uint64 // of calls, repeats included
	Compared            uint64 // calls, claims and forecasts looked at to keep a sender's order, besides its line
	Rollbacks           uint64
	Conflicts           uint64             // calls that waited too long for a key
	Withdrawals         uint64             // from bundles that kept calls waiting
	StateFull, TooHeavy uint64             // calls refused for what they write
	SharedLegs          uint64             // that joined the holders of a key
	Refusals            [LimitCount]uint64 // by Limit
}

var (
	// ErrDiverged says that the log holds a report of this chain that this replica did not make.
	ErrDiverged = errors.New("the chain's admitted report differs from this replica's")
	// ErrUnrepeatable says that the application is not deterministic, or that a version of it is missing.
	ErrUnrepeatable = errors.New("a call that had succeeded cannot be repeated")
)
