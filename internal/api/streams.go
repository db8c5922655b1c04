package api

import (
	"context"
	"slices"
	"sync"

	"harborline.example/harborline/internal/api/access"
	"harborline.example/harborline/internal/refusal"
)

// streams shares the room for streams and Watches among callers. When it is full, a caller gets a place at the cost of
// the one who has most. So it takes as many callers as there are places to keep a newcomer out.
type streams struct {
	metrics *metrics

	mu    sync.Mutex
	held  map[*access.Caller][]*place // oldest first
	count int
}

type place struct{ end context.CancelCauseFunc }

// open takes a place. The context ends when the place is given up, by end or for another caller.
func (s *streams) open(
	ctx context.Context, caller *access.Caller,
) (_ context.Context, end context.CancelCauseFunc, _ *refusal.Error) {
	if no := caller.Streams.Take(); no != nil {
		return nil, nil, no
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == maxStreams && !s.makeRoomFor(caller) {
		caller.Streams.Free()
		return nil, nil, s.metrics.full("streams")
	}
	ctx, end = context.WithCancelCause(ctx)
	p := &place{end}
	s.held[caller] = append(s.held[caller], p)
	s.count++
	s.metrics.streams.Inc()
	context.AfterFunc(ctx, func() {
		caller.Streams.Free()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(caller, p)
	})
	return ctx, end, nil
}

// makeRoomFor ends the newest stream of the caller who has most, unless that would leave it fewer than the newcomer.
func (s *streams) makeRoomFor(newcomer *access.Caller) bool {
	richest := newcomer
	for caller, places := range s.held {
		if len(places) > len(s.held[richest]) {
			richest = caller
		}
	}
	places := s.held[richest]
	if len(places) <= len(s.held[newcomer])+1 {
		return false
	}
	newest := places[len(places)-1]
	newest.end(s.metrics.full("streams"))
	s.remove(richest, newest)
	return true
}

func (s *streams) remove(caller *access.Caller, p *place) {
	at := slices.Index(s.held[caller], p)
	if at < 0 {
		return
	}
	if s.held[caller] = slices.Delete(s.held[caller], at, at+1); len(s.held[caller]) == 0 {
		delete(s.held, caller)
	}
	s.count--
	s.metrics.streams.Dec()
}
