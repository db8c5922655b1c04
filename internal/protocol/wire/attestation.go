package wire

import (
	"errors"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// ErrOtherBlock says that outcomes were signed ahead, and come without the proof that their block is final.
var ErrOtherBlock = errors.New("the outcomes are of a block that is not shown to be final")

// ErrRetiredBlock says that outcomes were signed ahead, and rest on the word of sequencers that have been replaced.
var ErrRetiredBlock = errors.New("the outcomes were signed ahead of a block that is not of the newest epoch")

// Attestation is what an executor says of its chain after a slot. It covers one page of the slot's outcomes: all of
// them, unless they are too many for one message.
//
// One that is signed ahead says what the outcomes are if a proposed block becomes the slot. That block's hash commits
// to all the blocks before it, so the statement is true on any branch, and says nothing until the block is final.
type Attestation struct {
	Chain    ChainID
	Slot     Slot
	Time     Time     // as in SlotOutcomes
	Root     sig.Hash // the chain's state root; zero if signed ahead
	Block    sig.Hash // the proposed block, if signed ahead; otherwise zero
	Outcomes sig.Hash // Merkle root over the page's outcomes
	Count    uint32   // of those outcomes
	First    uint32   // how many of the slot's outcomes come before them
}

// Ahead reports whether the attestation is one that is signed ahead.
func (a *Attestation) Ahead() bool { return a.Block != sig.Hash{} }

// Digest is what the executor signs.
func (a *Attestation) Digest(n *Network) sig.Hash { return n.Digest("harborline/attestation/2", a) }

// Subject implements Statement.
func (a *Attestation) Subject() (ChainID, Slot) { return a.Chain, a.Slot }

// Code implements codec.Value.
func (a *Attestation) Code(c *codec.Coder) {
	codec.Uint(c, &a.Chain)
	codec.Uint(c, &a.Slot)
	codec.Uint(c, &a.Time)
	ahead := a.Ahead()
	if c.Bool(&ahead); !ahead {
		a.Root.Code(c)
	} else if a.Block.Code(c); !a.Ahead() {
		c.Fail("an attestation that is signed ahead names no block")
	}
	a.Outcomes.Code(c)
	codec.Uint(c, &a.Count)
	codec.Uint(c, &a.First)
}

// SignedAttestation vouches for a slot's outcomes.
type SignedAttestation struct {
	Statement  Attestation
	Signatures []TreeSignature // of exactly a quorum of the chain's executors, in ascending order
	Final      *FinalHeader    // of the statement's block, if it was signed ahead
}

// Subject is that of the statement.
func (s *SignedAttestation) Subject() (ChainID, Slot) { return s.Statement.Subject() }

// Retired reports whether the outcomes were signed ahead, and sequencers have been replaced since their block. Retired
// keys could pass a dropped block for final, so only the attestation of the final slot counts from then on.
func (s *SignedAttestation) Retired(n *Network) bool {
	return s.Statement.Ahead() && s.Final != nil && s.Final.Header.View.Epoch() != n.Epoch()
}

// Queue adds all the signatures that the outcomes rest on to a batch, or fails if they cannot be enough.
func (s *SignedAttestation) Queue(n *Network, batch *sig.Batch) error {
	if a := &s.Statement; a.Ahead() {
		if s.Final == nil || s.Final.Header.Slot != a.Slot || s.Final.Header.Hash() != a.Block {
			return ErrOtherBlock
		}
		if s.Retired(n) {
			return ErrRetiredBlock
		}
		if err := s.Final.Finality.Queue(n, &s.Final.Header, batch); err != nil {
			return err
		}
	}
	return queueStatement(n, &s.Statement, s.Signatures, batch)
}

// Verify checks the signatures.
func (s *SignedAttestation) Verify(n *Network) error { return verifyQueued(n, s.Queue) }

// Code implements codec.Value.
func (s *SignedAttestation) Code(c *codec.Coder) {
	s.Statement.Code(c)
	codec.List(c, &s.Signatures, MaxMembers)
	if s.Statement.Ahead() {
		if c.Decoding() {
			s.Final = new(FinalHeader)
		}
		s.Final.Code(c)
	}
}
