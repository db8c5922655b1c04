package client

import (
	"context"
	"maps"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// A call that has ended without an outcome may still be with a gateway, whatever that has said. The client cannot choose every position,
// so it holds the very bytes of each later call against that one's. If they would not keep it from running late, they are not sent.

// strays has such calls by line and lane. The dispatcher's mutex guards it.
type strays struct {
	lines   map[lineKey]map[uint64]*strayLane
	sweepAt int
}

type strayLane struct {
	ids     map[ID]stray
	sweepAt int
	rank    uint64    // the highest
	expiry  wire.Time // the last
}

type stray struct {
	expiry wire.Time
	stakes []*stake
	claim  *savedClaim // nil unless a gateway has called it saved
	// during is the last number that a line had given out when it ended, if its caller waited. Those have no order with it.
	during uint64
}

func (s *stray) precedes(r *request) bool {
	return (r.number == 0 || r.number > s.during) && !surelyPast(r.submission.network, s.expiry) &&
		!slices.ContainsFunc(s.stakes, func(k *stake) bool { return k.ended.Load() })
}

// savedClaim is held to the log once, when a call first has to wait for it.
type savedClaim struct {
	receipt
	id     ID
	keys   []lineKey
	failed bool
}

// noteEnd takes every request for a submission that later ones no longer wait for.
func (t *strays) noteEnd(r *request, err error) {
	s := r.submission
	if r.outcome != nil || r.proven || CodeOf(err) == CodeExpired || (r.keptOut && isPassed(err)) {
		t.remove(s)
	} else if r.goesAgain(err) && !r.exposed() {
		r.mayStray = true
	} else {
		t.add(r)
	}
}

// goesAgain reports whether a request's end is not yet that of its call.
func (r *request) goesAgain(err error) bool { return r.blocks && isPassed(err) }

// noteStrays takes such requests of a call that has now ended without an outcome.
func (d *dispatcher) noteStrays(requests []*request) {
	d.lock()
	defer d.unlock()
	for _, r := range requests {
		d.strays.add(r)
	}
}

func (t *strays) remove(s *Submission) {
	for _, key := range s.lineKeys {
		t.removeFrom(key, s.id)
	}
}

func (t *strays) removeFrom(key lineKey, id ID) {
	maps.DeleteFunc(t.lines[key], func(_ uint64, l *strayLane) bool {
		delete(l.ids, id)
		return len(l.ids) == 0
	})
}

func (t *strays) drop(key lineKey, such func(highest Position, last wire.Time) bool) {
	maps.DeleteFunc(t.lines[key], func(lane uint64, l *strayLane) bool { return such(Position{lane, uint32(l.rank)}, l.expiry) })
}

func (t *strays) add(r *request) {
	s, at := r.submission, r.positions
	if !r.left || s.ended.Load() {
		return
	}
	if len(t.lines) >= t.sweepAt {
		maps.DeleteFunc(t.lines, func(key lineKey, _ map[uint64]*strayLane) bool { return len(t.live(s.network, key)) == 0 })
		t.sweepAt = 2 * (len(t.lines) + 1)
	}
	own := stray{expiry: s.body.Header.Expiry, stakes: s.stakes()}
	if r.blocks && !r.resend {
		own.during = lineNumbers.Load()
	}
	if r.savedAt != 0 {
		own.claim = &savedClaim{receipt: receipt{savedBy: r.savedBy, place: r.place}, id: s.id}
	}
	for i, key := range s.lineKeys {
		if own.claim != nil {
			own.claim.keys = append(own.claim.keys, key)
		}
		if !r.keepsOrder(i) || s.isForged(&s.body.Legs[i]) {
			continue
		} else if t.lines[key] == nil {
			t.lines[key] = map[uint64]*strayLane{}
		}
		l := t.lines[key][at[i].Lane]
		if l == nil {
			l = &strayLane{ids: map[ID]stray{}}
			t.lines[key][at[i].Lane] = l
		}
		if len(l.ids) > l.sweepAt {
			maps.DeleteFunc(l.ids, func(_ ID, old stray) bool { return surelyPast(s.network, old.expiry) })
			l.sweepAt = 2 * len(l.ids)
		}
		if old, again := l.ids[s.id]; again {
			own.during = min(own.during, old.during)
		}
		l.ids[s.id], l.rank, l.expiry = own, max(l.rank, at[i].rank()), max(l.expiry, own.expiry)
	}
}

// isForged reports whether a leg can never run. Anyone can make such bytes in a signer's name.
func (s *Submission) isForged(leg *wire.Leg) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(s.standings, func(p *standing) bool { return p.signer == leg.Signer }) && !s.body.Header.SignedBy(s.id, leg)
}

// surelyPast holds however far this machine's clock is ahead.
func surelyPast(n *Network, expiry wire.Time) bool { return expiry.Add(maxLead) < wire.TimeOf(Now(n)) }

// live drops a line's lanes whose calls have all expired.
func (t *strays) live(n *Network, key lineKey) map[uint64]*strayLane {
	maps.DeleteFunc(t.lines[key], func(_ uint64, l *strayLane) bool { return surelyPast(n, l.expiry) })
	return t.lines[key]
}

// passedBy returns the lanes with a call that could run after a request. A resend is no later call.
func (t *strays) passedBy(r *request) (passed []*strayLane) {
	if len(t.lines) == 0 || r.inOrder == 0 || r.resend || r.counts || r.exposed() {
		return nil
	}
	for i, key := range r.submission.lineKeys {
		for lane, l := range t.live(r.submission.network, key) {
			if _, resend := l.ids[r.submission.id]; resend {
				return nil
			}
			if r.keepsOrder(i) && !r.positions[i].keepsOut(Position{lane, uint32(l.rank)}) {
				passed = append(passed, l)
			}
		}
	}
	return passed
}

// check refuses a request that one of them could run after, unless the log may yet show that one saved.
func (t *strays) check(r *request) *Error {
	for _, l := range t.passedBy(r) {
		for id, s := range l.ids {
			if (s.claim == nil || s.claim.failed) && s.precedes(r) {
				return newError(CodeOutOfOrder, "its signer's call %s was given up, and could run after it: send that call again until it has an outcome", id)
			}
		}
	}
	return nil
}

// awaitsStrays reports whether a request has to wait for that. It has the claims checked.
func (d *dispatcher) awaitsStrays(r *request) (waits bool) {
	for _, l := range d.strays.passedBy(r) {
		for _, s := range l.ids {
			if c := s.claim; c != nil && !c.failed && s.precedes(r) {
				if waits = true; !c.checked {
					c.checked = true
					d.checkClaim(c)
				}
			}
		}
	}
	return waits
}

func (c *Client) checkClaim(claim *savedClaim) {
	c.running.Go(func() {
		var chains []ChainID
		for _, key := range claim.keys {
			chains = append(chains, key.chain)
		}
		ctx, cancel := context.WithTimeout(c.ctx, maxPatience)
		defer cancel()
		saved, _ := c.verifier.isSaved(ctx, claim.savedBy, claim.id, chains, claim.place)
		d := c.dispatcher
		now := d.lock()
		defer d.unlock()
		claim.failed = !saved
		for _, key := range claim.keys {
			if saved {
				d.strays.removeFrom(key, claim.id)
			}
			d.wakeFirst(key, now)
		}
	})
}
