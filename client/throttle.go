package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// probeShare is how much more than it has lately served an overloaded gateway is sent, so that it has work when
	// it can take more.
	probeShare = 0.25
	// Whatever is served, firstCredit requests pass, and trickleRate more in a second. So a client that sends little is
	// never throttled, and a small one gains on a large one.
	firstCredit, trickleRate = 32, 250
	// throttleLasts is the time without a refusal that ends a throttle. It is less than a gateway takes to open its
	// window wide again, which a flood would then fill.
	throttleLasts = 500 * time.Millisecond
)

// Overloaded returns the error that Send would most likely return now for a submission on these chains, because its
// gateway is overloaded, or else nil. A sender in a flood saves building and signing what would be refused.
func (c *Client) Overloaded(chains ...string) error {
	ids := make([]ChainID, 0, MaxLegs)
	for _, name := range chains {
		id, err := chainNamed(c.network, name)
		if err != nil {
			return err
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil
	}
	route := c.routeFor(slices.Max(ids), uint16(rand.Uint32()))
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if l, _ := c.choose(route, 0, now); l != nil {
		if t := l.throttles.spent(false, ids); t != nil && !c.mayWait(t, now) {
			return new(t.refusal)
		}
	}
	return nil
}

// throttle refuses in the place of a gateway that has said it is overloaded. A request needs a credit, which comes
// back unless the gateway refuses it for that reason. So a flood stays in the client, and does not wait in the
// stream's buffers or take the gateway's time.
type throttle struct {
	refusal Error
	refused time.Duration // when the gateway last gave it
	credit  float64
}

// mayWait reports whether a request that a throttle stops may be retried, like one that the gateway refuses.
func (c *Client) mayWait(t *throttle, now time.Duration) bool {
	return t.refusal.RetryAfter <= c.options.RetryFor && c.spellWithRoom(&t.refusal, now) != nil
}

// traffic is what a throttle holds for: a gateway's reads or submissions, for one chain or, if that is zero, for all.
type traffic struct {
	reads bool
	chain ChainID
}

func (r *request) appendChains(chains []ChainID) []ChainID {
	if r.read != nil {
		for _, q := range r.read.Questions {
			if !slices.Contains(chains, q.Chain) {
				chains = append(chains, q.Chain)
			}
		}
		return chains
	}
	for _, leg := range r.submission.body.Header.Legs {
		chains = append(chains, leg.Chain)
	}
	return chains
}

// throttles are those of one link. Their methods are called with mu held.
type throttles map[traffic]*throttle

// each visits the throttles that hold for a request on these chains.
func (ts throttles) each(reads bool, chains []ChainID, visit func(*throttle)) {
	if t := ts[traffic{reads, 0}]; t != nil {
		visit(t)
	}
	for _, chain := range chains {
		if t := ts[traffic{reads, chain}]; t != nil {
			visit(t)
		}
	}
}

// spent returns a throttle that has no credit for a request on these chains, or nil.
func (ts throttles) spent(reads bool, chains []ChainID) (spent *throttle) {
	ts.each(reads, chains, func(t *throttle) {
		if t.credit < 1 {
			spent = t
		}
	})
	return spent
}

func (ts throttles) holdFor(r *request) (some bool) {
	ts.each(r.read != nil, r.appendChains(nil), func(*throttle) { some = true })
	return some
}

// stopping is spent for a request, at no cost while all is well.
func (ts throttles) stopping(r *request) *throttle {
	if len(ts) == 0 {
		return nil
	}
	return ts.spent(r.read != nil, r.appendChains(make([]ChainID, 0, MaxLegs)))
}

func (ts throttles) grant(r *request, credit float64) {
	if len(ts) > 0 {
		ts.each(r.read != nil, r.appendChains(make([]ChainID, 0, MaxLegs)), func(t *throttle) { t.credit += credit })
	}
}

// overloaded takes the gateway's refusal of a request whose credit has come back.
func (ts throttles) overloaded(r *request, chain ChainID, e *Error, now time.Duration) {
	key := traffic{r.read != nil, chain}
	t := ts[key]
	if t == nil {
		t = &throttle{credit: firstCredit}
		ts[key] = t
	}
	t.refusal, t.refused, t.credit = *e, now, t.credit-1
	t.refusal.Refused = r.submission != nil
}

// step is one tick. It reports whether there is reason for another.
func (ts throttles) step(now time.Duration) (busy bool) {
	maps.DeleteFunc(ts, func(_ traffic, t *throttle) bool {
		t.credit += trickleRate * tick.Seconds()
		return now-t.refused > throttleLasts
	})
	return len(ts) > 0
}
