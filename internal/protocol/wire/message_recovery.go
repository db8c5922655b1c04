package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// These are the questions of a recovery. Anyone may ask them at a node's port, whatever era the node is in, so a question
// that changes anything carries the admins' signatures.

// AskRegistry asks a node for the next page of its registry, as Network.ProveTo gives it.
type AskRegistry struct {
	Era     sig.Hash
	Changes uint32
}

// KnownRegistry answers AskRegistry.
type KnownRegistry struct {
	Registry *ProvenRegistry // nil if the node knows only the genesis
}

// AskLogState asks a node how much of the log it has.
type AskLogState struct {
	// Slot, unless zero, is a final slot at which the log may be cut. A sequencer's Tip then ends there, and an executor
	// gives as its Slot the last one in which it has run a batch, or which it had saved or answered for before its start.
	Slot Slot
}

// SeatLogState is the part of a LogState that differs between the seats of a shared executor.
type SeatLogState struct {
	Chain    ChainID
	Slot     Slot
	Time     Time
	Complete Slot
	Owed     uint64
}

// OfSeat returns the state as an executor with only that seat would give it.
func (s *LogState) OfSeat(chain ChainID) *LogState {
	if len(s.Seats) == 0 {
		return s
	}
	own := &LogState{Era: s.Era, Clock: s.Clock, Finalization: s.Finalization}
	for _, seat := range s.Seats {
		if seat.Chain == chain {
			own.Slot, own.Time, own.Complete, own.Owed = seat.Slot, seat.Time, seat.Complete, seat.Owed
		}
	}
	return own
}

// LogState answers AskLogState. All but Tip and Finalization is the node's word alone.
type LogState struct {
	Era   sig.Hash
	Clock Time // of its machine
	Slot  Slot // the last final one that it has read
	Time  Time // of that slot, or zero if that is not known

	// A storage node holds its shard of every batch up to Complete, and lacks Owed of the later ones.
	Complete Slot
	Owed     uint64
	// A pack stands for the shards of its slots. Stripes is the most that any of the group's packs needs, or zero if it has none.
	// The node holds its stripe of each up to Striped.
	Stripes uint8
	Striped Slot

	// Seats has the same of each chain that a shared executor runs.
	Seats []SeatLogState
	// Finalization is the newest that a gateway or an executor has, or nil. After a restart, an executor's may be past its Slot.
	Finalization *Decision

	// The rest is only a sequencer's, but a storage node also Lacks what it has held and may no longer be able to read.

	// Whole says that its disk has every vote of its key, as far as it can tell.
	Whole    bool
	Restored bool // from a backup, and it has not voted since
	Lacks    bool // some of its earlier slots cannot be read, or are yet to be backfilled
	// Renounced is the recovery for which it has left its era, if it has.
	Renounced *Recovery
	// Notarized is the highest view in which it knows of a notarized block, even if it lacks that block.
	Notarized View
	// Tip is the end of the log that it holds, or nil if it has no slot. Network.CheckKept verifies it by Amendments.
	Tip        *LogEnd
	Amendments []Amendment
}

// AskLastBatch asks a sequencer when the log last had a batch for a chain, up to a final slot.
type AskLastBatch struct {
	Chain ChainID
	UpTo  Slot
}

// LastBatch answers AskLastBatch from one page of slots. A sequencer that lacks it gives no answer.
type LastBatch struct {
	Slot  Slot // no later one has such a batch
	Found bool // this one has. Otherwise it is before the page, and is the next to ask about
}

// AskRenounce asks a sequencer to leave its era for one that the admins have signed.
type AskRenounce struct{ Recovery }

// Renounced answers AskRenounce, with a signature for Recovery.AddRenunciation unless it has a refusal.
type Renounced struct {
	Endorsement Endorsement
	Refusal     string
}

// AskPause gives a sequencer the admins' order to stop voting.
type AskPause struct{ Pause }

// Paused answers AskPause.
type Paused struct{ Refusal string }

// MaxRefusalBytes bounds the reason that a sequencer gives.
const MaxRefusalBytes = 1 << 10

// Code implements codec.Value.
func (a *AskRegistry) Code(c *codec.Coder) {
	a.Era.Code(c)
	codec.Uint(c, &a.Changes)
}

// Code implements codec.Value.
func (k *KnownRegistry) Code(c *codec.Coder) { codec.Optional(c, &k.Registry) }

// Code implements codec.Value.
func (a *AskLogState) Code(c *codec.Coder) { codec.Uint(c, &a.Slot) }

// Code implements codec.Value.
func (a *AskLastBatch) Code(c *codec.Coder) {
	codec.Uint(c, &a.Chain)
	codec.Uint(c, &a.UpTo)
}

// Code implements codec.Value.
func (l *LastBatch) Code(c *codec.Coder) {
	codec.Uint(c, &l.Slot)
	c.Bool(&l.Found)
}

// Code implements codec.Value.
func (s *LogState) Code(c *codec.Coder) {
	s.Era.Code(c)
	codec.Uint(c, &s.Clock)
	codec.Uint(c, &s.Slot)
	codec.Uint(c, &s.Time)
	codec.Uint(c, &s.Complete)
	codec.Uint(c, &s.Owed)
	codec.Uint(c, &s.Stripes)
	codec.Uint(c, &s.Striped)
	codec.Each(c, &s.Seats, MaxSharedSeats, func(c *codec.Coder, seat *SeatLogState) {
		codec.Uint(c, &seat.Chain)
		codec.Uint(c, &seat.Slot)
		codec.Uint(c, &seat.Time)
		codec.Uint(c, &seat.Complete)
		codec.Uint(c, &seat.Owed)
	})
	codec.Optional(c, &s.Finalization)
	c.Bool(&s.Whole)
	c.Bool(&s.Restored)
	c.Bool(&s.Lacks)
	codec.Optional(c, &s.Renounced)
	codec.Uint(c, &s.Notarized)
	codec.Optional(c, &s.Tip)
	codec.List(c, &s.Amendments, MaxList)
}

// Code implements codec.Value.
func (r *Renounced) Code(c *codec.Coder) {
	r.Endorsement.Code(c)
	c.String(&r.Refusal, MaxRefusalBytes)
}

// Code implements codec.Value.
func (p *Paused) Code(c *codec.Coder) { c.String(&p.Refusal, MaxRefusalBytes) }
