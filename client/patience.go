package client

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// spanWait ends a Watch whose gateway gives no span in time. A span that is still arriving gets longer.
type spanWait struct {
	limit, longest time.Duration // the second is for a span that is arriving
	timer          *time.Timer
	began          atomic.Pointer[time.Time]
	arriving       atomic.Bool // bytes have come since the last whole message, and since the last look
	cutShort       atomic.Bool // it ended a span that was arriving
}

type arrivingKey struct{}

// onBytes returns a context whose calls tell of each piece of a reply.
func onBytes(ctx context.Context, note func(bytes int)) context.Context {
	return context.WithValue(ctx, arrivingKey{}, note)
}

// newSpanWait returns the context for the call, which it ends with hangUp.
func newSpanWait(ctx context.Context, hangUp func(), limit, longest time.Duration) (context.Context, *spanWait) {
	w := &spanWait{limit: limit, longest: longest}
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

// start begins the wait for a span, with its first look after so long.
func (w *spanWait) start(limit time.Duration) {
	w.began.Store(new(time.Now()))
	w.timer.Reset(limit)
}

func (w *spanWait) waited() time.Duration { return time.Since(*w.began.Load()) }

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
