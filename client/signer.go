package client

import (
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// signing is the part of a Submission that its own keys sign. They do so only when the bytes are needed, since a signature
// covers the submission's Position.
type signing struct {
	keys []*Key
	// passed has a bit for each leg whose outside signature is at a position that can no longer be sent.
	passed atomic.Uint32

	mu        sync.Mutex // guards the rest, since a submission may be sent by several calls at once
	signed    []byte     // nil until the bytes are needed
	taken     bool       // the program has seen them
	issued    bool       // a client has got them to send
	sentAs    phase      // by the call that last asked for them
	standings []*standing
	adopted   []*standing // for the positions that came in bytes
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

func (s *signing) dropSigned() { s.signed, s.taken, s.issued = nil, false, false }

// standingOf adds one without a position, if the signer has none. The caller holds s.mu.
func (s *Submission) standingOf(signer PublicKey) *standing {
	if at := slices.IndexFunc(s.standings, func(p *standing) bool { return p.signer == signer }); at >= 0 {
		return s.standings[at]
	}
	p := &standing{of: s, signer: signer, stake: new(stake)}
	s.standings = append(s.standings, p)
	return p
}

// Challenge is what an account signs whose key is kept elsewhere, or is a passkey. It covers the ID, and a position after
// what this process has sent for the account. A submission whose id may be known elsewhere gets no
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
	p := s.standingOf(signer)
	switch {
	case s.passed.Load()&s.legsOf(signer) != 0:
		p.renew()
	case p.at.Lane != 0 || s.abroad.Load() || s.datedAhead():
		return p.at, nil
	default:
		p.reserve(len(s.Unsigned()) > 1)
	}
	return p.at, s.setLegsOf(&wire.Leg{Signer: signer, Lane: p.at.Lane, Number: p.at.Number})
}

// SignWith has sign make an account's signature of its Challenge, for a key that is kept in an agent or a device. Unlike with
// AddSignature, the submission has not left this process, so an error can still say that it was never sent.
// Send calls sign once more if the submission has to follow a call that was given up.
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
	if s.passed.Load()&s.legsOf(signer) != 0 {
		if _, err := s.ask(signer); err != nil { // which drops the old signature
			return err
		}
	}
	s.mu.Lock()
	p := s.standingOf(signer)
	at = p.lastingIfNeeded(at)
	s.mu.Unlock()
	signature, err := sign(wire.InLane(s.id, at.Lane, at.Number))
	if err != nil {
		return err
	}
	abroad := s.abroad.Load()
	defer s.abroad.Store(abroad)
	if err := s.addSignature(&wire.Leg{Signer: signer, Lane: at.Lane, Number: at.Number, Signature: signature}); err != nil {
		return err
	}
	p.setPosition(at)
	p.sign, p.signedAt, p.signature = sign, at, signature
	return nil
}

// signAgain asks the agents and devices whose positions have changed. No lock is held meanwhile, since they may take long, or use
// the submission or the client.
func (s *Submission) signAgain() *Error {
	s.mu.Lock()
	standings := slices.Clone(s.standings)
	s.mu.Unlock()
	for _, p := range standings {
		s.mu.Lock()
		at, stale := p.at, p.isStale()
		s.mu.Unlock()
		if !stale {
			continue
		}
		signature, err := p.sign(wire.InLane(s.id, at.Lane, at.Number))
		if err != nil {
			return newError(CodeBadSignature, "%s has not signed its new position: %v", p.signer, err)
		}
		s.mu.Lock()
		p.signedAt, p.signature, s.signed = at, signature, nil
		s.mu.Unlock()
	}
	return nil
}

func (p *standing) isStale() bool { return p.sign != nil && p.at != p.signedAt }

// ForOthers keeps Bytes, Challenge and TypedData from giving the submission a position. Call it first if somebody else is to send
// it, at a time of their choosing. Otherwise the signer's later calls may overtake it, if an earlier one has been given up.
//
// A relay calls it on what it has parsed, so that a call which is given up gets no later one refused.
func (s *Submission) ForOthers() *Submission {
	s.forOthers.Store(true)
	s.abroad.Store(true)
	return s
}

// Bytes is the canonical encoding, which the caller must not change. Once they have all signatures, these are the bytes that Send
// sends, unless their position would not follow all that the client has sent by then. Send then signs the same id at one that does.
func (s *Submission) Bytes() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	unique := !s.abroad.Swap(true) // otherwise all who have the id should come to the same bytes
	if s.signed == nil {
		if unique && s.Unsigned() == nil && !s.datedAhead() {
			for _, key := range s.keys {
				s.standingOf(key.Public()).reserve(false)
			}
		}
		s.encodeSigned()
	}
	s.taken = true
	return s.signed
}

// bytesToSend signs at the positions that a client's order calls for, unless another call may have had the bytes ordered.
func (s *Submission) bytesToSend(c *sender, ordered, blocks bool) ([]byte, *Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sentAs = phaseSent; blocks {
		s.sentAs = phaseAwaited
	}
	switch {
	case s.issued && s.calls.Load() > 1:
	case ordered:
		if e := s.settle(c); e != nil {
			return nil, e
		}
		s.adopt(c)
	default:
		for _, key := range s.keys {
			if p := s.standingOf(key.Public()); !s.taken || p.sharesLane() {
				p.setPosition(Position{})
				s.signed = nil
			}
		}
	}
	if s.issued = true; s.signed == nil {
		s.encodeSigned()
	}
	return s.signed, nil
}

// settle fixes each signer's position, and drops the signed bytes if one changes.
func (s *Submission) settle(c *sender) *Error {
	for _, key := range s.keys {
		s.standingOf(key.Public())
	}
	for _, p := range s.standings {
		before, movable := p.at, s.hasKeyOf(p.signer)
		if !movable && (before.Lane == 0 || (s.issued && p.sign == nil)) { // such a resend keeps its first place in the order
			continue
		}
		if s.taken && p.signedBare && !p.isBound(c) { // all who have the id come to these bytes
			continue
		}
		if e := s.checkLife(); e != nil {
			return e
		}
		if p.isStale() || !p.settle(c, movable) {
			return p.outOfOrder()
		}
		if p.at != before {
			s.signed = nil
		}
	}
	return nil
}

// adopt has later calls follow a copy of a submission that this process has signed.
func (s *Submission) adopt(c *sender) {
	for i := range s.body.Legs {
		leg := &s.body.Legs[i]
		hasOne := func(p *standing) bool { return p.signer == leg.Signer && p.at.Lane != 0 }
		if leg.Lane != 0 && !slices.ContainsFunc(s.standings, hasOne) && !slices.ContainsFunc(s.adopted, hasOne) {
			p := &standing{of: s, signer: leg.Signer, at: Position{leg.Lane, leg.Number}, stake: new(stake)}
			p.adopt(c)
			s.adopted = append(s.adopted, p)
		}
	}
}

// legsOf has a bit for each leg of a signer.
func (s *Submission) legsOf(signer PublicKey) (legs uint32) {
	for i := range s.body.Legs {
		if s.body.Legs[i].Signer == signer {
			legs |= 1 << i
		}
	}
	return legs
}

// takesPosition reports whether it has one if it is sent in order.
func (s *Submission) takesPosition() bool {
	return len(s.keys) > 0 || slices.ContainsFunc(s.body.Legs, func(l wire.Leg) bool { return l.Lane != 0 })
}

// datedAhead reports whether the submission is not valid yet. Its signer's next one would overtake it, so it gets no position.
func (s *Submission) datedAhead() bool {
	return s.body.Header.NotBefore > wire.TimeOf(Now(s.network))
}

// encodeSigned makes the signed bytes. The body stays as it is, since other calls may be reading it.
func (s *Submission) encodeSigned() {
	if s.signed = s.encoded; len(s.keys)+len(s.standings) == 0 {
		return
	}
	body := wire.Submission{Header: s.body.Header, Legs: slices.Clone(s.body.Legs)}
	set := func(signer PublicKey, at Position, signature Signature) {
		for i := range body.Legs {
			if leg := &body.Legs[i]; leg.Signer == signer {
				leg.Lane, leg.Number, leg.Signature = at.Lane, at.Number, signature
			}
		}
	}
	for _, p := range s.standings {
		if p.sign != nil {
			set(p.signer, p.signedAt, p.signature)
		}
	}
	for _, key := range s.keys {
		p := s.standingOf(key.Public())
		p.signedBare = p.at.Lane == 0
		set(p.signer, p.at, key.Sign(wire.InLane(s.id, p.at.Lane, p.at.Number)))
	}
	const positionRoom = 20
	s.signed = codec.Append(make([]byte, 0, len(s.encoded)+positionRoom*len(body.Legs)), &body)
}
