package client

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Calls go to their chains' usual gateways, which keeps sections few. But a bundle has to wait while its signer has
// unsaved calls at two gateways (line.go), and a busy signer often has. So once that has happened, all calls of that signer go
// where its last bundle went, for as long as it sends bundles. Only speed depends on this.
//
// A bundle that has waited would go to the gateway that saves last, which is the busiest, and in time all busy signers would follow. So
// if that one is crowded when a signer first waits, its bundle waits for that too, and goes to the one that has least. Later waits move
// nobody apart, since two busy signers that share bundles would then wait for each other at every one.
//
// All of this runs with the dispatcher's mutex held.

// companyFor is how long after its last bundle a signer's calls stay together.
const companyFor = 5 * time.Second

// A gateway is crowded if it has crowdedTimes the open requests of another, and crowdedBy more.
const crowdedTimes, crowdedBy = 2, 64

// relief returns the near gateway that has least, if l is crowded beside it.
func (f *fleet) relief(l *link, chains []ChainID, now time.Duration) (least *link) {
	for _, other := range f.usual() {
		if len(l.attempts) > crowdedTimes*len(other.attempts)+crowdedBy && other.welcomes(chains, now) &&
			(least == nil || len(other.attempts) < len(least.attempts)) {
			least = other
		}
	}
	return least
}

func (l *link) welcomes(chains []ChainID, now time.Duration) bool {
	return l.condition(now) == sound && now >= l.refusingUntil && l.pauses.find(false, chains, now) == nil
}

// companies has the signers whose calls stay together.
type companies struct {
	of    map[PublicKey]company
	swept time.Duration
}

type company struct {
	at    *link
	until time.Duration
}

// noteSplit takes a new request, and finds the signers for whose calls at two gateways it has to wait.
func (c *companies) noteSplit(r *request, f *fleet, now time.Duration) {
	for s, first := range r.before {
		for other, second := range r.before {
			if first.link == nil || second.link == nil || first.link == second.link {
				continue
			}
			if r.split = true; s.Signer != other.Signer {
				continue
			}
			if r.movesTo == nil && now >= c.of[s.Signer].until {
				r.movesTo = cmp.Or(f.relief(first.link, r.chains, now), f.relief(second.link, r.chains, now))
			}
			c.begin(s.Signer, first.link, now)
		}
	}
}

func (c *companies) begin(signer PublicKey, at *link, now time.Duration) {
	if c.of == nil {
		c.of = map[PublicKey]company{}
	} else if now-c.swept > companyFor {
		maps.DeleteFunc(c.of, func(_ PublicKey, kept company) bool { return now >= kept.until })
		c.swept = now
	}
	c.of[signer] = company{at, now + companyFor}
}

// noteAttempt follows the start of one.
func (c *companies) noteAttempt(r *request, f *fleet, now time.Duration) {
	if r.movesTo = nil; len(r.chains) < 2 {
		return
	}
	for s := range r.queues {
		if kept := c.of[s.Signer]; now < kept.until {
			// A bundle that has not waited draws nobody into a crowd.
			if kept.at != r.link && (r.split || f.relief(r.link, r.chains, now) == nil) {
				kept.at = r.link
			}
			c.begin(s.Signer, kept.at, now)
		}
	}
}

// gateway returns the one that the calls of a signer of r stay at, or nil if there is none that is well.
func (c *companies) gateway(r *request, among []*link, now time.Duration) *link {
	for s := range r.queues {
		kept := c.of[s.Signer]
		if now >= kept.until || !slices.Contains(among, kept.at) {
			continue
		}
		if l := kept.at; l.welcomes(r.chains, now) {
			return l
		}
	}
	return nil
}
