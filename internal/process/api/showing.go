package api

import (
	"context"
	"net/http"
	"sync"
)

// awaitShowing waits until a call may make so many bytes of outcomes readable. That lasts until done is called, which its meter does once it writes or ends.
//
// The watchers' budget counts on cores that a busy machine does not give, and there each span that is being shown takes as much of the
// process's time as the core does. So only watchCores long ones are shown at once, and one for each caller.
func (s *service) awaitShowing(ctx context.Context, bytes int, heartbeat func() error) (done func(), _ error) {
	if costOfSpan(bytes, true) <= lightWork {
		return func() {}, nil
	}
	own := callerOf(ctx).Showing
	if _, err := receive(ctx, own, heartbeat); err != nil {
		return nil, err
	}
	if _, err := receive(ctx, s.showing, heartbeat); err != nil {
		own <- struct{}{}
		return nil, err
	}
	done = sync.OnceFunc(func() { own <- struct{}{}; s.showing <- struct{}{} })
	if m, metered := ctx.Value(meterKey{}).(*meter); metered {
		m.shown = done
	}
	return done, nil
}

func newShowing() chan struct{} {
	tokens := make(chan struct{}, watchCores)
	for range watchCores {
		tokens <- struct{}{}
	}
	return tokens
}

// encoded gives back what awaitShowing took, if anything.
func (m *meter) encoded() {
	if m.shown != nil {
		m.shown()
	}
}

// meteredWriter calls encoded before it waits for the client, so that a slow reader holds up no other.
type meteredWriter struct {
	http.ResponseWriter
	meter *meter
}

func (w meteredWriter) Write(p []byte) (int, error) {
	w.meter.encoded()
	return w.ResponseWriter.Write(p)
}

func (w meteredWriter) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
}

func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
