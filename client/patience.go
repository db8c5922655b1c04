package client

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// replyWait ends a call whose gateway gives no reply in time. A reply that is still arriving gets longer.
type replyWait struct {
	limit, longest time.Duration // the second is for a reply that is arriving
	timer          *time.Timer
	began          atomic.Pointer[time.Time]
	arriving       atomic.Bool // bytes have come since the last whole message, and since the last look
	cutShort       atomic.Bool // it ended a reply that was arriving
}

type arrivingKey struct{}

// onBytes returns a context whose calls tell of each piece of a reply.
func onBytes(ctx context.Context, note func(bytes int)) context.Context {
	if outer, ok := ctx.Value(arrivingKey{}).(func(int)); ok {
		return context.WithValue(ctx, arrivingKey{}, func(bytes int) { outer(bytes); note(bytes) })
	}
	return context.WithValue(ctx, arrivingKey{}, note)
}

// newReplyWait returns the context for the call, which it ends with hangUp.
func newReplyWait(ctx context.Context, hangUp func(), limit, longest time.Duration) (context.Context, *replyWait) {
	w := &replyWait{limit: limit, longest: longest}
	w.timer = time.AfterFunc(time.Hour, func() {
		if w.arriving.Swap(false) {
			if w.waited() < w.longest {
				w.timer.Reset(w.limit)
				return
			}
			w.cutShort.Store(true)
		}
		hangUp()
	})
	w.start(limit)
	return onBytes(ctx, func(int) { w.arriving.Store(true) }), w
}

// start begins the wait for a reply, with its first look after so long.
func (w *replyWait) start(limit time.Duration) {
	w.began.Store(new(time.Now()))
	w.timer.Reset(limit)
}

func (w *replyWait) waited() time.Duration { return time.Since(*w.began.Load()) }

// notedBytes is the most that one read waits for. A read of a chunked body returns only once it is full, or the chunk ends.
const notedBytes = 4 << 10

// notingBody tells of a reply's bytes.
type notingBody struct {
	io.ReadCloser
	note func(bytes int)
}

func (b notingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), notedBytes)])
	if n > 0 {
		b.note(n)
	}
	return n, err
}
