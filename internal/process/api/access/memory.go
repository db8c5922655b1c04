package access

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/protocol/refusal"
)

const (
	// MemoryBytes bounds the requests and replies that all calls hold together.
	MemoryBytes = 512 << 20
	// mostAtOnce is the largest amount that can be taken. A caller with nothing else in progress can always have it
	// from an idle gateway, so refusing less is worth a retry.
	mostAtOnce = MemoryBytes / 4
	// The last reservedBytes are only for callers that hold at most lightBytes.
	reservedBytes, lightBytes = 64 << 20, 1 << 20
	// overdraftBytes is how much more a caller may hold for what cannot be refused without ending a stream.
	overdraftBytes = 32 << 20
)

// memory is the budget of all calls. No caller may hold more than stays free. So one caller gets under half, and
// however many are greedy, some is left for a newcomer.
type memory struct {
	gauge prometheus.Gauge

	mu   sync.Mutex // also guards each Caller's and each Lease's count
	used int
}

// Lease is what one call holds of the gateway's memory. It is safe for concurrent use.
type Lease struct {
	caller *Caller
	held   int
	closed bool
}

// Lease starts a lease of nothing.
func (c *Caller) Lease() *Lease { return &Lease{caller: c} }

// Caller tells the lease's caller from all others.
func (l *Lease) Caller() string { return l.caller.id }

// Take takes bytes that are about to be allocated, or says why they may not be.
func (l *Lease) Take(bytes int) *refusal.Error { return l.take(bytes, 0) }

// Overdraw is Take for the transfer of messages, which goes on for a while after new work is refused.
func (l *Lease) Overdraw(bytes int) *refusal.Error { return l.take(bytes, overdraftBytes) }

func (l *Lease) take(bytes, overdraft int) *refusal.Error {
	if bytes > mostAtOnce {
		return refusal.New(refusal.TooLarge, "the reply would take over %d bytes of memory; ask for less", mostAtOnce)
	}
	c, m := l.caller, l.caller.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	held, free := c.held+bytes, MemoryBytes-m.used-bytes
	switch {
	case l.closed:
		return refusal.New(refusal.Unavailable, "the call has ended")
	case free < 0:
		c.limited.WithLabelValues("memory").Inc()
		return refusal.New(refusal.Overloaded, "the gateway's memory for calls is in use").After(retryAfter)
	case held > lightBytes && held > free-reservedBytes+overdraft:
		c.limited.WithLabelValues("memory of one caller").Inc()
		return refusal.New(refusal.OverQuota, "the calls of %s hold its share of the gateway's memory", c.name).
			After(retryAfter)
	}
	l.add(bytes)
	return nil
}

// Free gives bytes back. After Close it does nothing.
func (l *Lease) Free(bytes int) {
	l.caller.memory.mu.Lock()
	defer l.caller.memory.mu.Unlock()
	if !l.closed {
		l.add(-bytes)
	}
}

// Close gives back all that is held.
func (l *Lease) Close() {
	l.caller.memory.mu.Lock()
	defer l.caller.memory.mu.Unlock()
	l.add(-l.held)
	l.closed = true
}

func (l *Lease) add(bytes int) {
	m := l.caller.memory
	l.held += bytes
	l.caller.held += bytes
	m.used += bytes
	m.gauge.Set(float64(m.used))
}
