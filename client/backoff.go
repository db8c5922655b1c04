package client

import (
	"math/rand/v2"
	"time"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = time.Second
	// maxDoublings bounds how far a request's waits grow.
	maxDoublings = 6
	// maxHeldBack bounds the shed requests that wait for a retry, for each chain and for the gateways. It rides out
	// a short spell of shedding at any rate, and keeps retries to about 10,000 a second.
	maxHeldBack = 2048
	// maxOutlasting is that bound for an outage. What waits one out competes with new traffic once it is over, so it
	// must be little enough to drain within a second.
	maxOutlasting = 4 * maxHeldBack
	// maxPersisting is that bound once shedding has outlasted Options.RetryFor. Retries then only take the places of
	// new requests, and make all that is served old. A client that sends little still retries everything.
	maxPersisting = 32
	// floodAfter is how many requests a spell may find no room for before it counts as lasting.
	floodAfter = 4 * maxHeldBack
	// spellGap is the time without a refusal that ends a spell: more than the longest backoff.
	spellGap = 2 * maxBackoff
)

// spell is a time in which one chain, or the gateways, turn work away.
type spell struct {
	since, last time.Duration // its first and its latest refusal
	waiting     int           // for a retry
	turnedAway  int           // for lack of room to wait
}

// holdBack reports whether a refused request may wait for a retry. Retrying all that is being shed would multiply
// the load that caused it, and keep it up for seconds after the flood has ended. It is called with mu held.
func (c *Client) holdBack(r *request, e *Error, now time.Duration) bool {
	if !e.ofGateway() && !e.shed() {
		return true
	}
	if r.heldBack = c.spellWithRoom(e, now); r.heldBack != nil {
		r.heldBack.waiting++
	}
	return r.heldBack != nil
}

// spellWithRoom notes a refusal in its spell, and returns that unless too many wait in it already.
func (c *Client) spellWithRoom(e *Error, now time.Duration) *spell {
	chain, _ := c.network.ChainNamed(e.Chain) // zero stands for none
	s := c.spells[chain]
	if s == nil {
		s = &spell{since: now}
		c.spells[chain] = s
	} else if now-s.last > spellGap {
		s.since, s.turnedAway = now, 0
	}
	s.last = now
	limit := maxHeldBack
	if e.ofGateway() {
		limit = maxOutlasting
	} else if now-s.since > c.options.RetryFor || s.turnedAway > floodAfter {
		limit = maxPersisting
	}
	if s.waiting >= limit {
		s.turnedAway++
		return nil
	}
	return s
}

func (r *request) stopHolding() {
	if r.heldBack != nil {
		r.heldBack.waiting--
		r.heldBack = nil
	}
}

// backoff is how long to wait after some refusals: no less than the gateway asked, and spread over half as much again.
func backoff(refusals int, retryAfter time.Duration) time.Duration {
	base := max(retryAfter, min(firstBackoff<<min(refusals, maxDoublings), maxBackoff))
	return base + rand.N(base/2)
}
