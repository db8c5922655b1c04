package client

import (
	"slices"

	"harborline.example/harborline/internal/wire"
)

// A position keeps out no call of another lane. So a request that changes lanes waits until those before it are saved.

// signerOrder is what the lines need to know of one of a request's positions.
type signerOrder struct {
	standing *standing
	after    []*series
}

// noteRequest follows the settling of a request's positions.
func (s *Submission) noteRequest(r *request, c *sender) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.positions = r.positionRoom[:0]
	for i := range s.body.Legs {
		r.positions = append(r.positions, s.positionOf(&s.body.Legs[i]))
		if !s.forOthers.Load() && !s.isCosigner(s.body.Legs[i].Signer) {
			r.inOrder |= 1 << i
		}
	}
	for _, p := range s.standings {
		p.shelf().Lock()
		if own := p.series; own != nil {
			var after []*series
			for _, o := range own.after {
				if !r.resend && s.calls.Load() == 1 && o.sender == c && o.hasSent() && !o.binds() {
					after = append(after, o)
				}
			}
			r.orders = append(r.orders, signerOrder{p, after})
		}
		p.shelf().Unlock()
	}
}

// awaitsOtherLane reports whether a request has yet to leave, and is behind one that its position would not keep from running late.
func (r *request) awaitsOtherLane() bool {
	for i := 0; i < len(r.spots) && !r.counts && !r.resend; i++ {
		for s := r.spots[i].prev; s != nil && r.keepsOrder(i); s = s.prev {
			before := s.request
			leg := slices.Index(before.chains, r.chains[i])
			if !before.keepsOrder(leg) || before.submission.id == r.submission.id || before.submission.ended.Load() {
				continue
			}
			if !r.positions[i].keepsOut(before.positions[leg]) {
				if !before.blocks {
					return true
				}
			} else if !before.resend { // which leaves only as those before it allow
				break
			}
		}
	}
	return false
}

func (r *request) keepsOrder(leg int) bool { return r.inOrder&(1<<leg) != 0 }

// isCosigner reports whether a signer has only handed its part to this process. The caller holds s.mu.
func (s *Submission) isCosigner(signer PublicKey) bool {
	return slices.ContainsFunc(s.body.Legs, func(l wire.Leg) bool { return l.Signer != signer }) &&
		!slices.ContainsFunc(s.standings, func(p *standing) bool { return p.signer == signer && p.at.Lane != 0 })
}

// positionOf is the one that a leg is sent with. The caller holds s.mu.
func (s *Submission) positionOf(leg *wire.Leg) Position {
	for _, p := range s.standings {
		if p.signer == leg.Signer && (p.sign != nil || s.hasKeyOf(p.signer)) {
			return p.at
		}
	}
	return Position{leg.Lane, leg.Number}
}

// checkOrder comes just before a request leaves.
func (d *dispatcher) checkOrder(r *request) *Error {
	if e := r.checkOtherLanes(); e != nil {
		return e
	}
	return d.strays.check(r)
}

// checkOtherLanes refuses a request that has yet to leave, if a call that it has waited for was given up. Its submission moves to
// that call's lane.
func (r *request) checkOtherLanes() *Error {
	for _, own := range r.orders {
		if r.left || r.counts || len(own.after) == 0 {
			continue
		}
		if e := own.standing.followGivenUp(own.after); e != nil {
			return e
		}
	}
	return nil
}

func (p *standing) followGivenUp(among []*series) *Error {
	s := p.of
	s.mu.Lock()
	defer s.mu.Unlock()
	p.shelf().Lock()
	defer p.shelf().Unlock()
	at := slices.IndexFunc(among, (*series).binds)
	if at < 0 {
		return nil
	}
	p.moveTo(among[at])
	p.publish(among[at].sender, among[at])
	s.signed, s.issued = nil, false
	return p.outOfOrder()
}
