package api

import (
	"net/http"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// allowBrowsers lets pages of any origin call the API. That is safe because a browser adds neither a
// signature nor an API key by itself.
func allowBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Expose-Headers", "*")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		h.Set("Access-Control-Allow-Methods", "GET, POST")
		h.Set("Access-Control-Allow-Headers", "*, Authorization") // the wildcard leaves that one out
		h.Set("Access-Control-Max-Age", "7200")
		w.WriteHeader(http.StatusNoContent)
	})
}

// full counts a limit that was met, and returns the refusal for it.
func (s *service) full(limit string) *refusal.Error {
	s.metrics.limited.WithLabelValues(limit).Inc()
	return refusal.New(refusal.Overloaded, "the gateway has reached its limit of %s",
		limit).After(100 * time.Millisecond)
}

func (s *service) limitCalls(next http.Handler) http.Handler {
	calls, errorWriter := make(chan struct{}, maxCalls), connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case calls <- struct{}{}:
			s.metrics.calls.Inc()
			defer func() { <-calls; s.metrics.calls.Dec() }()
			next.ServeHTTP(w, r)
		default:
			_ = errorWriter.Write(w, r, connectError(s.full("calls"))) // it fails only if the client has gone
		}
	})
}

// limitTransfers ends a call whose client stalls in the middle of a request or a reply. The server's own timeouts
// cannot, since they would also cut off calls that wait for the network.
func limitTransfers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		stream := r.ProtoMajor > 1 && r.URL.Path == harborlinev1connect.GatewayServiceStreamProcedure
		if !stream && r.ContentLength != 0 {
			_ = control.SetReadDeadline(time.Now().Add(transferTimeout)) // a broken connection fails the read
		}
		next.ServeHTTP(&timedWriter{ResponseWriter: w, control: control}, r)
	})
}

// timedWriter has a deadline from each reply's first write until its flush. It drops the errors of a broken
// connection, which the next write returns.
type timedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	armed   bool
}

func (w *timedWriter) Write(p []byte) (int, error) {
	if !w.armed {
		w.armed = true
		_ = w.control.SetWriteDeadline(time.Now().Add(transferTimeout))
	}
	return w.ResponseWriter.Write(p)
}

func (w *timedWriter) Flush() {
	_ = w.control.Flush()
	w.armed = false
	_ = w.control.SetWriteDeadline(time.Time{})
}
