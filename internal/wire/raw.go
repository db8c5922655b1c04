package wire

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// RawSubmission is a submission as the parts of its encoding, from which its entries are copied together.
type RawSubmission struct {
	ID     ID
	Header []byte
	Legs   []RawLeg
}

// RawLeg is an encoded Leg, and its chain.
type RawLeg struct {
	Chain ChainID
	Bytes []byte
}

// Signer is the key with which the leg begins.
func (l RawLeg) Signer() *sig.PublicKey { return (*sig.PublicKey)(l.Bytes) }

// Signature is what the leg ends with.
func (l RawLeg) Signature() sig.Signature { return sig.Signature(l.Bytes[l.unsigned():]) }

func (l RawLeg) unsigned() int { return len(l.Bytes) - len(sig.Signature{}) }

// EntryBytes is the size of the entry for one of its legs.
func (s *RawSubmission) EntryBytes(leg int) int { return len(s.Header) + len(s.Legs[leg].Bytes) }

// AppendEntry is Submission.AppendEntry.
func (s *RawSubmission) AppendEntry(section []byte, leg int) []byte {
	return append(append(section, s.Header...), s.Legs[leg].Bytes...)
}

// Splitter checks encoded submissions in place, one after another, with memory that it uses again.
type Splitter struct {
	// Header is that of the last submission.
	Header Header
	leg    Leg
	count  legCount
}

type legCount uint8

func (n *legCount) Code(c *codec.Coder) { codec.Uint(c, n) }

// Split accepts what decoding and Submission.Check accept. It appends to into.Legs, and sets into.ID as soon as the
// header has been read.
func (s *Splitter) Split(n *Network, data []byte, into *RawSubmission) error {
	s.Header = Header{Legs: s.Header.Legs[:0]}
	rest, err := codec.DecodePrefix(data, &s.Header)
	if err != nil {
		return err
	}
	into.Header = data[:len(data)-len(rest)]
	into.ID = sig.DigestBytes(submissionTag, into.Header)
	if err := s.Header.Check(n); err != nil {
		return err
	}
	if rest, err = codec.DecodePrefix(rest, &s.count); err != nil {
		return err
	}
	if err := s.Header.checkLegCount(int(s.count)); err != nil {
		return err
	}
	for i, ref := range s.Header.Legs {
		var after []byte
		if s.leg = (Leg{}); i == len(s.Header.Legs)-1 {
			err = codec.Decode(rest, &s.leg)
		} else {
			after, err = codec.DecodePrefix(rest, &s.leg)
		}
		if err != nil {
			return err
		}
		leg := RawLeg{ref.Chain, rest[:len(rest)-len(after)]}
		if err := s.Header.checkLeg(i, &s.leg, sig.DigestBytes(legTag, leg.Bytes[:leg.unsigned()])); err != nil {
			return err
		}
		into.Legs, rest = append(into.Legs, leg), after
	}
	return nil
}
