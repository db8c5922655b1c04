package watch

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/wire"
)

const (
	// A feed keeps its spans long enough for the watchers of a gateway that has just failed, whose cursors are up to
	// progressEvery old, and within keptBytes.
	keptFor, keptBytes = 2 * progressEvery, 32 << 20
	// mostBehind bounds a chain's watches whose outcomes are being read. It is half of what an executor queues for a gateway,
	// which leaves room for the feed and for pages of history.
	mostBehind = 32
	// feedPause follows a refusal.
	feedPause = 200 * time.Millisecond
)

// feed follows one chain for all its watches.
type feed struct {
	*Hub
	chain   wire.ChainID
	stop    context.CancelFunc
	watches int           // under the hub's mutex
	behind  chan struct{} // has a token for each watch whose outcomes are being read

	mu     sync.Mutex // also guards each watch while it is parked
	spans  []*span    // oldest first, and without gaps up to next
	next   position
	signer *wire.Committee // of the spans
	byKey  map[key]map[*watch]struct{}
}

func startFeed(h *Hub, chain wire.ChainID, from wire.Slot) *feed {
	ctx, stop := context.WithCancel(context.Background())
	f := &feed{
		Hub: h, chain: chain, stop: stop, behind: make(chan struct{}, mostBehind), next: position{slot: from},
		signer: h.network.Executors(chain), byKey: map[key]map[*watch]struct{}{},
	}
	go f.follow(ctx, f.next)
	return f
}

// follow outlasts any refusal. Meanwhile its watchers get nothing, and so turn to another gateway.
func (f *feed) follow(ctx context.Context, next position) {
	for ctx.Err() == nil {
		reply, err := f.source.Span(ctx, gateway.SpanRequest{Chain: f.chain, From: next.slot, Page: next.page})
		if err != nil {
			select {
			case <-time.After(feedPause):
			case <-ctx.Done():
			}
			continue
		}
		s := newSpan(reply)
		f.publish(s)
		next = s.end()
	}
}

// publish keeps the next span, and wakes the watches that it may have something for.
func (f *feed) publish(s *span) {
	index := s.index()
	f.mu.Lock()
	defer f.mu.Unlock()
	wake := func(k key) {
		for w := range f.byKey[k] {
			if w.parked && w.next.before(s.end()) {
				f.unpark(w)
			}
		}
	}
	wake(keyOfAll)
	for i, e := range index {
		if i == 0 || e.key() != index[i-1].key() {
			wake(e.key())
		}
	}
	f.forgetOld(s.came)
	if len(f.spans) > 0 {
		s.offset = f.spans[len(f.spans)-1].offset + len(s.data)
	}
	f.spans, f.next = append(f.spans, s), s.end()
}

// forgetOld also drops all that executors signed before one of them was replaced, which clients would no longer believe.
func (f *feed) forgetOld(now time.Time) {
	if signer := f.network.Executors(f.chain); signer != f.signer {
		f.signer, f.spans = signer, nil
	}
	old := slices.IndexFunc(f.spans, func(s *span) bool {
		return now.Sub(s.came) < keptFor && f.spans[len(f.spans)-1].offset-s.offset < keptBytes
	})
	if old < 0 {
		old = len(f.spans)
	}
	clear(f.spans[:old])
	f.spans = f.spans[old:]
}

// unpark is called with mu held. The spans that came while the watch was parked had nothing for it.
func (f *feed) unpark(w *watch) {
	if !w.parked {
		return
	}
	if w.parked = false; w.next.before(f.next) {
		w.next = f.next
	}
	go w.run()
}

// wake follows a watch's timer.
func (f *feed) wake(w *watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !w.parked && w.ctx.Err() == nil { // it may be about to be
		w.timer.Reset(lookAgain)
	}
	f.unpark(w)
}

// standing is where a watch is in relation to its feed.
type standing int

const (
	behind standing = iota // the feed no longer has its next span
	inside
	caughtUp
	parked
)

// find returns the next span of a watch that is inside the feed. One that has caught up is parked if it may be.
func (f *feed) find(w *watch, mayPark bool) (*span, standing) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !w.next.before(f.next) {
		if w.parked = mayPark; mayPark {
			return nil, parked
		}
		return nil, caughtUp
	}
	at := sort.Search(len(f.spans), func(i int) bool { return w.next.before(f.spans[i].end()) })
	if at == len(f.spans) || !f.spans[at].statement.Continues(w.next.slot, w.next.page) || f.signer != f.network.Executors(f.chain) {
		return nil, behind
	}
	if w.filter.KeepsAll() && len(f.spans)-at > mostSingleSpans {
		return nil, behind
	}
	return f.spans[at], inside
}

func (f *feed) add(w *watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, k := range w.keys {
		if f.byKey[k] == nil {
			f.byKey[k] = map[*watch]struct{}{}
		}
		f.byKey[k][w] = struct{}{}
	}
}

func (f *feed) remove(w *watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, k := range w.keys {
		if delete(f.byKey[k], w); len(f.byKey[k]) == 0 {
			delete(f.byKey, k)
		}
	}
}
