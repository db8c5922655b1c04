package client

import "slices"

// A position keeps out no call of another lane. So a request that changes lanes waits until those before it are saved.

// signerOrder is what the lines need to know of one of a request's positions.
type signerOrder struct {
	standing *standing
	series   *series
	after    []*series
}

// noteRequest follows the settling of a request's positions.
func (s *Submission) noteRequest(r *request, c *sender) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.standings {
		p.shelf().Lock()
		if own := p.series; own != nil {
			var after []*series
			for _, o := range own.after {
				if !r.resend && s.calls.Load() == 1 && o.sender == c && o.hasSent() && !o.binds() {
					after = append(after, o)
				}
			}
			r.orders = append(r.orders, signerOrder{p, own, after})
		}
		p.shelf().Unlock()
	}
}

// awaitsOtherLane reports whether a request has yet to leave, and is behind one that its position would not keep from running late.
func (r *request) awaitsOtherLane() bool {
	for _, own := range r.orders {
		for i := 0; i < len(r.spots) && !r.counts && len(own.after) > 0; i++ {
			for s := r.spots[i].prev; s != nil; s = s.prev {
				if !s.request.blocks && slices.ContainsFunc(s.request.orders, func(o signerOrder) bool { return slices.Contains(own.after, o.series) }) {
					return true
				}
			}
		}
	}
	return false
}

// checkOtherLanes refuses a request that has yet to leave, if a call that it has waited for was given up. Its submission moves to
// that call's lane.
func (r *request) checkOtherLanes() *Error {
	for _, own := range r.orders {
		if r.counts || len(own.after) == 0 {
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
