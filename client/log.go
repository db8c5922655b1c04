package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/wire"
)

const (
	// logReadsAtOnce bounds the calls for pages and sections.
	logReadsAtOnce = 16
	// logPatience is how long one gateway may take over either.
	logPatience = 2 * time.Second
)

// logCache shares what is read of the log among all the bundles that need it.
type logCache struct {
	network   *Network
	caller    *caller
	pageReads singleflight.Group
	turns     chan struct{}

	mu       sync.Mutex
	pages    proof.Pages
	sections map[sectionKey]*sectionRead
	bytes    int
	shed     *Error // the last refusal of that kind, and its time
	shedAt   time.Time
}

func newLogCache(n *Network, c *caller) *logCache {
	return &logCache{network: n, caller: c, turns: make(chan struct{}, logReadsAtOnce), sections: map[sectionKey]*sectionRead{}}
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

// askForLog calls the gateways in turn for a part of the log. It passes no refusal on, which would seem to be about the submission.
func askForLog[T any](cache *logCache, slot Slot, try unaryCall[T]) (T, error) {
	c := cache.caller
	links := c.dispatcher.fleet().links
	home := links[slot/wire.MaxFoundSlices%Slot(len(links))]
	var shed *Error
	denied := false
	// No gateway is to keep the log from the client, by a refusal or a delay.
	value, err := callWithin(c.ctx, c, route{home: home}, &failover{distrustful: true}, logPatience,
		func(ctx context.Context, l *link) (T, error) {
			value, e := try.at(ctx, l)
			switch {
			case e == nil:
				return value, nil
			case e.Code == CodeUnverified:
				return value, e
			case e.final():
				denied = true
			case e.shed():
				shed = e
				cache.noteShed(e)
			}
			return value, newError(CodeUnavailable, "the log cannot be read: %v", e).after(e.RetryAfter)
		})
	if err != nil && shed != nil && !denied && c.ctx.Err() == nil {
		return value, logShed{backoff(maxDoublings, min(shed.RetryAfter, maxRetryAfter))}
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
