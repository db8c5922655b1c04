package wire

import (
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// RawSubmission is a submission as the parts of its encoding, from which its entries are copied together.
type RawSubmission struct {
	ID     ID
	Header []byte
	Legs   []RawLeg
}

// RawLeg is an encoded Leg, with its chain, lane and number.
type RawLeg struct {
	Chain  ChainID
	Number uint32
	Lane   uint64
	Bytes  []byte
	Pass   *SignedDigest // if its owner sets this, the leg's signature holds only if this one does too
}

// SignedDigest is an Ed25519 signature with all that it takes to check it.
type SignedDigest struct {
	Key       sig.PublicKey
	Digest    sig.Hash
	Signature sig.Signature
}

// Signer is the key with which the leg begins.
func (l RawLeg) Signer() *sig.PublicKey { return (*sig.PublicKey)(l.Bytes) }

// Signature is what the leg ends with.
func (l RawLeg) Signature() sig.Signature {
	return sig.Signature(l.Bytes[len(l.Bytes)-len(sig.Signature{}):])
}

// SignatureWeight is the sig.Kind.Weight of all its signatures.
func (s *RawSubmission) SignatureWeight() (weight int) {
	for _, leg := range s.Legs {
		weight += sig.KindOf(leg.Signer()).Weight()
		if leg.Pass != nil {
			weight += sig.Ed25519.Weight()
		}
	}
	return weight
}

// EntryBytes is the size of the entry for one of its legs.
func (s *RawSubmission) EntryBytes(leg int) int { return len(s.Header) + len(s.Legs[leg].Bytes) }

// AppendEntry is Submission.AppendEntry.
func (s *RawSubmission) AppendEntry(section []byte, leg int) []byte {
	return append(append(section, s.Header...), s.Legs[leg].Bytes...)
}

// laneBytes is the most that a lane and a number add to a leg, and passBytes the most that a pass does.
const laneBytes, passBytes = 20, 140

// CheckSize holds an encoded submission to MaxSubmissionBytes. Each leg with a lane may add laneBytes, since a client
// numbers a submission only when it sends it. Each with a pass may add passBytes, since anyone can put that on a signed leg.
func CheckSize(data []byte) error {
	limit := MaxSubmissionBytes
	if len(data) > limit && len(data) <= limit+MaxLegs*(laneBytes+passBytes) {
		var s Submission
		_ = codec.Borrow(data, &s) // whatever fails here is refused later, if not for its size
		for i := range s.Legs {
			if s.Legs[i].Lane != 0 {
				limit += laneBytes
			}
			if s.Legs[i].Pass != nil {
				limit += passBytes
			}
		}
	}
	if len(data) > limit {
		return fmt.Errorf("the submission has %d bytes, and the limit is %d", len(data), limit)
	}
	return nil
}

// Splitter checks encoded submissions in place, one after another, with memory that it uses again.
type Splitter struct {
	// Header and Legs are those of the last submission.
	Header Header
	Legs   []Leg
	count  legCount
}

type legCount uint8

func (n *legCount) Code(c *codec.Coder) { codec.Uint(c, n) }

// Split accepts what decoding and Submission.Check accept. It appends to into.Legs, and sets into.ID as soon as the
// header has been read.
func (s *Splitter) Split(n *Network, data []byte, into *RawSubmission) error {
	s.Header, s.Legs = Header{Legs: s.Header.Legs[:0]}, s.Legs[:0]
	rest, err := codec.BorrowPrefix(data, &s.Header)
	if err != nil {
		return err
	}
	into.Header = data[:len(data)-len(rest)]
	into.ID = sig.DigestBytes(submissionTag, into.Header)
	if err := s.Header.Check(n); err != nil {
		return err
	}
	if rest, err = codec.BorrowPrefix(rest, &s.count); err != nil {
		return err
	}
	if err := s.Header.checkLegCount(int(s.count)); err != nil {
		return err
	}
	for i, ref := range s.Header.Legs {
		var after []byte
		s.Legs = append(s.Legs, Leg{})
		leg := &s.Legs[i]
		if i == len(s.Header.Legs)-1 {
			err = codec.Borrow(rest, leg)
		} else {
			after, err = codec.BorrowPrefix(rest, leg)
		}
		if err != nil {
			return err
		}
		if err := s.Header.checkLeg(n, i, leg); err != nil {
			return err
		}
		into.Legs, rest = append(into.Legs, RawLeg{ref.Chain, leg.Number, leg.Lane, rest[:len(rest)-len(after)], nil}), after
	}
	return nil
}
