// Package watch gives any number of watchers a chain's outcomes, while the gateway follows that chain once.
//
// Each watched chain has a feed, which keeps its latest spans. A watch that has had them all is parked: it has no goroutine,
// timer or context, and costs nothing until a span has something for it. One that is further behind has its spans read
// for it alone.
package watch

import (
	"context"
	"sync"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// Source is the gateway's core. Its methods wait for their answers, and are safe for concurrent use.
type Source interface {
	// Newest is the newest final slot, or zero before the gateway has one.
	Newest() wire.Slot
	Span(context.Context, gateway.SpanRequest) (*gateway.SpanReply, error)
	Listing(ctx context.Context, caller string, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error)
}

// Request says what to watch.
type Request struct {
	Chain  wire.ChainID
	From   wire.Slot // zero for the next
	Page   uint32
	Filter wire.Filter
}

// Piece takes a watcher on from a slot. Its bytes are shared, and never change.
type Piece struct {
	From wire.Slot
	proof.Piece
}

// Watcher is whom a watch serves. Its methods are called one at a time, and may block.
type Watcher interface {
	// Caller names whose budgets in the core count.
	Caller() string
	// Turn waits until the caller may have a chain's older outcomes read, which lasts until done is called. Short says that they
	// should be few.
	Turn(context.Context, wire.ChainID) (short bool, done func(), _ error)
	// Pay waits for the processor time to search so many bytes of outcomes, and to send so many.
	Pay(ctx context.Context, searched, sent int) error
	// Deliver returns once the watcher has room for the next piece.
	Deliver(context.Context, *Piece) error
	// Fail is the last call, unless the watch is stopped.
	Fail(error)
}

// Hub has the feeds of a gateway. It is safe for concurrent use.
type Hub struct {
	network *wire.Network
	source  Source

	mu    sync.Mutex // also guards each feed's count of watches
	feeds map[wire.ChainID]*feed
}

// NewHub returns a hub that follows no chain yet.
func NewHub(n *wire.Network, source Source) *Hub {
	return &Hub{network: n, source: source, feeds: map[wire.ChainID]*feed{}}
}

// Start begins a watch of a chain that the network has. It holds memory until it is stopped, also if it fails.
func (h *Hub) Start(req Request, to Watcher) (*Watch, error) {
	newest := h.source.Newest()
	if newest == 0 {
		return nil, view.ErrBehind
	}
	w := &Watch{feed: h.open(req.Chain, newest), to: to, filter: req.Filter, next: position{req.From, req.Page}}
	if req.From == 0 {
		w.next = position{slot: newest + 1}
	}
	w.told, w.keys = w.next, keysOf(&w.filter)
	w.feed.add(w)
	return w, nil
}

func (h *Hub) open(chain wire.ChainID, newest wire.Slot) *feed {
	h.mu.Lock()
	defer h.mu.Unlock()
	f := h.feeds[chain]
	if f == nil || f.void() {
		f = startFeed(h, chain, newest)
		h.feeds[chain] = f
	}
	f.watches++
	return f
}

func (h *Hub) close(f *feed) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if f.watches--; f.watches == 0 {
		if f.stop(); h.feeds[f.chain] == f {
			delete(h.feeds, f.chain)
		}
	}
}
