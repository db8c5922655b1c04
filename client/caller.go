package client

import (
	"context"
	"errors"
	"time"
)

// callPatience is how long a gateway that keeps its heartbeat may take over a unary call, while others are untried.
const callPatience = 15 * time.Second

// caller makes the calls that do not go over a stream.
type caller struct {
	ctx        context.Context // ends with the client
	dispatcher *dispatcher
	registry   *registry
}

// unaryCall is one attempt. It returns an *Error, or the error of the call itself. As a spare it runs beside other attempts,
// and may outlive the call, so it must use nothing that the caller changes afterwards.
type unaryCall[T any] func(ctx context.Context, l *link) (T, error)

func (try unaryCall[T]) at(ctx context.Context, l *link) (T, *Error) {
	value, err := try(ctx, l)
	own, ok := errors.AsType[*Error](err)
	if err != nil && !ok {
		own = fromCall(err)
	}
	return value, own
}

// call makes a unary call, with the failover and the retries of any other request.
func call[T any](ctx context.Context, c *caller, r route, try unaryCall[T]) (T, error) {
	return callWithin(ctx, c, r, new(failover), callPatience, try)
}

// callWithin is call with a failover's settings, and the patience for a gateway that is near.
func callWithin[T any](
	ctx context.Context, c *caller, r route, f *failover, patience time.Duration, try unaryCall[T],
) (value T, _ error) {
	d := c.dispatcher
	deadline := time.Now().Add(d.options.Timeout)
	if !f.persistent {
		f.endsAt = deadline
	}
	err := c.pursue(ctx, r, f, func(ctx context.Context, l *link) (e *Error) {
		limit := time.Until(deadline)
		if f.persistent { // it outlasts Timeout
			limit = d.options.Timeout
		}
		last := f.lastResort(len(d.fleet().links))
		if !last && !f.persistent && patience < longestLogCall { // beside such a call, the others are asked meanwhile
			limit = halfOf(ctx, limit)
		}
		if !last || f.distrustful { // the last resort may be on a slow link
			limit = min(limit, d.allowFor(l, patience)<<min(f.retries, maxDoublings))
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		end := d.beginCall(l, openCall{cancel, f})
		value, e = withSpares(ctx, d, r, l, try)
		if lost := end(); lost != nil && e != nil && e.ofGateway() && ctx.Err() != nil {
			return unreachable(lost) // the call was cut short for that reason
		}
		return e
	})
	return value, err
}

// halfOf leaves the next gateway half of the time that is left, also by the context's deadline.
func halfOf(ctx context.Context, left time.Duration) time.Duration {
	if deadline, limited := ctx.Deadline(); limited {
		left = min(left, time.Until(deadline))
	}
	return left / 2
}

// pursue makes attempts until one returns nil, or the failover gives up.
func (c *caller) pursue(ctx context.Context, r route, f *failover, try func(context.Context, *link) *Error) error {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	for {
		l, had := c.dispatcher.chooseForCall(r, f), c.registry.network.Registry()
		e := try(limited, l)
		switch {
		case e == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case c.ctx.Err() != nil:
			return errClosed()
		case e.Code == CodeUnverified:
			if e = c.registry.explain(limited, l, had, e); e == nil {
				continue
			}
		}
		wait, last := c.dispatcher.afterCall(l, r, f, e)
		switch left := time.Until(f.endsAt); {
		case last != nil:
			return last
		case wait == 0 || f.endsAt.IsZero():
		case left <= 0:
			return newError(CodeTimeout, "no answer within %v: %s", c.dispatcher.options.Timeout, e.Message).after(firstBackoff)
		case left <= wait:
			return e
		}
		if wait > 0 { // in simulated time, a timer that is already due can crash the race detector
			outlasts(limited, wait)
		}
	}
}

// chooseForCall returns the best gateway from f.rank on. One with no stream may still take calls.
func (d *dispatcher) chooseForCall(r route, f *failover) *link {
	now := d.lock()
	defer d.unlock()
	l, rank := d.fleet().choose(r, f.rank, now)
	if f.hop = nil; l == nil || len(f.words) > 0 { // a word counts for one gateway only, so each must have its turn
		return d.fleet().choice(r, f.rank)
	}
	f.rank = rank
	return l
}

// beginCall has a call cancelled if the client leaves its gateway. At its end it tells why the stream is lost, if it is.
func (d *dispatcher) beginCall(l *link, call openCall) (end func() (lost error)) {
	now := d.lock()
	defer d.unlock()
	tag := d.newTag()
	l.calls[tag] = call
	d.use(l, now)
	d.expectSpeech(now)
	return func() error {
		d.lock()
		defer d.unlock()
		delete(l.calls, tag)
		return l.lost()
	}
}

func (d *dispatcher) afterCall(l *link, r route, f *failover, e *Error) (wait time.Duration, last *Error) {
	now := d.lock()
	defer d.unlock()
	l.blame(e, now)
	return d.afterFailure(l, f, d.prospects(r, false), e, now)
}

// allowFor lengthens a wait by what a gateway's distance adds to it.
func (d *dispatcher) allowFor(l *link, wait time.Duration) time.Duration {
	d.lock()
	defer d.unlock()
	return wait + patientTrips*l.roundTrip.Mean() + l.slack
}

// streamFailure waits for the first try to open a gateway's stream, and returns why it has none now, or nil.
func (d *dispatcher) streamFailure(ctx context.Context, l *link) error {
	d.lock()
	l.open()
	d.unlock()
	select {
	case <-l.tried:
	case <-ctx.Done():
		return errSilent
	}
	d.lock()
	defer d.unlock()
	return l.lost()
}
