package watch

import (
	"cmp"
	"context"
	"time"

	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	progressEvery = frame.ProgressEvery
	// lookAgain is how soon a watch that owes its watcher news of progress, and has none, looks for some.
	lookAgain = 250 * time.Millisecond
	// A watch of all outcomes that is more than mostSingleSpans behind has many slots read as one span. A feed's spans have one
	// slot each, and a slow watcher might never get through their signatures.
	mostSingleSpans = 32
)

// watch is one watcher's way through a chain. Only the goroutine in run uses it, or the feed while it is parked.
type watch struct {
	ctx    context.Context
	feed   *feed
	to     Watcher
	filter wire.Filter
	keys   []key
	phase  time.Duration

	parked     bool
	live       bool          // the watcher has been told of all slots up to the feed's end, once
	told, next position      // the filter keeps nothing between the two
	due        time.Time     // when to tell the watcher so
	timer      *time.Timer   // wakes it then
	pause      time.Duration // before it looks again, if there is no progress by then

	// An account's history has shown that it has outcomes only in these slots before listedUntil.
	listed      []wire.Slot
	listedUntil wire.Slot
}

// run serves the watcher until the watch is parked, or ends.
func (w *watch) run() {
	w.pause = min(max(2*w.pause, lookAgain), progressEvery)
	for w.ctx.Err() == nil {
		untold := w.told.before(w.next)
		owed := untold && !time.Now().Before(w.due)
		if !owed && !w.filter.KeepsAll() {
			w.timer.Reset(cmp.Or(max(time.Until(w.due), 0), w.pause))
		}
		var piece *Piece
		var err error
		switch s, standing := w.feed.find(w, !owed && (w.live || !untold)); {
		case standing == parked:
			return
		case owed || standing == caughtUp:
			w.live = w.live || standing == caughtUp
			piece = new(Piece)
		case standing == inside:
			piece, err = w.cut(s, 0)
		default:
			piece, err = w.catchUp()
		}
		if piece != nil && err == nil {
			err = w.deliver(piece)
		}
		if err != nil && w.ctx.Err() == nil {
			w.to.Fail(err)
			return
		}
	}
}

// deliver has a piece reach from all that was told to next.
func (w *watch) deliver(p *Piece) error {
	p.From, p.Until, p.NextPage = w.told.slot, w.next.slot-1, w.next.page
	now := time.Now()
	w.pause = 0
	w.told, w.due = w.next, now.Add(progressEvery-(time.Duration(now.UnixNano())+w.phase)%progressEvery)
	return w.to.Deliver(w.ctx, p)
}

// cut moves past the next span, of which so many bytes are searched for this watch alone. It returns nil if the filter keeps nothing.
func (w *watch) cut(s *span, searched int) (*Piece, error) {
	piece, sent := &Piece{Piece: proof.Piece{Signed: s.signed, Data: s.data}}, len(s.data)
	if w.next = s.end(); w.filter.KeepsAll() {
		return piece, w.to.Pay(w.ctx, 0, sent)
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
	return piece, w.to.Pay(w.ctx, searched, sent)
}

// catchUp takes one step through slots that the feed does not have.
func (w *watch) catchUp() (*Piece, error) {
	short, done, err := w.to.Turn(w.ctx, w.feed.chain)
	if err != nil {
		return nil, err
	}
	defer done()
	select {
	case w.feed.behind <- struct{}{}:
		defer func() { <-w.feed.behind }()
	case <-w.ctx.Done():
		return nil, w.ctx.Err()
	}
	if w.filter.Account != (sig.PublicKey{}) && w.next.page == 0 {
		if skipped, err := w.skip(); skipped || err != nil {
			return nil, err
		}
		short = true
	}
	reply, err := w.feed.source.Span(w.ctx, gateway.SpanRequest{Chain: w.feed.chain, From: w.next.slot, Page: w.next.page, Short: short})
	if err != nil {
		return nil, err
	}
	return w.cut(newSpan(reply), len(reply.Data))
}

// skip moves to the next slot in which the account has an outcome, by the executors' index of accounts. So the cost of
// catching up does not grow with the rest of the chain.
func (w *watch) skip() (skipped bool, _ error) {
	from := w.next.slot
	if w.listedUntil <= from {
		reply, err := w.feed.source.Listing(w.ctx, w.to.Caller(), w.feed.chain,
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
