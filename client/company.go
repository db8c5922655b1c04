package client

import (
	"maps"
	"slices"
	"time"
)

// Calls go to their chains' usual gateways, which keeps sections few. But a bundle has to wait while its signer has
// unsaved calls at two gateways (line.go), and a busy signer often has. So once that has happened, all calls of that signer go
// where its last bundle went, for as long as it sends bundles. Only speed depends on this.
//
// All of this runs with the dispatcher's mutex held.

// companyFor is how long after its last bundle a signer's calls stay together.
const companyFor = 5 * time.Second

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
func (c *companies) noteSplit(r *request, now time.Duration) {
	for s, first := range r.before {
		for other, second := range r.before {
			if s.Signer == other.Signer && first.link != nil && second.link != nil && first.link != second.link {
				c.begin(s.Signer, first.link, now)
			}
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
func (c *companies) noteAttempt(r *request, now time.Duration) {
	if len(r.chains) < 2 {
		return
	}
	for s := range r.queues {
		if now < c.of[s.Signer].until {
			c.begin(s.Signer, r.link, now)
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
		if l := kept.at; l.condition(now) == sound && now >= l.refusingUntil && l.pauses.find(false, r.chains, now) == nil {
			return l
		}
	}
	return nil
}
