package watch

import (
	"cmp"
	"context"
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// A watch of all outcomes that is more than mostSingleSpans behind has many slots read as one span. A feed's spans have one
// slot each, and a slow watcher might never get through their signatures.
const mostSingleSpans = 32

// abandonedLife is how long a stopped watch waits for a span that it has asked for.
const abandonedLife = 3 * time.Second

// Watch is one watcher's way through a chain.
type Watch struct {
	feed   *feed
	to     Watcher
	filter wire.Filter
	keys   []filing

	// The feed's mutex guards these.
	interrupt context.CancelFunc // ends run; nil once the watch is parked or stopped
	parked    bool
	owed      bool // Progress was called while it ran
	live      bool // it has reached the feed's end, once

	// Only the goroutine in run uses the rest, or the feed while the watch is parked.
	told, next position // the filter keeps nothing between the two

	// An account's history has shown that it has outcomes only in these slots before listedUntil.
	listed      []wire.Slot
	listedUntil wire.Slot
	reach       wire.Slot // of a long span, if its slots are like those of the last one
}

// Stop ends the watch. It is called once.
func (w *Watch) Stop() {
	w.feed.remove(w)
	w.feed.close(w.feed)
}

// Progress is to be called every frame.ProgressEvery. It returns a piece without outcomes that takes the watcher to the feed's end, which
// must be passed on before the next that Deliver gets. A watch that is not parked delivers that piece itself.
func (w *Watch) Progress() (_ Piece, ok bool) {
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	if w.owed = !w.parked; w.owed {
		return Piece{}, false
	}
	if w.skipTo(w.feed.next); !w.told.before(w.next) {
		return Piece{}, false
	}
	return *w.tell(new(Piece)), true
}

// skipTo passes the spans that came while the watch was parked, which had nothing for it.
func (w *Watch) skipTo(end position) {
	if w.next.before(end) {
		w.next = end
	}
}

// unpark is called with the feed's mutex held.
func (w *Watch) unpark() {
	ctx, cancel := context.WithCancel(context.Background())
	w.parked, w.interrupt = false, cancel
	go func() {
		defer cancel()
		w.run(ctx)
	}()
}

// run serves the watcher until the watch is parked, or ends.
func (w *Watch) run(ctx context.Context) {
	for ctx.Err() == nil {
		var piece *Piece
		var err error
		switch s, standing := w.feed.find(w); standing {
		case parked:
			return
		case owing:
			piece = new(Piece)
		case inside:
			piece, err = w.cut(ctx, s, 0)
		case behind:
			piece, err = w.catchUp(ctx)
		}
		if w.feed.void() {
			err = view.ErrTakenBack
		} else if piece != nil && err == nil {
			err = w.to.Deliver(ctx, w.tell(piece))
		}
		if err != nil && ctx.Err() == nil {
			w.to.Fail(err)
			return
		}
	}
}

// tell has a piece reach from all that was told to next.
func (w *Watch) tell(p *Piece) *Piece {
	p.From, p.Until, p.NextPage = w.told.slot, w.next.slot-1, w.next.page
	w.told = w.next
	return p
}

// cut moves past the next span, of which so many bytes are searched for this watch alone. It returns nil if the filter keeps nothing.
func (w *Watch) cut(ctx context.Context, s *span, searched int) (*Piece, error) {
	piece, sent := &Piece{Piece: proof.Piece{Signed: s.signed, Data: s.data}}, len(s.data)
	if w.next = s.end(); w.filter.KeepsAll() {
		return piece, w.to.Pay(ctx, 0, sent)
	}
	leaves := s.leavesWith(w.keys)
	if searched+len(leaves) == 0 {
		return nil, nil
	}
	searched += len(s.data) * len(leaves) / max(int(s.statement.Count), len(leaves), 1)
	piece.Data = s.matches(&w.filter, leaves)
	if sent = len(piece.Data); sent == 0 {
		piece = nil
	}
	return piece, w.to.Pay(ctx, searched, sent)
}

// catchUp takes one step through slots that the feed does not have.
func (w *Watch) catchUp(ctx context.Context) (*Piece, error) {
	short, done, err := w.to.Turn(ctx, w.feed.chain)
	if err != nil {
		return nil, err
	}
	defer done()
	select {
	case w.feed.behind <- struct{}{}:
		defer func() { <-w.feed.behind }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if w.filter.Account != (sig.PublicKey{}) && w.next.page == 0 {
		if skipped, err := w.skip(ctx); skipped || err != nil {
			return nil, err
		}
		short = short || !w.dense()
	}
	reply, err := w.read(ctx, gateway.SpanRequest{Chain: w.feed.chain, From: w.next.slot, Page: w.next.page, Short: short})
	if err != nil {
		return nil, err
	}
	s := newSpan(reply)
	w.reach = (s.end().slot - w.next.slot) * wire.SpanBytes / wire.Slot(max(len(s.data), wire.ShortSpanBytes))
	return w.cut(ctx, s, len(s.data))
}

// read outlasts the watch, which so keeps its places while executors do the work. Otherwise one caller could fill their queues.
func (w *Watch) read(ctx context.Context, req gateway.SpanRequest) (*gateway.SpanReply, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	asking, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abandonedLife, giveUp) })()
	reply, err := w.feed.source.Span(asking, req)
	return reply, cmp.Or(ctx.Err(), err)
}

// dense reports whether a long span would save at least two short ones. Each takes a round trip, so a busy account might never catch up by those.
func (w *Watch) dense() bool {
	short, shorts, covered := w.reach*wire.ShortSpanBytes/wire.SpanBytes, 0, wire.Slot(0)
	for _, slot := range w.listed {
		if slot >= covered && slot < w.next.slot+w.reach {
			shorts, covered = shorts+1, slot+max(short, 1)
		}
	}
	return shorts > 2
}

// skip moves to the next slot in which the account has an outcome, by the executors' index of accounts. So the cost of
// catching up does not grow with the rest of the chain.
func (w *Watch) skip(ctx context.Context) (skipped bool, _ error) {
	from := w.next.slot
	if w.listedUntil <= from {
		reply, err := w.feed.source.Listing(ctx, w.to.Caller(), w.feed.chain,
			wire.Selection{Account: w.filter.Account, OldestFirst: true, Cursor: wire.Position{Slot: from}, Limit: wire.MaxListed})
		if err != nil {
			return false, err
		}
		list, _ := wire.SplitListing(reply.Data) // a quorum signed it
		w.listed, w.listedUntil = nil, reply.Listing.Statement.Next.Slot
		for i := range list {
			w.listed = append(w.listed, list[i].Slot)
		}
	}
	for len(w.listed) > 0 && w.listed[0] < from {
		w.listed = w.listed[1:]
	}
	if w.next.slot = max(from, w.listedUntil); len(w.listed) > 0 {
		w.next.slot = w.listed[0]
	}
	return w.next.slot > from, nil
}
