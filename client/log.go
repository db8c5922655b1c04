package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// logReadsAtOnce bounds the calls for pages and sections.
	logReadsAtOnce = 16
	// longestLogCall bounds a call whose reply keeps arriving, as Timeout does.
	longestLogCall = time.Hour
)

// logCache shares what is read of one era's log among all the bundles that need it.
type logCache struct {
	network    *Network
	era        Hash
	caller     *caller
	pageReads  singleflight.Group
	turns      chan struct{}
	unfinished proof.Unfinished

	mu       sync.Mutex
	pages    proof.Pages
	sections map[sectionKey]*sectionRead
	bytes    int
	shed     *Error // the last refusal of that kind, and its time
	shedAt   time.Time
}

func newLogCache(n *Network, c *caller) *logCache {
	return &logCache{
		network: n, era: n.Era(), caller: c, turns: make(chan struct{}, logReadsAtOnce),
		sections: map[sectionKey]*sectionRead{},
	}
}

// settle reads what an ending needs of the log, from where an earlier call has left off.
func (c *logCache) settle(ctx context.Context, e *proof.Ending) (*proof.Abort, error) {
	if !e.NeedsLog() {
		return e.Settle(nil)
	}
	if e.Era != c.era {
		return nil, wire.ErrOtherEra
	}
	c.unfinished.Resume(e, time.Now())
	abort, err := e.Settle(c.reader(ctx))
	if c.network.Era() != c.era { // it may have read pages of two logs
		return nil, wire.ErrOtherEra
	}
	if _, unread := errors.AsType[*Error](err); unread || (err != nil && ctx.Err() != nil) {
		c.unfinished.Keep(e, time.Now())
	} else {
		c.unfinished.Forget(e)
	}
	return abort, err
}

// logReader is a proof.Log, for one ending.
type logReader struct {
	ctx   context.Context
	cache *logCache
	ahead pagesAhead
}

func (c *logCache) reader(ctx context.Context) *logReader { return &logReader{ctx: ctx, cache: c} }

// turn waits until there is room for a call, and returns the function that gives it back.
func (c *logCache) turn() (end func()) {
	c.turns <- struct{}{}
	return func() { <-c.turns }
}

// logShed is the failure of a read that gateways had no room for, and that none refused for good.
type logShed struct{ wait time.Duration }

func (logShed) Error() string { return "the gateways have no room for a read of the log" }

// askForLog gets a part of the log. A slow call stays open, since the line may be what is slow. It passes no refusal on, which
// would seem to be about the submission.
func askForLog[T any](cache *logCache, slot Slot, try unaryCall[T]) (T, error) {
	c, ctx, links := cache.caller, cache.caller.ctx, cache.caller.dispatcher.fleet().links
	var shed atomic.Pointer[Error]
	var denied atomic.Bool
	home := links[slot/wire.MaxFoundSlices%Slot(len(links))]
	value, err := callWithin(ctx, c, route{home: home}, &failover{distrustful: true}, longestLogCall,
		func(ctx context.Context, l *link) (T, error) {
			ctx, hangUp := context.WithCancel(ctx)
			defer hangUp()
			ctx, wait := newReplyWait(ctx, hangUp, c.dispatcher.allowFor(l, callPatience), longestLogCall)
			defer wait.timer.Stop()
			value, e := try.at(ctx, l)
			switch {
			case e == nil:
				return value, nil
			case e.Code == CodeUnverified:
				return value, e
			case e.final():
				denied.Store(true)
			case e.shed():
				shed.Store(e)
				cache.noteShed(e)
			}
			return value, newError(CodeUnavailable, "the log cannot be read: %v", e).after(e.RetryAfter)
		})
	if err != nil && shed.Load() != nil && !denied.Load() && ctx.Err() == nil {
		return value, logShed{backoff(maxDoublings, min(shed.Load().RetryAfter, maxRetryAfter))}
	}
	return value, err
}

// patiently repeats a read while it is shed. Giving up would begin the whole reading again, and add to the load.
func patiently[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		value, err := read()
		shed, ok := errors.AsType[logShed](err)
		if !ok {
			return value, err
		}
		select {
		case <-time.After(shed.wait):
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

func (c *logCache) noteShed(e *Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shed, c.shedAt = e, time.Now()
}

// tooLong is the error of a call that has used up its time on reading the log.
func (c *logCache) tooLong(timeout time.Duration) *Error {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := newError(CodeTimeout, "the proof from the log could not be read within %v", timeout)
	if c.shed != nil && time.Since(c.shedAt) < timeout {
		e.Message += ", since gateways refused some of the reads: " + c.shed.Error()
	}
	return e.after(firstBackoff)
}
