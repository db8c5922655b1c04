package client

import (
	"sync"

	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file gives positions to what is signed before it is sent. Bytes, Challenge and SignWith take no Client, so the offers
// belong to the process, and follow what each of its clients has sent.

// dispatchers has those of the open clients as its keys.
var dispatchers sync.Map

type offerShelf struct {
	sync.Mutex
	order.Offers
}

var offers [signerGroups]offerShelf

// lockOffers may be called with any other lock held.
func lockOffers(signer PublicKey) *offerShelf {
	shelf := &offers[groupOf(signer)]
	shelf.Lock()
	return shelf
}

// legSet has a bit for each of some legs of a submission.
type legSet = uint32

func (s *Submission) offerOf(signer PublicKey, legs legSet) order.Offer {
	o := order.Offer{Signer: signer, ID: s.id, Life: order.LifeOf(&s.body.Header)}
	for i, leg := range s.body.Header.Legs {
		if legs&(1<<i) != 0 {
			o.Chains = append(o.Chains, leg.Chain)
		}
	}
	return o
}

// likelyClient returns the one that has last had the submission, or else the only one for whose Network value it was built, or nil.
// It is contested if several have that value.
func (s *Submission) likelyClient() (only *dispatcher, contested bool) {
	if only = s.lastClient.Load(); only != nil {
		return only, false
	}
	for key := range dispatchers.Range {
		if d := key.(*dispatcher); d.network == s.network {
			if only != nil {
				return nil, true
			}
			only = d
		}
	}
	return only, false
}

// name tells a client from the others of its process.
func (d *dispatcher) name() uint64 { return d.lane.first.Lane }

// needs returns what the open clients' lines ask of some legs. If it is given a client, only that counts. The caller holds no lock.
func (s *Submission) needs(only *dispatcher, legs legSet, byKey bool) (needs [MaxLegs]order.Need) {
	life := order.LifeOf(&s.body.Header)
	dispatchers.Range(func(key, _ any) bool {
		d := key.(*dispatcher)
		if d.network.ID != s.network.ID || (only != nil && d != only) {
			return true
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.expire()
		for i, key := range s.lineKeys {
			if legs&(1<<i) == 0 || (byKey && d.book.InDoubt(key)) {
				continue
			}
			if need := d.book.Need(key, life); !d.lane.has(need.At) {
				needs[i] = needs[i].And(need)
			} else if !byKey { // the signer may have a higher number on another chain
				needs[i] = needs[i].And(need).And(order.Need{At: d.lane.last()})
			}
		}
		return true
	})
	return needs
}

// offer returns one position for some legs of a signer, and those of them that it serves. It serves all, unless their lines are bound
// to different lanes. A key's bytes stay out of the clients' own lanes, since the key can sign again, and its bytes may be kept.
func (s *Submission) offer(signer PublicKey, legs legSet, byKey bool) (order.Position, legSet) {
	if s.checkLife() != nil { // no client sends it, so later numbers need not outlast it
		return order.Position(NewLane().Next()), legs
	}
	likely, contested := s.likelyClient()
	needs := s.needs(likely, legs, byKey)
	var all order.Need
	for _, need := range needs {
		all = all.And(need)
	}
	for i, need := range needs {
		if need.Bound && need.At.Lane != all.At.Lane {
			legs &^= 1 << i
		}
	}
	offer := s.offerOf(signer, legs)
	if likely != nil {
		offer.Client = likely.name()
	} else if contested && !all.Bound { // a higher number could overtake the calls of one that does not get it
		all = order.Need{}
	}
	shelf := lockOffers(signer)
	defer shelf.Unlock()
	return shelf.Take(offer, all, NewLane().Lane, surelyPast(s.network)), legs
}

// chosen makes a position that the program has chosen lasting, if an earlier one of its lane may outlive it.
func (s *Submission) chosen(signer PublicKey, at order.Position) order.Position {
	if at.Lane == 0 || s.checkLife() != nil {
		return at
	}
	for _, need := range s.needs(s.lastClient.Load(), s.legsOf(signer), false) {
		if need.At.Lane == at.Lane && need.At == need.At.Lasting() {
			at = at.Lasting()
		}
	}
	shelf, offer := lockOffers(signer), s.offerOf(signer, s.legsOf(signer))
	defer shelf.Unlock()
	at = shelf.Outlasting(signer, at, offer.Life)
	shelf.Note(offer, at, surelyPast(s.network))
	return at
}

// withdraw is for a position that the submission no longer has.
func (s *Submission) withdraw(signer PublicKey, at order.Position) {
	if at.Lane != 0 {
		shelf := lockOffers(signer)
		defer shelf.Unlock()
		shelf.Withdraw(signer, s.id, at.Lane)
	}
}

// isOfThisProcess tells a leg of parsed bytes that this process has signed from one that a co-signer has.
func isOfThisProcess(leg *spot) bool {
	shelf := lockOffers(leg.Signer)
	defer shelf.Unlock()
	return shelf.Knows(leg.Signer, leg.At.Lane)
}

func isPassedOffer(leg *spot) bool {
	shelf := lockOffers(leg.Signer)
	defer shelf.Unlock()
	return shelf.Passed(leg.LineKey, leg.At)
}

// suitsKey reports whether a key's leg should stay at its earlier position. One that shares an offered position would make the signer's
// next call wait, since no higher number may leave in that lane.
func (r *request) suitsKey(leg *spot) bool {
	shelf := lockOffers(leg.Signer)
	defer shelf.Unlock()
	return leg.Way == order.Key && leg.At.Lane != 0 && !shelf.Passed(leg.LineKey, leg.At) &&
		(r.blocks || r.wasSent || !shelf.Shared(leg.Signer, r.call.ID, leg.At.Lane))
}

// noteTaken tells the offers and the client's lane of a call that has joined its lines.
func (d *dispatcher) noteTaken(c *sending) {
	for i := range c.Legs {
		if leg := &c.Legs[i]; leg.Way != order.Unordered && leg.At.Lane != 0 {
			d.lane.skipTo(leg.At)
			shelf := lockOffers(leg.Signer)
			shelf.Sent(d.name(), leg.LineKey, c.ID, leg.At, c.Expiry, d.lane.has(leg.At), func() wire.Time { return surelyPast(d.network) })
			shelf.Unlock()
		}
	}
}

// lift raises the new positions of a call above its signers' calls that have left the book, or that are on its other chains.
func (d *dispatcher) lift(r *request, at []order.Position) {
	s, done := r.submission, legSet(0)
	for i := range at {
		leg := &r.call.Legs[i]
		if done&(1<<i) != 0 || (at[i].Lasting() == leg.At.Lasting() && !leg.Passed) {
			continue
		}
		var same legSet
		for j := range at {
			if r.call.Legs[j].Signer == leg.Signer && at[j] == at[i] {
				same |= 1 << j
			}
		}
		lifted := at[i]
		if d.lane.has(lifted) {
			lifted = lifted.Raised(d.lane.next().Number)
		}
		shelf := lockOffers(leg.Signer)
		shelf.Withdraw(leg.Signer, s.id, leg.At.Lane)
		lifted = shelf.Lift(s.offerOf(leg.Signer, same), lifted)
		shelf.Unlock()
		for j := range at {
			if same&(1<<j) != 0 {
				at[j] = lifted
			}
		}
		done |= same
	}
}
