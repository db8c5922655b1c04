package server

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/harborline/client"
)

// How far behind its chain a server may be when it begins to answer, and later. A quiet chain gives a span only every 5 s.
const maxFirstLag, maxLag = 2 * time.Second, 15 * time.Second

// presence tells whether a follower is at the present. The chain goes on meanwhile, so that takes laps, each to the slot that was the
// newest at its start. After a lap, the follower is as far behind as the lap was long.
type presence struct {
	newest func(context.Context) client.Slot
	last   atomic.Pointer[progress]
	moved  chan struct{}
}

type progress struct {
	until    client.Slot
	outcomes int // in all
	at       time.Time
}

func newPresence(newest func(context.Context) client.Slot) *presence {
	p := &presence{newest: newest, moved: make(chan struct{}, 1)}
	p.last.Store(new(progress))
	return p
}

// note takes each span once the follower has it.
func (p *presence) note(span *client.Span) {
	p.last.Store(&progress{span.Until, p.last.Load().outcomes + len(span.Outcomes), time.Now()})
	signal(p.moved)
}

// lap returns a time before which the follower lacks nothing, unless the context ends. It needs a recent span too, since a gateway
// that is cut off names an old slot as the newest.
func (p *presence) lap(ctx context.Context) time.Time {
	began := time.Now()
	for goal := p.newest(ctx); ctx.Err() == nil; {
		if last := p.last.Load(); last.until >= goal && time.Since(last.at) < maxLag/2 {
			return began.Add(min(last.at.Sub(began), 0))
		}
		select {
		case <-p.moved:
		case <-ctx.Done():
		}
	}
	return time.Time{}
}

// await reports whether the follower has reached the present before the context has ended.
func (p *presence) await(ctx context.Context) bool {
	for outcomes := -1; time.Since(p.lap(ctx)) > maxFirstLag && ctx.Err() == nil; {
		now := p.last.Load().outcomes
		if now == outcomes { // so the lap was long only because the chain is quiet
			break
		}
		outcomes = now
	}
	return ctx.Err() == nil
}

// keep returns once the follower is not known to be near the present.
func (p *presence) keep(ctx context.Context) {
	for proven := time.Now(); time.Since(proven) < maxLag; {
		lapsing, cancel := context.WithDeadline(ctx, proven.Add(maxLag))
		select {
		case <-time.After(maxFirstLag):
		case <-lapsing.Done():
		}
		proven = p.lap(lapsing)
		cancel()
	}
}
