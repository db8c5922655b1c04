package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// limitTransfers ends a call whose client stalls or crawls in the middle of a request or a reply. The server's own timeouts
// cannot, since they would also cut off calls that wait for the network, and those on a slow line.
//
// Setting a deadline fails only on a broken connection, which the next read or write tells of.
func limitTransfers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		if r.ProtoMajor > 1 && r.ContentLength != 0 {
			body := &sharingBody{ReadCloser: r.Body, arrived: r.Context().Value(arrivedKey{}).(*atomic.Int64)}
			if r.URL.Path != harborlinev1connect.GatewayServiceStreamProcedure {
				body.watch(control)
				defer body.unwatch()
			}
			r = r.WithContext(r.Context())
			r.Body = body
		} else if r.ContentLength != 0 {
			body := &timedBody{ReadCloser: r.Body, control: control, due: time.Now().Add(transferTimeout)}
			_ = control.SetReadDeadline(body.due)
			r = r.WithContext(r.Context()) // a copy, since the server tells by its own body's type what is left to read
			r.Body = body
		}
		w.Header().Set("X-Accel-Buffering", "no") // or nginx holds a Watch's messages back
		next.ServeHTTP(&timedWriter{ResponseWriter: w, control: control}, r)
	})
}

// timedBody moves its deadline as its bytes come. It sets none at its end, which would cut off the wait for the answer.
type timedBody struct {
	io.ReadCloser
	control *http.ResponseController
	due     time.Time
}

func (b *timedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 && err == nil {
		b.due = frame.Extend(b.due, n)
		_ = b.control.SetReadDeadline(b.due)
	}
	return n, err
}

type arrivedKey struct{}

func connContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(access.ConnContext(ctx, conn), arrivedKey{}, new(atomic.Int64))
}

// sharingBody is timedBody for HTTP/2, where a request may wait for its connection's others. So their bytes move its deadline too.
type sharingBody struct {
	io.ReadCloser
	arrived *atomic.Int64 // of all the connection's requests

	mu    sync.Mutex
	timer *time.Timer // nil once the request has come, or its call has ended
}

func (b *sharingBody) watch(control *http.ResponseController) {
	b.mu.Lock()
	defer b.mu.Unlock()
	seen := b.arrived.Load()
	b.timer = time.AfterFunc(transferTimeout, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		now, more := time.Now(), b.arrived.Load()-seen
		if seen += more; b.timer != nil && more == 0 {
			_ = control.SetReadDeadline(now)
		} else if b.timer != nil {
			b.timer.Reset(frame.Extend(now, int(min(more, maxRequestBytes))).Sub(now))
		}
	})
}

func (b *sharingBody) unwatch() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.timer != nil {
		b.timer.Stop()
		b.timer = nil
	}
}

func (b *sharingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.arrived.Add(int64(n)); err != nil {
		b.unwatch()
	}
	return n, err
}

// timedWriter has a deadline from each reply's first write until its flush, which moves as its bytes leave.
type timedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	due     time.Time // zero between replies
}

func (w *timedWriter) Write(p []byte) (written int, _ error) {
	if w.due.IsZero() {
		w.expectBy(time.Now().Add(frame.MaxStall))
	}
	for chunk := range slices.Chunk(p, frame.ChunkBytes) {
		n, err := w.ResponseWriter.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
		w.expectBy(frame.Extend(w.due, n))
	}
	return written, nil
}

func (w *timedWriter) expectBy(due time.Time) {
	w.due = due
	_ = w.control.SetWriteDeadline(due)
}

func (w *timedWriter) Flush() {
	_ = w.control.Flush()
	w.expectBy(time.Time{})
}

func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
