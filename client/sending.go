package client

import (
	"slices"

	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file signs a submission as it is sent. Keys sign at the next number of the client's lane, without asking the book, since
// that is nearly always right. If it is not, the call keeps its turn and is signed again.

// signAndAdmit starts a request, or returns why it was not sent.
func (c *Client) signAndAdmit(r *request) *Error {
	held := c.signers.lock(r.submission, make([]int, 0, MaxLegs))
	defer func() { c.signers.unlock(held) }()
	if e := c.dispatcher.sign(r); e != nil {
		return e
	}
	hasDevice := r.signsBy(order.Device) // once it is admitted, its legs are the dispatcher's
	at, e := c.dispatcher.admit(r)
	if at == nil {
		return e
	}
	var signatures []Signature
	if hasDevice { // it may take long, or use the submission or the client
		c.signers.unlock(held)
		held = nil
		if signatures, e = r.submission.askDevices(at); e != nil {
			return c.dispatcher.resume(r, nil, e)
		}
	}
	return c.dispatcher.resume(r, r.submission.signAt(at, signatures), nil)
}

// sign gives a request its bytes and its call. It runs without the dispatcher's mutex.
func (d *dispatcher) sign(r *request) *Error {
	s := r.submission
	r.call = newSending(r)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.apart = r.placed && !s.needsItsTurn()
	inOrder := !r.apart && !s.datedAhead()
	fits, sentBefore := false, s.sentHere.Load()
	if inOrder && (sentBefore || s.taken) && !s.isRepeated() {
		s.describe(r.call)
		s.mu.Unlock() // the dispatcher's mutex comes first
		fits = d.fits(r.call, sentBefore) && !d.sharesLane(r)
		s.mu.Lock()
	}
	r.repeats = s.sentHere.Load() && s.lastClient.Load() == d
	repeated := s.isRepeated()
	if !repeated {
		d.placeKeys(r, inOrder, fits)
	}
	if inOrder {
		s.describe(r.call)
		r.call.Stored = r.signsBy(order.Fixed)
		if e := d.checkLegs(r, repeated, sentBefore && !fits); e != nil {
			return e
		}
		s.lastClient.Store(d)
	}
	if s.issued = true; s.signed == nil {
		s.encodeSigned()
	}
	r.signed, r.size = s.signed, len(s.signed)
	return nil
}

// needsItsTurn reports whether a device or a wallet has signed a position that has yet to leave. Unlike a key's, that cannot be
// dropped, and outside the lines it could overtake the signer's other calls, or be overtaken. The caller holds s.mu.
func (s *Submission) needsItsTurn() bool {
	for i, own := range s.own {
		if own.at.Lane != 0 && !s.hasKeyOf(s.body.Legs[i].Signer) {
			return !s.forOthers.Load() && !s.isRepeated() && !s.sent.Load()
		}
	}
	return false
}

// isRepeated reports whether another call may have had the bytes ordered. They then keep their positions, so that asking for an
// outcome does not move a call behind later ones. The caller holds s.mu.
func (s *Submission) isRepeated() bool { return s.issued && s.calls.Load() > 1 }

// describe fills in each leg's position and way. The caller holds s.mu.
func (s *Submission) describe(c *sending) {
	for i := range c.Legs {
		leg, own := &c.Legs[i], ownLeg{}
		if s.own != nil {
			own = s.own[i]
		}
		switch leg.At = positionOf(&s.body.Legs[i]); {
		case s.hasKeyOf(leg.Signer):
			leg.Way, leg.At = order.Key, own.at
		case own.sign != nil:
			leg.Way, leg.At = order.Device, own.at
		case own.prompted:
			leg.Way = order.Prompt
		default:
			leg.Way = order.Fixed
		}
		notPlacedHere := leg.Way != order.Key && own.at.Lane == 0
		if s.forOthers.Load() || (notPlacedHere && (leg.Way == order.Device || (!s.hasOneSigner() && !isOfThisProcess(leg)))) {
			leg.Way = order.Unordered
		}
	}
}

func positionOf(leg *wire.Leg) order.Position {
	return order.Position{Lane: leg.Lane, Number: leg.Number}
}

// sharesLane reports whether a key's early position could overtake a call that another client of the process has sent.
func (d *dispatcher) sharesLane(r *request) (shared bool) {
	dispatchers.Range(func(key, _ any) bool {
		if other := key.(*dispatcher); other != d {
			other.mu.Lock()
			defer other.mu.Unlock()
			shared = slices.ContainsFunc(r.call.Legs, func(leg spot) bool {
				return leg.Way == order.Key && leg.At.Rank() > 1 && other.book.Need(leg.LineKey, r.call.Life).At.Lane == leg.At.Lane
			})
		}
		return !shared
	})
	return shared
}

// placeKeys gives the keys their positions. Bytes that the program has seen, or that were sent, stay as they are if they fit.
func (d *dispatcher) placeKeys(r *request, inOrder, fits bool) {
	s := r.submission
	for _, key := range s.keys {
		signer, legs := key.Public(), s.legsOf(key.Public())
		var old order.Position
		stays := fits
		for i, own := range s.ownLegs() {
			if legs&(1<<i) != 0 {
				old, stays = own.at, stays && r.suitsKey(&r.call.Legs[i])
			}
		}
		switch {
		case inOrder && (stays || (s.forOthers.Load() && s.taken && old.Lane == 0)):
		case inOrder:
			s.withdraw(signer, old)
			shelf := lockOffers(signer)
			at := shelf.Outlasting(signer, d.lane.next(), r.call.Life)
			shelf.Unlock()
			s.moveTo(legs, at)
		case !s.taken || old.Rank() > 1: // outside the lines it could overtake an earlier call
			s.moveTo(legs, order.Position{})
		}
	}
}

// checkLegs completes the legs of a call in order. A device's must move if they were sent before, and no longer fit.
func (d *dispatcher) checkLegs(r *request, repeated, unfit bool) *Error {
	s, ordered := r.submission, false
	for i := range r.call.Legs {
		switch leg := &r.call.Legs[i]; {
		case leg.Way == order.Unordered:
			continue
		case repeated && r.repeats:
			leg.Way = order.Fixed
		case leg.Way == order.Fixed && (leg.At.Lane != 0 || !r.blocks) && !s.body.Header.SignedBy(s.id, &s.body.Legs[i]):
			leg.Way = order.Unordered // it can never run, and anyone can make such bytes in a signer's name
		case leg.Way == order.Device:
			leg.Passed = !repeated && (unfit || isPassedOffer(leg))
		case leg.Way == order.Prompt:
			leg.Passed = !r.repeats && isPassedOffer(leg)
		}
		ordered = ordered || r.call.Legs[i].Way != order.Unordered
	}
	if ordered && !r.repeats {
		return s.checkLife()
	}
	return nil
}

// askDevices returns the signatures of the devices' legs at new positions. No lock is held while a device signs.
func (s *Submission) askDevices(at []order.Position) ([]Signature, *Error) {
	s.mu.Lock()
	legs := slices.Clone(s.ownLegs())
	s.mu.Unlock()
	signatures := make([]Signature, len(at))
	for i, own := range legs {
		signer := s.body.Legs[i].Signer
		if signatures[i] = own.signature; own.sign == nil || own.at == at[i] {
			continue
		}
		signature, err := own.sign(wire.InLane(s.id, at[i].Lane, at[i].Number))
		if err != nil {
			return nil, newError(CodeBadSignature, "%s has not signed its new position: %v", signer, err)
		}
		signatures[i] = signature
		for j := i + 1; j < len(legs); j++ {
			if s.body.Legs[j].Signer == signer && at[j] == at[i] {
				legs[j].at, legs[j].signature = at[i], signature
			}
		}
	}
	return signatures, nil
}

// signAt returns the bytes with the keys' legs at new positions, and the devices' too if it is given their signatures.
func (s *Submission) signAt(at []order.Position, signatures []Signature) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.ownLegs() {
		if own := &s.own[i]; s.hasKeyOf(s.body.Legs[i].Signer) {
			s.moveTo(1<<i, at[i])
		} else if own.sign != nil && signatures != nil {
			s.moveTo(1<<i, at[i])
			own.signature = signatures[i]
		}
	}
	if s.signed == nil {
		s.encodeSigned()
	}
	return s.signed
}
