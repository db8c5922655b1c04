package access

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// retryAfter is the advice to a caller that is over its quota.
const retryAfter = 100 * time.Millisecond

// mostBehind is a quarter of what one chain takes.
const mostBehind = 8

// mostLight spans of the least cost take about a millisecond.
const mostLight = 32

// Caller is an API key or an address, with what it has used. It is safe for concurrent use.
type Caller struct {
	// Calls and Streams count those in progress.
	Calls, Streams Places
	// Turn holds a token while none of its calls waits for processor time.
	Turn chan struct{}
	// Decoding holds a token while none of its long requests is being decoded.
	Decoding chan struct{}
	// Light has a token for each piece of its light work that waits for processor time.
	Light chan struct{}

	id      string // no other caller has had it
	name    string
	valid   context.Context // until its key is revoked; nil for an address
	revoke  context.CancelFunc
	served  prometheus.Counter
	limited *prometheus.CounterVec
	memory  *memory
	held    int // of memory, under its lock
	pool    *pool
	pooled  int      // its calls there, under its lock
	behind  sync.Map // a channel for each chain

	mu              sync.Mutex // so that a request takes from both or from neither
	requests, bytes *rate.Limiter
}

func (g *Guard) newCaller(name string, q Quota, served prometheus.Counter) *Caller {
	c := &Caller{
		name: name, served: served, limited: g.limited, memory: &g.memory, pool: &g.calls,
		requests: rate.NewLimiter(rate.Limit(q.RequestsPerSecond), q.RequestsPerSecond),
		bytes:    rate.NewLimiter(rate.Limit(q.BytesPerSecond), max(q.BytesPerSecond, wire.MaxSubmissionBytes)),
	}
	c.id = strconv.FormatUint(g.callers.Add(1), 10)
	c.Turn, c.Decoding = make(chan struct{}, 1), make(chan struct{}, 1)
	c.Light = make(chan struct{}, mostLight)
	c.Decoding <- struct{}{}
	c.Turn <- struct{}{}
	c.Calls = Places{c, "calls", make(chan struct{}, q.Calls)}
	c.Streams = Places{c, "streams", make(chan struct{}, q.Streams)}
	return c
}

// Behind has a token for each of its watches of a chain whose older outcomes are being read. Those of a chain that is down keep theirs.
func (c *Caller) Behind(chain wire.ChainID) chan struct{} {
	tokens, _ := c.behind.LoadOrStore(chain, make(chan struct{}, mostBehind))
	return tokens.(chan struct{})
}

// ID tells the caller from all others.
func (c *Caller) ID() string { return c.id }

// Spend takes from the caller's rates: all that is asked for, or nothing.
func (c *Caller) Spend(requests, bytes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.bytes.TokensAt(now) < float64(bytes) || !c.requests.AllowN(now, requests) {
		return false
	}
	c.bytes.ReserveN(now, bytes)
	c.served.Add(float64(requests))
	return true
}

// TooFast counts and returns the refusal for a request that Spend did not allow.
func (c *Caller) TooFast() *refusal.Error {
	c.limited.WithLabelValues("rate of one caller").Inc()
	return refusal.New(refusal.OverQuota, "%s may send %.0f requests and %.0f bytes a second",
		c.name, c.requests.Limit(), c.bytes.Limit()).After(retryAfter)
}

// Places is room for so many things at once.
type Places struct {
	caller *Caller
	things string
	taken  chan struct{}
}

// Take takes a place, or says why there is none.
func (p Places) Take() *refusal.Error {
	select {
	case p.taken <- struct{}{}:
		return nil
	default:
		p.caller.limited.WithLabelValues(p.things + " of one caller").Inc()
		return refusal.New(refusal.OverQuota, "%s may have %d %s at once", p.caller.name, cap(p.taken), p.things).
			After(retryAfter)
	}
}

// Free gives a place back.
func (p Places) Free() { <-p.taken }
