package access

import "sync"

const (
	// The last eighth of the room for calls or connections is kept for callers who hold fewer than lightHolder. So it
	// takes hundreds of addresses to keep a newcomer out, and not the few whose quotas add up to the limit.
	reserveDivisor, lightHolder = 8, 8

	// MaxCalls bounds the calls in progress. Where a key is required, those without one have as many places of their own.
	MaxCalls = 16_384
)

// hasRoom reports whether a caller who holds so many of the places in use may have another.
func hasRoom(held, used, limit int) bool {
	return used < limit && (held < lightHolder || used < limit-limit/reserveDivisor)
}

// pool is room for calls that callers share.
type pool struct {
	limit int

	mu   sync.Mutex
	used int
}

// StartCall takes a place among all callers' calls, and reports whether there was one.
func (c *Caller) StartCall() bool {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if !hasRoom(c.pooled, c.pool.used, c.pool.limit) {
		return false
	}
	c.pooled++
	c.pool.used++
	return true
}

// EndCall gives back what StartCall took.
func (c *Caller) EndCall() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.pooled--
	c.pool.used--
}
