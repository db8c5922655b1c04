package client

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// signing is the part of a Submission that its own keys and devices sign. Keys do so only when the bytes are needed, since a
// signature covers the submission's Position.
type signing struct {
	keys []*Key
	// passed has the legs whose outside signatures must be made again, at new positions.
	passed atomic.Uint32
	// sole says that its id exists at no other positions, so that an outcome is of these.
	sole atomic.Bool
	// superseded says that the program has taken bytes at other positions than these.
	superseded atomic.Bool

	mu     sync.Mutex // guards the rest, since a submission may be sent by several calls at once
	signed []byte     // nil until the bytes are needed
	taken  bool       // the program has seen them
	issued bool       // a client has got them to send
	own    []ownLeg   // one for each leg, once any is needed
}

// ownLeg is what this process has done to have a leg signed.
type ownLeg struct {
	at order.Position // zero unless this process has chosen it
	// prompted says that the program has added its signature, and so can ask for another.
	prompted bool
	// sign is set for an agent or a device, whose signature at that position follows.
	sign      func(digest Hash) (Signature, error)
	signature Signature
}

// ownLegs is called with s.mu held.
func (s *Submission) ownLegs() []ownLeg {
	if s.own == nil {
		s.own = make([]ownLeg, len(s.body.Legs))
	}
	return s.own
}

// Sign signs the legs whose signers are among keys. The signature covers the whole bundle, so read Draft first.
func (s *Submission) Sign(keys ...*Key) error {
	if s.addKeys(keys) == 0 {
		return newError(CodeBadSignature, "no leg has one of these keys as its signer")
	}
	return nil
}

// addKeys keeps those that sign a leg, and counts them.
func (s *Submission) addKeys(keys []*Key) (signers int) {
	for _, key := range keys {
		if s.legsOf(key.Public()) == 0 {
			continue
		}
		if signers++; !s.hasKeyOf(key.Public()) {
			s.keys = append(s.keys, key)
			s.dropSigned()
		}
	}
	return signers
}

func (s *signing) keyOf(signer PublicKey) *Key {
	for _, key := range s.keys {
		if key.Public() == signer {
			return key
		}
	}
	return nil
}

func (s *signing) hasKeyOf(signer PublicKey) bool { return s.keyOf(signer) != nil }

func (s *Submission) dropSigned() {
	s.signed, s.taken, s.issued = nil, false, false
	s.sentHere.Store(false)
}

func (s *Submission) legsOf(signer PublicKey) (legs legSet) {
	for i := range s.body.Legs {
		if s.body.Legs[i].Signer == signer {
			legs |= 1 << i
		}
	}
	return legs
}

func (s *Submission) hasOneSigner() bool {
	return bits.OnesCount32(s.legsOf(s.body.Legs[0].Signer)) == len(s.body.Legs)
}

// moveTo gives some legs a position of this process's choice, or none. The caller holds s.mu.
func (s *Submission) moveTo(legs legSet, at order.Position) {
	for i := range s.ownLegs() {
		if own := &s.own[i]; legs&(1<<i) != 0 && own.at != at {
			own.at, s.signed = at, nil
			s.sole.Store(!s.abroad.Load())
			s.superseded.Store(s.taken)
			s.sentHere.Store(false)
		}
	}
}

// Challenge is what an account signs whose key is kept elsewhere, or is a passkey. It covers the ID, and a position after
// what this process has sent for the account. A submission whose id may be known elsewhere gets no
// position, so that all who have it come to the same challenge.
func (s *Submission) Challenge(signer PublicKey) (Hash, error) {
	at, err := s.ask(signer)
	return wire.InLane(s.id, at.Lane, at.Number), err
}

// ask returns the position at which an outside signer is to sign.
func (s *Submission) ask(signer PublicKey) (order.Position, error) {
	return s.askIf(!s.abroad.Load(), signer)
}

// askIf gives a first position only if it is wanted. The bytes carry it, so that a parsed copy can take the signature. But a position
// that came in bytes is never offered: it could overtake all that its signer has sent.
func (s *Submission) askIf(wanted bool, signer PublicKey) (at order.Position, err error) {
	first := s.unsignedLegOf(signer)
	if first < 0 {
		return at, newError(CodeBadSignature, "no leg lacks this signer's signature")
	}
	s.mu.Lock()
	old := s.ownLegs()[first].at
	s.mu.Unlock()
	all := s.unsignedLegs() & s.legsOf(signer)
	legs := all
	switch passed := s.passed.Load()&(1<<first) != 0; {
	case !passed && (old.Lane != 0 || !wanted || s.datedAhead()):
		return old, nil
	case !passed && len(s.Unsigned()) > 1: // a co-signer may take long, so it gets a lane in which nothing overtakes it
		at = order.Position(NewLane().Next())
	default:
		s.withdraw(signer, old)
		at, legs = s.offer(signer, all, false)
		for legs&(1<<first) == 0 {
			at, legs = s.offer(signer, 1<<first, false)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moveTo(legs, at)
	s.passed.Or(all &^ legs) // these need a signature in another lane
	return at, s.setLegs(legs, &wire.Leg{Lane: at.Lane, Number: at.Number})
}

// SignWith has sign make an account's signature of its Challenge, for a key that is kept in an agent or a device. Unlike with
// AddSignature, the submission has not left this process, so an error can still say that it was never sent.
// Send calls sign once more if the submission has to follow a call that was given up.
func (s *Submission) SignWith(signer PublicKey, sign func(digest Hash) (Signature, error)) error {
	for {
		at, err := s.askIf(!s.abroad.Load() || (s.hasOneSigner() && !s.forOthers.Load()), signer)
		if err == nil {
			err = s.signByDevice(at, signer, sign)
		}
		if err != nil || s.unsignedLegOf(signer) < 0 {
			return err
		}
	}
}

// SignAt is SignWith at a given position, such as Client.NextPosition returns. It is for signing several submissions before
// the first is sent.
func (s *Submission) SignAt(at Position, signer PublicKey, sign func(digest Hash) (Signature, error)) error {
	if s.unsignedLegOf(signer) < 0 {
		return newError(CodeBadSignature, "no leg lacks this signer's signature")
	}
	if at.Lane == 0 && at.Number != 0 {
		return newError(CodeMalformed, "a position with a number needs a lane")
	}
	if passed := s.passed.Load() & s.legsOf(signer); passed != 0 {
		if err := s.setLegs(passed, new(wire.Leg)); err != nil {
			return err
		}
	}
	return s.signByDevice(s.chosen(signer, order.Position(at)), signer, sign)
}

func (s *Submission) signByDevice(at order.Position, signer PublicKey, sign func(digest Hash) (Signature, error)) error {
	signature, err := sign(wire.InLane(s.id, at.Lane, at.Number))
	if err != nil {
		return err
	}
	legs, err := s.takeSignature(&wire.Leg{Signer: signer, Lane: at.Lane, Number: at.Number, Signature: signature})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moveTo(legs, at)
	for i := range s.own {
		if legs&(1<<i) != 0 {
			s.own[i].sign, s.own[i].signature = sign, signature
		}
	}
	return err
}

// ForOthers marks the submission as unordered: it neither waits for the proofs of its signers' earlier calls, nor is refused for
// their sake, nor holds up later ones. It also keeps Bytes, Challenge and TypedData from giving it a position.
//
// Call it first if somebody else is to send the submission, at a time of their choosing. A relay calls it on what it has parsed.
func (s *Submission) ForOthers() *Submission {
	s.forOthers.Store(true)
	s.abroad.Store(true)
	return s
}

// Bytes is the canonical encoding, which the caller must not change. Once they have all signatures, these are the bytes that Send
// sends, unless their position would not follow all that the client has sent by then. Send then signs the same id at one that does.
func (s *Submission) Bytes() []byte {
	var at [MaxLegs]order.Position
	s.mu.Lock()
	offers := s.signed == nil && !s.abroad.Load() // otherwise all who have the id should come to the same bytes
	s.mu.Unlock()
	if offers = offers && s.Unsigned() == nil && !s.datedAhead(); offers {
		for _, key := range s.keys {
			for rest := s.legsOf(key.Public()); rest != 0; {
				position, legs := s.offer(key.Public(), rest, true)
				for i := range s.body.Legs {
					if legs&(1<<i) != 0 {
						at[i] = position
					}
				}
				rest &^= legs
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signed == nil {
		for i := range s.body.Legs {
			if at[i].Lane != 0 {
				s.moveTo(1<<i, at[i])
			}
		}
		s.encodeSigned()
	}
	s.taken = true
	s.abroad.Store(true)
	return s.signed
}

// datedAhead reports whether the submission is not valid yet. Its signer's next one would overtake it, so it gets no position.
func (s *Submission) datedAhead() bool {
	return s.body.Header.NotBefore > wire.TimeOf(Now(s.network))
}

// encodeSigned makes the signed bytes. The body stays as it is, since other calls may be reading it.
func (s *Submission) encodeSigned() {
	if s.signed = s.encoded; len(s.keys) == 0 && !slices.ContainsFunc(s.own, func(own ownLeg) bool { return own.sign != nil }) {
		return
	}
	body := wire.Submission{Header: s.body.Header, Legs: slices.Clone(s.body.Legs)}
	for i, own := range s.ownLegs() {
		leg := &body.Legs[i]
		key := s.keyOf(leg.Signer)
		if key == nil && own.sign == nil {
			continue
		}
		if leg.Lane, leg.Number, leg.Signature = own.at.Lane, own.at.Number, own.signature; key == nil {
			continue
		}
		same := slices.IndexFunc(body.Legs[:i], func(l wire.Leg) bool {
			return l.Signer == leg.Signer && l.Lane == leg.Lane && l.Number == leg.Number
		})
		if same >= 0 {
			leg.Signature = body.Legs[same].Signature
		} else {
			leg.Signature = key.Sign(wire.InLane(s.id, leg.Lane, leg.Number))
		}
	}
	const positionRoom = 20
	s.signed = codec.Append(make([]byte, 0, len(s.encoded)+positionRoom*len(body.Legs)), &body)
}
