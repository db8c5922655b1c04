// Package wire defines what is hashed, signed and sent: the network's vocabulary, with the checks that need
// nothing but the bytes and the registry. It has no clock, socket or disk.
//
// It has three parts. The files named registry say who is in the network, and how that changes. Those named message
// have what nodes send each other, which may change with each LinkVersion. All others have the formats that are hashed,
// signed or kept, which every later release must still read. Formats and the registry need each other, since a block
// proves a registry and a registry names who signs a block. Neither uses a message.
//
// Every digest has its own tag, which ends in the format's version. Digests that nodes sign also cover the
// network's id.
package wire

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

type (
	// Slot numbers the final blocks from 1, without gaps. Slot 0 is genesis.
	Slot uint64
	// View numbers the rounds of consensus from 1. Each has one leader and yields at most one slot.
	View uint64
	// ChainID is a chain's position in the registry, from 1.
	ChainID uint32
	// Time is microseconds since 1970.
	Time uint64
	// ID names a submission. It is the digest of its header.
	ID = sig.Hash
)

// TimeOf converts a clock reading.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// Std converts back.
func (t Time) Std() time.Time { return time.UnixMicro(int64(t)) }

// Add returns t moved by d, but not below zero.
func (t Time) Add(d time.Duration) Time { return Time(max(int64(t)+d.Microseconds(), 0)) }

// Place is where a submission was ordered: its slot, and its batch's position in that slot.
type Place struct {
	Slot  Slot
	Batch uint16
}

// Code implements codec.Value.
func (p *Place) Code(c *codec.Coder) {
	codec.Uint(c, &p.Slot)
	codec.Uint(c, &p.Batch)
}

// Limits of the formats. Decoders refuse what is past them.
const (
	MaxSubmissionBytes = 256 << 10 // a whole submission, encoded; see CheckSize
	MaxLegs            = 8
	MaxMessages        = 32      // between the legs of one bundle
	MaxMessageBytes    = 1 << 10 // one message between legs
	MaxNameBytes       = 64      // a chain, method, query or error code
	MaxDetailBytes     = 256     // an error's text for people
	MaxResultBytes     = 1 << 10 // what one call of a Go application returns
	MaxEvents          = 128     // of one call
	MaxEventBytes      = 1 << 10
	MaxAllEventBytes   = 32 << 10  // of one call's events together
	MaxQueryBytes      = 16 << 10  // a query's arguments
	MaxAnswerBytes     = 256 << 10 // what one query returns
	MaxBatchBytes      = 4 << 20   // all sections of a batch together
	MaxBlockBatches    = 1024
	MaxBlockReports    = 8192
	MaxVerdicts        = 4096 // of one report
	MaxChains          = 4096
	MaxMembers         = 255      // of one committee
	MaxFrameBytes      = 32 << 20 // one message between nodes
	MaxList            = 1 << 20  // any list that only MaxFrameBytes bounds
)

// MaxLargeResultBytes is the room that every format has for a leg's result. That of a virtual machine lists its logs and
// writes.
const MaxLargeResultBytes = 4 << 20

// CodeProof codes a Merkle proof.
func CodeProof(c *codec.Coder, proof *[]sig.Hash) { codec.List(c, proof, merkle.MaxProof) }
