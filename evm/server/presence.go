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
	proven atomic.Pointer[time.Time] // the follower lacks nothing from before it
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
	p.proven.Store(new(time.Time))
	return p
}

// note takes each span once the follower has it.
func (p *presence) note(span *client.Span) {
	p.last.Store(&progress{span.Until, p.last.Load().outcomes + len(span.Outcomes), time.Now()})
	signal(p.moved)
}

// since also counts a sleep of the machine, which the monotonic clock leaves out.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

// lag is the most that the follower can be behind.
func (p *presence) lag() time.Duration { return since(*p.proven.Load()) }

// lap renews the proof, unless the context ends. It needs a recent span too, since a gateway that is cut off names an old slot as
// the newest.
func (p *presence) lap(ctx context.Context) {
	began := time.Now()
	for goal := p.newest(ctx); ctx.Err() == nil; {
		if last := p.last.Load(); last.until >= goal && since(last.at) < maxLag/2 {
			if last.at.Before(began) {
				began = last.at
			}
			p.proven.Store(&began)
			return
		}
		select {
		case <-p.moved:
		case <-ctx.Done():
		}
	}
}

// await reports whether the follower has reached the present before the context has ended.
func (p *presence) await(ctx context.Context) bool {
	for outcomes := -1; ctx.Err() == nil; {
		p.lap(ctx)
		now := p.last.Load().outcomes
		if quiet := now == outcomes; p.lag() <= maxFirstLag || (quiet && p.lag() < maxLag) { // a quiet chain makes a lap long
			break
		}
		outcomes = now
	}
	return ctx.Err() == nil
}

// keep returns once the follower is not known to be near the present.
func (p *presence) keep(ctx context.Context) {
	for p.lag() < maxLag && ctx.Err() == nil {
		lapsing, cancel := context.WithTimeout(ctx, maxLag-p.lag())
		select {
		case <-time.After(maxFirstLag):
		case <-lapsing.Done():
		}
		p.lap(lapsing)
		cancel()
	}
}
