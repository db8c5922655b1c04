package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"harborline.example/harborline/internal/protocol/refusal"
)

const (
	// drainFor bounds a planned stop. It is longer than a bundle's deadline at the default pace of slots.
	drainFor = 5 * time.Second
	// Closing an idle connection cuts off a call that is just on its way. So callers are first told to close theirs, until no
	// call has come for quietFor, or for lingerFor at most.
	quietFor, lingerFor = 250 * time.Millisecond, 2 * time.Second
	drainCheck          = 5 * time.Millisecond
)

var errStopping = refusal.New(refusal.Unavailable, "the gateway is stopping").After(200 * time.Millisecond)

// Drain takes no more connections, and returns once all that the server has taken is answered, or after drainFor. The
// core must run meanwhile.
func (s *Server) Drain() {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), drainFor)
	defer cancel()
	s.beginDrain()
	s.service.streams.each(func(st *stream) { st.outbox.endWhenAnswered() })
	for time.Since(time.Unix(0, s.service.lastCall.Load())) < quietFor && time.Since(began) < lingerFor && s.guard.Connections() > 0 {
		time.Sleep(drainCheck)
	}
	var both sync.WaitGroup
	for _, server := range []*http.Server{s.secure, s.plain} {
		both.Go(func() { _ = server.Shutdown(ctx) }) // Close ends what is left
	}
	both.Wait()
	for ctx.Err() == nil && s.guard.Connections() > 0 {
		time.Sleep(drainCheck)
	}
}

// noteCalls keeps no connection open for the next call while the gateway stops, or has under a quarter of its room left.
func (s *service) noteCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.lastCall.Store(time.Now().UnixNano())
		if s.draining.Err() != nil || 4*s.guard.Connections() > 3*s.guard.Room().Connections {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}
