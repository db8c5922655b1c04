package client

import (
	"slices"
	"sync"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// signing is the part of a Submission that its own keys sign. They do so only when the bytes are needed, since a signature
// covers the submission's Position.
type signing struct {
	keys []*Key

	mu       sync.Mutex // guards the rest, since a submission may be sent by several calls at once
	signed   []byte     // nil until the bytes are needed
	taken    bool       // the program has seen them, so they must not change
	borrowed []Position // for each key, until they are sent

	asked map[PublicKey]Position // what outside signers have been asked to sign, until it is sent

	countedIn []*openCalls // if it lives long, until it has an outcome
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
		if !slices.ContainsFunc(s.body.Legs, func(l wire.Leg) bool { return l.Signer == key.Public() }) {
			continue
		}
		if signers++; !s.hasKeyOf(key.Public()) {
			s.keys = append(s.keys, key)
			s.dropSigned()
		}
	}
	return signers
}

func (s *signing) hasKeyOf(signer PublicKey) bool {
	return slices.ContainsFunc(s.keys, func(key *Key) bool { return key.Public() == signer })
}

func (s *signing) dropSigned() { s.signed, s.taken, s.borrowed = nil, false, nil }

// Challenge is what an account signs whose key is kept elsewhere, or is a passkey. It covers the ID, and a position after
// the account's last such submission that this process has sent. A submission whose id may be known elsewhere gets no
// position, so that all who have it come to the same challenge.
func (s *Submission) Challenge(signer PublicKey) (Hash, error) {
	at, err := s.ask(signer)
	return wire.InLane(s.id, at.Lane, at.Number), err
}

// ask returns the position at which an outside signer is to sign. The bytes carry it, so that a parsed copy can take the
// signature. But a position that came in bytes is never offered: it could overtake all that its signer has sent.
func (s *Submission) ask(signer PublicKey) (Position, error) {
	if s.unsignedLegOf(signer) < 0 {
		return Position{}, newError(CodeBadSignature, "no leg lacks this signer's signature")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	at, asked := s.asked[signer]
	if asked || s.abroad.Load() || s.datedAhead() {
		return at, nil
	}
	if s.asked == nil {
		s.asked = map[PublicKey]Position{}
	}
	at = s.takePosition(signer, idleLanes.borrow(signer))
	s.asked[signer] = at
	return at, s.setLegsOf(&wire.Leg{Signer: signer, Lane: at.Lane, Number: at.Number})
}

// SignWith has sign make an account's signature of its Challenge, for a key that is kept in an agent or a device. Unlike with
// AddSignature, the submission has not left this process, so an error can still say that it was never sent.
func (s *Submission) SignWith(signer PublicKey, sign func(digest Hash) (Signature, error)) error {
	at, err := s.ask(signer)
	if err != nil {
		return err
	}
	return s.SignAt(at, signer, sign)
}

// SignAt is SignWith at a given position, such as Client.NextPosition returns. It is for signing several submissions before
// the first is sent.
func (s *Submission) SignAt(at Position, signer PublicKey, sign func(digest Hash) (Signature, error)) error {
	if !slices.Contains(s.Unsigned(), signer) {
		return newError(CodeBadSignature, "no leg lacks this signer's signature")
	}
	if at.Lane == 0 && at.Number != 0 {
		return newError(CodeMalformed, "a position with a number needs a lane")
	}
	s.mu.Lock()
	at = s.takePosition(signer, at)
	s.mu.Unlock()
	signature, err := sign(wire.InLane(s.id, at.Lane, at.Number))
	if err != nil {
		return err
	}
	abroad := s.abroad.Load()
	defer s.abroad.Store(abroad)
	return s.addSignature(&wire.Leg{Signer: signer, Lane: at.Lane, Number: at.Number, Signature: signature})
}

// Bytes is the canonical encoding, which the caller must not change. Once they have all signatures, these are the bytes
// that Send sends.
func (s *Submission) Bytes() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	unique := !s.abroad.Swap(true) // otherwise all who have the id should come to the same bytes
	if s.signed == nil {
		if unique && s.Unsigned() == nil && !s.datedAhead() {
			for _, key := range s.keys {
				s.borrowed = append(s.borrowed, idleLanes.borrow(key.Public()))
			}
		}
		s.signAt(Position{})
	}
	s.taken = true
	return s.signed
}

// bytesToSend signs at the position that next gives, unless the bytes must stay as they are: the program has seen them, or
// another call may have had them ordered.
func (s *Submission) bytesToSend(next func() Position) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signed == nil || (!s.taken && s.calls.Load() == 1) {
		s.signAt(next())
	}
	return s.signed
}

// giveLanesBack ends a call that sends the submission, and lets later ones follow it. One that goes to a chosen gateway is in
// no line, so they could overtake it.
func (s *Submission) giveLanesBack(via []SendOption) {
	if len(via) > 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, last := range s.borrowed {
		idleLanes.giveBack(s.keys[i].Public(), last)
	}
	for signer, last := range s.asked {
		idleLanes.giveBack(signer, last)
	}
	s.borrowed, s.asked = nil, nil
}

// datedAhead reports whether the submission is not valid yet. Its signer's next one would overtake it, so it gets no position.
func (s *Submission) datedAhead() bool {
	return s.body.Header.NotBefore > wire.TimeOf(Now(s.network))
}

// signAt makes the signed bytes. A key that has borrowed a position signs at that one. The body stays as it is, since other
// calls may be reading it.
func (s *Submission) signAt(at Position) {
	if s.signed = s.encoded; len(s.keys) == 0 {
		return
	}
	body := wire.Submission{Header: s.body.Header, Legs: slices.Clone(s.body.Legs)}
	for k, key := range s.keys {
		if s.borrowed != nil {
			at = s.borrowed[k]
		}
		at := s.takePosition(key.Public(), at)
		signature := key.Sign(wire.InLane(s.id, at.Lane, at.Number))
		for i := range body.Legs {
			if leg := &body.Legs[i]; leg.Signer == key.Public() {
				leg.Lane, leg.Number, leg.Signature = at.Lane, at.Number, signature
			}
		}
	}
	const positionRoom = 20
	s.signed = codec.Append(make([]byte, 0, len(s.encoded)+positionRoom*len(body.Legs)), &body)
}
