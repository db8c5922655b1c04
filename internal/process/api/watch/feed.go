package watch

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A feed keeps its spans long enough for the watchers of a gateway that has just failed, whose cursors are up to
	// frame.ProgressEvery old, and within keptBytes.
	keptFor, keptBytes = 2 * frame.ProgressEvery, 32 << 20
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
	taken   wire.Slot // of the chain's last takeback, as the feed began
	stop    context.CancelFunc
	watches int           // under the hub's mutex
	behind  chan struct{} // has a token for each watch whose outcomes are being read

	mu     sync.Mutex // also guards each watch while it is parked
	spans  []*span    // oldest first, and without gaps up to next
	next   position
	signer *wire.Committee // of the spans
	byKey  map[key][]*Watch
}

func startFeed(h *Hub, chain wire.ChainID, from wire.Slot) *feed {
	ctx, stop := context.WithCancel(context.Background())
	f := &feed{
		Hub: h, chain: chain, stop: stop, behind: make(chan struct{}, mostBehind), next: position{slot: from},
		signer: h.network.Executors(chain), taken: h.network.Takebacks(chain).Through(), byKey: map[key][]*Watch{},
	}
	go f.follow(ctx, f.next)
	return f
}

// void reports whether the chain may have taken back some of the feed's spans. Its watches then end, and new ones get another feed.
func (f *feed) void() bool { return f.network.Takebacks(f.chain).Through() != f.taken }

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
		for _, w := range f.byKey[k] {
			if w.parked && w.next.before(s.end()) {
				w.skipTo(f.next)
				w.unpark()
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

// standing is where a watch is in relation to its feed.
type standing int

const (
	behind standing = iota // the feed no longer has its next span
	inside
	owing // it is to tell its watcher of its progress
	parked
)

// find returns the next span of a watch that is inside the feed. One that has caught up is parked.
func (f *feed) find(w *Watch) (*span, standing) {
	f.mu.Lock()
	defer f.mu.Unlock()
	caughtUp := !w.next.before(f.next)
	owed := w.owed || (caughtUp && !w.live)
	if w.owed, w.live = false, w.live || caughtUp; owed && w.told.before(w.next) {
		return nil, owing
	} else if caughtUp {
		w.parked, w.interrupt = w.interrupt != nil, nil
		return nil, parked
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

func (f *feed) add(w *Watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range w.keys {
		k := &w.keys[i]
		k.at, f.byKey[k.key] = uint32(len(f.byKey[k.key])), append(f.byKey[k.key], w)
	}
	w.unpark()
}

func (f *feed) remove(w *Watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, k := range w.keys {
		list := f.byKey[k.key]
		last := list[len(list)-1]
		list[k.at] = last
		last.keys[slices.IndexFunc(last.keys, func(own filing) bool { return own.key == k.key })].at = k.at
		if f.byKey[k.key] = slices.Delete(list, len(list)-1, len(list)); len(list) == 1 {
			delete(f.byKey, k.key)
		}
	}
	if w.interrupt != nil {
		w.interrupt()
	}
	w.parked, w.interrupt = false, nil
}
