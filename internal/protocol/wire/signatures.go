package wire

import (
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// laneTag lacks the usual prefix so that InLane hashes one block and not two. Every check of a signature pays for it.
const laneTag = "lane/1"

// InLane is what an Ed25519 key or a passkey signs for a submission: its id, with a lane and a number if it has any.
func InLane(id ID, lane uint64, number uint32) sig.Hash {
	if lane == 0 {
		return id
	}
	data := append(make([]byte, 0, len(id)+2*binary.MaxVarintLen64), id[:]...)
	return sig.DigestBytes(laneTag, binary.AppendUvarint(binary.AppendUvarint(data, lane), uint64(number)))
}

// OwnLane is where a leg without a position stands since version 7 of the rules: below every number of a lane that its id gives. So its
// signer can still keep it out, and nobody else can. No client draws a lane in this range.
func OwnLane(id ID) uint64 { return 1<<55 | binary.BigEndian.Uint64(id[:])>>9 }

// DigestToSign is what the signer of one of the header's legs signs. The id is the header's.
func (h *Header) DigestToSign(id ID, l *Leg) sig.Hash {
	if sig.KindOf(&l.Signer) == sig.Ethereum {
		return h.typedData(id, l, h.legDigests()).Digest()
	}
	return InLane(id, l.Lane, l.Number)
}

// SignedBy reports whether the signature of one of the header's legs holds. Signatures is cheaper for several.
func (h *Header) SignedBy(id ID, l *Leg) bool {
	switch digest := h.DigestToSign(id, l); sig.KindOf(&l.Signer) {
	case sig.Ethereum:
		return sig.VerifyEthereum(l.Signer, digest, l.Signature)
	case sig.Passkey:
		return sig.VerifyPasskey(l.Signer, digest, l.Assertion, l.Signature)
	default:
		return l.Signer.Verify(digest, l.Signature)
	}
}

// Signatures is SignedBy for many legs. It checks those of Ed25519 together, and others as they are added. The zero
// value is empty.
type Signatures struct {
	ed25519 sig.Batch
	others  []checkedSignature
	passes  sig.Batch
	passOf  []int // for each of those, the index of its leg's signature
}

type checkedSignature struct {
	after int // so many of Ed25519
	holds bool
	// repeats, unless it is zero, says how far back the same signature is. That one's verdict stands for holds.
	repeats int
}

// Grow makes room for so many more signatures.
func (s *Signatures) Grow(n int) { s.ed25519.Grow(n) }

// Reset forgets all signatures, and keeps the memory of the Batch.
func (s *Signatures) Reset() {
	s.ed25519.Reset()
	*s = Signatures{ed25519: s.ed25519}
}

// Add takes one of a header's legs.
func (s *Signatures) Add(h *Header, id ID, l *Leg) {
	if sig.KindOf(&l.Signer) == sig.Ed25519 {
		s.ed25519.Add(l.Signer, InLane(id, l.Lane, l.Number), l.Signature)
	} else {
		s.others = append(s.others, checkedSignature{after: s.ed25519.Len(), holds: h.SignedBy(id, l)})
	}
}

// AddRaw takes all the legs of a submission that has been split. One signer's legs mostly share a signature, which is checked once.
func (s *Signatures) AddRaw(raw *RawSubmission) {
	for i, leg := range raw.Legs {
		if p := leg.Pass; p != nil {
			s.passes.Add(p.Key, p.Digest, p.Signature)
			s.passOf = append(s.passOf, s.ed25519.Len()+len(s.others))
		}
		if first := slices.IndexFunc(raw.Legs[:i], leg.repeats); first >= 0 {
			s.others = append(s.others, checkedSignature{after: s.ed25519.Len(), repeats: i - first})
			continue
		}
		if sig.KindOf(leg.Signer()) == sig.Ed25519 {
			s.ed25519.Add(*leg.Signer(), InLane(raw.ID, leg.Lane, leg.Number), leg.Signature())
			continue
		}
		var e Entry
		decodes := codec.Borrow(raw.Header, &e.Header) == nil && codec.Borrow(leg.Bytes, &e.Leg) == nil
		s.others = append(s.others, checkedSignature{after: s.ed25519.Len(), holds: decodes && e.Header.SignedBy(raw.ID, &e.Leg)})
	}
}

// repeats reports whether two legs of a submission have one signature of the same digest. A passkey's also covers its assertion.
func (l *RawLeg) repeats(other RawLeg) bool {
	return sig.KindOf(l.Signer()) != sig.Passkey && *l.Signer() == *other.Signer() && l.Lane == other.Lane && l.Number == other.Number &&
		l.Signature() == other.Signature()
}

// Verify says which signatures hold, in the order that they were added.
func (s *Signatures) Verify() []bool { return s.VerifyGiven(s.ed25519.Verify()) }

// Batch has the signatures that are cheaper to check together with others.
func (s *Signatures) Batch() *sig.Batch { return &s.ed25519 }

// VerifyGiven is Verify for a caller that has checked the Batch.
func (s *Signatures) VerifyGiven(batched []bool) []bool {
	valid := s.merge(batched)
	if len(s.passOf) > 0 {
		for i, holds := range s.passes.Verify() {
			valid[s.passOf[i]] = valid[s.passOf[i]] && holds
		}
	}
	return valid
}

func (s *Signatures) merge(batched []bool) []bool {
	if len(s.others) == 0 {
		return batched
	}
	all, taken := make([]bool, 0, len(batched)+len(s.others)), 0
	for _, other := range s.others {
		if all, taken = append(all, batched[taken:other.after]...), other.after; other.repeats > 0 {
			other.holds = all[len(all)-other.repeats]
		}
		all = append(all, other.holds)
	}
	return append(all, batched[taken:]...)
}
