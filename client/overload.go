package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Under overload the client has two rules. It backs off: a gateway that says that it or a chain is full gets no such
// traffic for a moment. And retries have a budget, so that they add little to the load that caused them.

// That moment is pauseTrips times what the refusal took to come, so that little is sent in vain, but no longer than its
// retry-after. A gateway that refuses promptly has a short queue, and leastPause does not let that run dry.
const leastPause, pauseTrips = 40 * time.Millisecond, 4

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
	route := c.dispatcher.fleet().routeFor(slices.Max(ids), uint16(rand.Uint32()))
	if e := c.dispatcher.wouldRefuse(route, ids); e != nil {
		return new(Draft).unbuilt(e)
	}
	return nil
}

// traffic is a gateway's reads or submissions, for one chain or, if that is zero, for all.
type traffic struct {
	reads bool
	chain ChainID
}

// pauses has the traffic that one gateway has refused for lack of room. The client refuses it in the gateway's place, so a
// flood neither waits in the stream's buffers nor takes the gateway's time.
type pauses struct {
	byTraffic map[traffic]pause
	until     time.Duration // when the last one ends
}

type pause struct {
	refusal *Error
	until   time.Duration
}

// extend takes a refusal that came so long after its attempt began.
func (p *pauses) extend(t traffic, e *Error, took, now time.Duration) {
	until := now + min(max(leastPause, pauseTrips*took), e.RetryAfter, maxBackoff)
	if p.byTraffic == nil {
		p.byTraffic = map[traffic]pause{}
	}
	if until > p.byTraffic[t].until {
		p.byTraffic[t], p.until = pause{e, until}, max(p.until, until)
	}
}

// lately reports whether a pause still counts as evidence that the gateway has no room for others' work.
func (p *pauses) lately(now time.Duration) bool {
	return p.until != 0 && now <= p.until+slowPenalty.Least
}

// stopping is find for a request. A submission that may be ordered already is never stopped, and one that was sent in an
// earlier call is not for a lagging chain, since the gateway may have its outcome.
func (p *pauses) stopping(r *request, now time.Duration) *Error {
	e := p.find(r.read != nil, r.chains, now)
	if e == nil || r.exposed() || (r.wasSent && e.Code == CodeChainLagging) {
		return nil
	}
	return e
}

// find returns the refusal that stands for traffic on these chains, or nil. It is not to be changed.
func (p *pauses) find(reads bool, chains []ChainID, now time.Duration) *Error {
	if now >= p.until {
		return nil
	}
	if all := p.byTraffic[traffic{reads, 0}]; now < all.until {
		return all.refusal
	}
	for _, chain := range chains {
		if one := p.byTraffic[traffic{reads, chain}]; now < one.until {
			return one.refusal
		}
	}
	return nil
}

// A retry budget gains so much in a second, and for each answer. So a client that sends little retries everything.
const retriesPerSecond, retriesPerAnswer = 100, 0.05

// cause is why a request is retried. Each has its own account, so that one chain's trouble costs the others nothing.
type cause struct {
	most  float64 // that its account holds
	chain ChainID
}

var (
	// overdue is small, so that a network that is slow everywhere does not get its load twice.
	overdue = cause{most: 256}
	// outage is what may wait one out. That competes with new traffic afterwards, so it must drain within a second.
	outage = cause{most: 8192}
)

// shedding rides out a short time of it at any rate. The chain is zero for that of the gateways.
func shedding(chain ChainID) cause { return cause{4096, chain} }

// retryBudget bounds the retries.
type retryBudget struct {
	answers float64
	// spent has, for each account, how much of all the gains so far it has spent or had no room for.
	spent map[cause]float64
}

func (b *retryBudget) gains(now time.Duration) float64 {
	return now.Seconds()*retriesPerSecond + b.answers*retriesPerAnswer
}

func (b *retryBudget) balance(c cause, now time.Duration) float64 {
	if spent, used := b.spent[c]; used {
		return min(b.gains(now)-spent, c.most)
	}
	return c.most
}

// spend takes one retry, and reports whether there was one.
func (b *retryBudget) spend(c cause, now time.Duration) bool {
	balance := b.balance(c, now)
	if balance >= 1 {
		b.spent[c] = b.gains(now) - (balance - 1)
	}
	return balance >= 1
}
