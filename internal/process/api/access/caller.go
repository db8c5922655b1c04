package access

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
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
	// Showing holds a token while none of its long spans or pages is being made readable.
	Showing chan struct{}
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
	pooled  int // its calls there, under its lock

	mu              sync.Mutex // so that a request takes from both or from neither
	requests, bytes *rate.Limiter
	refused         float64 // of its freeBurst
	refusedAt       time.Time
	behind          map[wire.ChainID]*turns // nil unless a watch has a turn or waits for one
}

func (g *Guard) newCaller(name string, q Quota, served prometheus.Counter) *Caller {
	c := &Caller{
		name: name, served: served, limited: g.limited, memory: &g.memory, pool: &g.calls,
		requests: rate.NewLimiter(rate.Limit(q.RequestsPerSecond), q.RequestsPerSecond),
		bytes:    rate.NewLimiter(rate.Limit(q.BytesPerSecond), max(q.BytesPerSecond, wire.MaxSubmissionBytes)),
	}
	c.id = strconv.FormatUint(g.callers.Add(1), 10)
	c.Turn, c.Decoding, c.Showing = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	c.Light = make(chan struct{}, mostLight)
	c.Decoding <- struct{}{}
	c.Showing <- struct{}{}
	c.Turn <- struct{}{}
	c.Calls = Places{caller: c, things: "calls", most: int64(q.Calls)}
	c.Streams = Places{caller: c, things: "streams", most: int64(q.Streams)}
	return c
}

// turns has a token for each of a caller's watches of one chain whose older outcomes are being read.
type turns struct {
	tokens chan struct{}
	wanted int // by those, and by the watches that wait
}

// Behind waits until a watch may have a chain's older outcomes read, which lasts until done is called. The watches of a chain that
// is down keep their turns.
func (c *Caller) Behind(ctx context.Context, chain wire.ChainID) (done func(), _ error) {
	t := c.want(chain, 1)
	select {
	case t.tokens <- struct{}{}:
		return func() { <-t.tokens; c.want(chain, -1) }, nil
	case <-ctx.Done():
		c.want(chain, -1)
		return nil, ctx.Err()
	}
}

// want keeps turns only while they are wanted, since each of a gateway's many users is a caller.
func (c *Caller) want(chain wire.ChainID, more int) *turns {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.behind == nil {
		c.behind = map[wire.ChainID]*turns{}
	}
	if c.behind[chain] == nil {
		c.behind[chain] = &turns{tokens: make(chan struct{}, mostBehind)}
	}
	t := c.behind[chain]
	if t.wanted += more; t.wanted == 0 {
		delete(c.behind, chain)
	}
	if len(c.behind) == 0 {
		c.behind = nil
	}
	return t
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
	most   int64
	taken  atomic.Int64
}

// Take takes a place, or says why there is none.
func (p *Places) Take() *refusal.Error {
	for taken := p.taken.Load(); taken < p.most; taken = p.taken.Load() {
		if p.taken.CompareAndSwap(taken, taken+1) {
			return nil
		}
	}
	p.caller.limited.WithLabelValues(p.things + " of one caller").Inc()
	return refusal.New(refusal.OverQuota, "%s may have %d %s at once", p.caller.name, p.most, p.things).After(retryAfter)
}

// Free gives a place back.
func (p *Places) Free() { p.taken.Add(-1) }
