package jsonrpc

import (
	"context"
	"hash/maphash"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Caller stands for an address, as a gateway counts those. It is a hash with a secret seed, so nobody can pick another's.
type Caller uint64

type callerKey struct{}

// CallerOf takes the context of a Waiting method.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

func (s *Server) callerOf(r *http.Request) Caller {
	return Caller(maphash.Comparable(s.seed, s.Proxies.Origin(r).As16()))
}

// places gives each caller so many at once.
type places struct {
	each int64

	mu       sync.Mutex
	byCaller map[Caller]*callersPlaces
}

type callersPlaces struct {
	*semaphore.Weighted
	calls int // that have one or wait
}

// of returns a caller's places, which are forgotten once all its calls have left.
func (p *places) of(caller Caller) (_ *semaphore.Weighted, leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.byCaller[caller]
	if own == nil {
		own = &callersPlaces{Weighted: semaphore.NewWeighted(p.each)}
		p.byCaller[caller] = own
	}
	own.calls++
	return own.Weighted, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if own.calls--; own.calls == 0 {
			delete(p.byCaller, caller)
		}
	}
}
