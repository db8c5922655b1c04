package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
)

// connection keeps a stream to one gateway open while it is needed. One goroutine connects and receives, and another sends.
type connection struct {
	link       *link
	dispatcher *dispatcher
	registry   *registry
	replies    replies
}

// run returns once the link is retired, or the client closes.
func (c *connection) run() {
	l, tried := c.link, sync.OnceFunc(func() { close(c.link.tried) })
	wasGreeted := false
	for failures, missed := 0, 0; ; failures++ {
		select {
		case <-l.wanted:
		case <-l.ctx.Done():
		}
		began := time.Now()
		err := c.serve(missed, tried)
		greeted := l.socket.Swap(nil) != nil
		worked := greeted && time.Since(began) > reconnectAfter
		if worked || (greeted && !wasGreeted) { // the dials that failed in an outage say nothing of a gateway that is back
			failures = 0
		} else if !greeted && errors.Is(err, errSilent) {
			missed++
		}
		if wasGreeted = greeted; errors.Is(err, errUnused) {
			failures = 0
			continue
		}
		answersCalls := refusalIn(err) != nil || errors.Is(err, frame.ErrNoUpgrade)
		c.dispatcher.disconnected(l, err, answersCalls)
		if tried(); !answersCalls {
			l.closeIdleConnections()
		}
		if worked && !answersCalls {
			c.dispatcher.reopening(l)
			continue
		}
		select {
		case <-time.After(backoff(failures, 0) / 2):
			c.dispatcher.giveUpOn(l)
		case <-l.ctx.Done():
			return
		}
	}
}

// serve runs one stream, and returns why it ended. It holds requests back until the gateway has answered a ping, so
// that those meant for a dead gateway are known not to have been sent.
func (c *connection) serve(missed int, greeted func()) error {
	l := c.link
	ctx, hangUp := context.WithCancelCause(l.ctx)
	defer hangUp(nil)
	greeting := awaitGreeting(l, missed, c.dispatcher.reachedAny, func() { hangUp(errSilent) })
	defer greeting.end()
	socket, err := l.openStream(ctx, greeting.dial)
	if err != nil {
		hangUp(err)
		return context.Cause(ctx)
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	defer socket.Break()
	_ = socket.Send(&frame.Request{Ping: c.dispatcher.connecting(l, hangUp), WantsRegistry: true}) // Receive tells of a failure
	c.replies.finalHeader = nil
	for first := true; err == nil; first = false {
		var reply frame.Reply
		err = socket.Receive(frame.MaxReplyBytes, nil,
			func(message []byte) error { return codec.Decode(message, &reply) })
		l.whole.Store(socket.Received())
		if err == nil && reply.End != nil {
			err = fromFrame(reply.End)
		}
		if err == nil {
			greeting.end()
			err = c.handle(ctx, &reply)
		}
		if err == nil && first {
			logTime := sightingOf(reply.FinalHeader)
			if _, err = c.checkClock(logTime); err != nil {
				break
			}
			l.socket.Store(socket)
			greeted()
			sending.Go(func() { hangUp(c.send(ctx, socket, logTime)) })
		}
	}
	hangUp(err)
	return context.Cause(ctx)
}

func (c *connection) handle(ctx context.Context, reply *frame.Reply) error {
	c.link.handling.Store(true)
	defer c.link.handling.Store(false)
	err := c.registry.keepUp(ctx, c.link, reply.Changes, reply.Registry)
	if err == nil && c.replies.finalHeader == nil && len(reply.FinalHeader) > 0 { // a stream lives in one era
		err = c.registry.followHeader(ctx, c.link, reply.FinalHeader)
	}
	if err == nil {
		c.replies.handle(reply)
	}
	return err
}

// checkClock fails if no answer on the stream could be verified.
func (c *connection) checkClock(logTime sighting) (clocks, error) {
	now := c.dispatcher.jumps.read()
	if e := logTime.checkLead(now, c.dispatcher.jumps.since(now)); e != nil {
		return now, e
	}
	return now, nil
}

// send writes until the stream fails, or this machine's clock is too far ahead.
func (c *connection) send(ctx context.Context, socket *frame.Socket, logTime sighting) error {
	var f frame.Request
	look := time.NewTicker(unusedFor)
	defer look.Stop()
	for {
		c.link.pacer.Begin()
		now, err := c.checkClock(logTime)
		if err != nil {
			return err
		}
		jumped := logTime.checkLead(now, 0)
		busy, more := c.dispatcher.fill(c.link, &f, jumped)
		if len(f.Submits) > 0 && jumped == nil {
			c.dispatcher.jumps.noteSent(now)
		}
		requests := len(f.Submits) + len(f.Reads) + len(f.Cancels)
		if requests+len(f.Watches)+len(f.Credits) > 0 || f.Ping != 0 {
			if err := socket.Send(&f); err != nil {
				return err
			}
		}
		if more {
			continue
		}
		if busy && requests > 0 {
			c.link.pacer.Pause(len(c.dispatcher.fleet().usual()))
		}
		if err := c.awaitWork(ctx, look.C); err != nil {
			return err
		}
	}
}

func (c *connection) awaitWork(ctx context.Context, look <-chan time.Time) error {
	for {
		select {
		case <-c.link.woken:
			return nil
		case <-look:
			if c.dispatcher.closeIfUnused(c.link) {
				return errUnused
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// reopening has requests wait for the stream that replaces one which has worked, unless another gateway is in a better condition.
// A broken connection says nothing of the gateway, and on a slow line the next takes longer than a request's retries last.
func (d *dispatcher) reopening(l *link) {
	now := d.lock()
	defer d.unlock()
	if l.connected = true; !l.resting { // it may have failed as it was being closed
		l.isSilent, l.quiet = true, max(l.quiet, reconnectAfter)
		d.expectSpeech(now)
	}
}
