package api

import (
	"container/list"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/protocol/refusal"
)

// streams shares the room for streams and Watches among callers. When it is full, a caller gets a place at the cost of
// the one who has most. So it takes as many callers as there are places to keep a newcomer out.
type streams struct {
	metrics *metrics
	limit   func() int // that of connections, of which HTTP/2 needs few for many streams

	mu      sync.Mutex
	held    map[*access.Caller]*list.List // of the functions that end them, oldest first
	count   int
	running map[*stream]struct{}
}

func newStreams(m *metrics, limit func() int) *streams {
	return &streams{metrics: m, limit: limit, held: map[*access.Caller]*list.List{}, running: map[*stream]struct{}{}}
}

// open takes a place. The context ends when the place is given up, by end or for another caller.
func (s *streams) open(ctx context.Context, caller *access.Caller) (_ context.Context, end func(), _ *refusal.Error) {
	if no := caller.Streams.Take(); no != nil {
		return nil, nil, no
	}
	limit := s.limit()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count >= limit && !s.makeRoomFor(caller) {
		caller.Streams.Free()
		return nil, nil, s.metrics.full("streams")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	if s.held[caller] == nil {
		s.held[caller] = list.New()
	}
	place := s.held[caller].PushBack(cancel)
	s.count++
	s.metrics.streams.Inc()
	return ctx, func() {
		cancel(nil)
		caller.Streams.Free()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(caller, place)
	}, nil
}

// makeRoomFor ends the newest stream of the caller who has most, unless that would leave it fewer than the newcomer.
func (s *streams) makeRoomFor(newcomer *access.Caller) bool {
	var richest *access.Caller
	most := 1
	if own := s.held[newcomer]; own != nil {
		most += own.Len()
	}
	for caller, places := range s.held {
		if places.Len() > most {
			richest, most = caller, places.Len()
		}
	}
	if richest == nil {
		return false
	}
	newest := s.held[richest].Back()
	newest.Value.(context.CancelCauseFunc)(s.metrics.full("streams"))
	s.remove(richest, newest)
	return true
}

func (s *streams) remove(caller *access.Caller, place *list.Element) {
	if place.Value == nil {
		return
	}
	if s.held[caller].Remove(place); s.held[caller].Len() == 0 {
		delete(s.held, caller)
	}
	place.Value = nil
	s.count--
	s.metrics.streams.Dec()
}

func (s *streams) add(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running[st] = struct{}{}
}

func (s *streams) forget(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.running, st)
}

// A wave of so many streams is woken each millisecond, so that their writers leave the core its turns.
const waveStreams = 32

// each calls wake for every stream that is running.
func (s *streams) each(wake func(*stream)) {
	s.mu.Lock()
	all := slices.Collect(maps.Keys(s.running))
	s.mu.Unlock()
	for i, st := range all {
		if wake(st); i%waveStreams == waveStreams-1 {
			time.Sleep(time.Millisecond)
		}
	}
}

// registryCheck is how soon idle streams are told of a change to the registry.
const registryCheck = 250 * time.Millisecond

// followRegistry tells idle streams of each change, and leaves new nodes their descriptors. It runs until ctx ends.
func (s *service) followRegistry(ctx context.Context) {
	told := s.network.Registry().Changes
	for tick := time.Tick(registryCheck); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if changes := s.network.Registry().Changes; changes != told {
			told = changes
			s.guard.SetRoom(s.room())
			s.streams.each(func(st *stream) { st.outbox.poke() })
		}
	}
}
