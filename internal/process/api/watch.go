package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/process/api/watch"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// watchHeartbeat is the longest silence on a Watch.
const watchHeartbeat = time.Second

// Watch takes a span only once the last one is written, so a slow reader holds one span and falls behind alone.
func (s *service) Watch(ctx context.Context, req *pb.WatchRequest, out *connect.ServerStream[pb.WatchResponse]) error {
	before := s.network.Clone()
	wanted, err := s.parseWatch(ctx, req)
	if err != nil {
		return err
	}
	taken := takebacksIn(before, wanted.Chain)
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer context.AfterFunc(s.draining, func() { end(errStopping) })()
	w := &callWatcher{
		payer: payer{service: s, caller: callerOf(ctx), shown: !req.GetCanonicalOnly()},
		fail:  end, pieces: make(chan *watch.Piece), written: make(chan struct{}, 1),
	}
	started, err := s.startWatch(wanted, w)
	if err != nil {
		end(err)
	} else {
		defer s.stopWatch(started)
	}
	heartbeat := func() error { return out.Send(new(pb.WatchResponse)) }
	show := func(piece *watch.Piece) error {
		if w.shown {
			done, err := s.awaitShowing(ctx, len(piece.Data), heartbeat)
			if err != nil {
				return err
			}
			defer done()
		}
		shown := s.showPiece(wanted.Chain, piece, !wanted.Filter.KeepsAll(), w.shown)
		if err := taken.check(s.network); err != nil {
			return err
		}
		return out.Send(shown)
	}
	for progress := time.Tick(frame.ProgressEvery); err == nil; {
		select {
		case piece := <-w.pieces:
			err = show(piece)
			signal(w.written)
		case <-progress:
			if piece, ok := started.Progress(); ok {
				err = show(&piece)
			}
		case <-time.After(watchHeartbeat):
			err = heartbeat()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if no, refused := errors.AsType[*refusal.Error](context.Cause(ctx)); refused {
		return connectError(no)
	}
	return err
}

func (s *service) parseWatch(ctx context.Context, req *pb.WatchRequest) (wanted watch.Request, err error) {
	wanted = watch.Request{Page: req.GetFromPage(), Filter: wire.Filter{Events: req.GetEvents()}}
	var no *refusal.Error
	if wanted.Filter.Account, no = parseAccount(req.GetAccount()); no != nil {
		return wanted, connectError(no)
	}
	if wanted.Chain, err = s.findChain(ctx, req.GetChain()); err == nil {
		err = s.resume(ctx, &wanted, req.GetCursor(), wire.Slot(req.GetFromSlot()), req.GetCanonicalOnly())
	}
	if err == nil && wanted.From == 0 && req.GetBeganMsAgo() > 0 {
		wanted.Page = 0
		wanted.From, err = s.firstSlotWithin(ctx, time.Duration(req.GetBeganMsAgo())*time.Millisecond)
	}
	return wanted, err
}

// firstSlotWithin returns the first slot that is less than so much older than the newest. It steps back by doubling strides, and then bisects.
func (s *service) firstSlotWithin(ctx context.Context, age time.Duration) (wire.Slot, error) {
	var newest wire.BlockHeader
	_, _ = codec.DecodePrefix(s.core.FinalHeader(), &newest) // the core has caught up
	outside, within := wire.Slot(0), newest.Slot
	for stride := wire.Slot(1); outside+1 < within; stride *= 2 {
		stride = min(stride, (within-outside)/2)
		reply, err := await(ctx, s, func(done func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel {
			return s.core.FetchSlot(nameOf(ctx), within-stride, func(reply *gateway.FetchReply, no *refusal.Error) {
				if no != nil && no.Code == refusal.NotFound { // it is from before an observer's chain
					no = nil
				}
				done(reply, no)
			})
		})
		if err != nil {
			return 0, err
		} else if reply != nil && reply.Slice.Header.Time > newest.Time.Add(-age) {
			within -= stride
		} else {
			outside = within - stride
		}
	}
	return within, nil
}

// resume checks a watch, and has it begin at a cursor, or else at a slot.
func (s *service) resume(ctx context.Context, wanted *watch.Request, text string, slot wire.Slot, canonicalOnly bool) error {
	cursor, err := wire.ParseWatchCursor(text)
	if err = cmp.Or(err, wanted.Filter.Check()); err != nil {
		return connectError(refusal.New(refusal.Malformed, "%v", err))
	}
	if wanted.From = cmp.Or(cursor.Slot, slot); wanted.From == 0 { // the next slot of a core that is behind lies in the past
		if _, err := await(ctx, s, func(done func(struct{}, *refusal.Error)) gateway.Cancel {
			return s.core.CatchUp(func(no *refusal.Error) { done(struct{}{}, no) })
		}); err != nil {
			return err
		}
	}
	cursor.Position = wire.Position{Slot: wanted.From, Index: wanted.Page} // a page counts only as being inside the slot
	cursor.Whole = cursor.Whole || s.makesOwnCursors(canonicalOnly)
	return s.checkCursor(ctx, wanted.Chain, cursor)
}

func (s *service) startWatch(wanted watch.Request, to watch.Watcher) (*watch.Watch, error) {
	w, err := s.hub.Start(wanted, to)
	if err == nil {
		s.metrics.watches.Inc()
	}
	return w, err
}

func (s *service) stopWatch(w *watch.Watch) {
	w.Stop()
	s.metrics.watches.Dec()
}

// payer holds a watcher to its caller's share of the budget that all watchers have.
type payer struct {
	service *service
	caller  *access.Caller
	shown   bool // its outcomes are made readable
	paid    bool // for some span, so that the budget knows of it
}

func (p *payer) Caller() string { return p.caller.ID() }

func (p *payer) Turn(ctx context.Context, chain wire.ChainID) (short bool, done func(), err error) {
	done, err = p.caller.Behind(ctx, chain)
	// No span is to keep a scarce processor for long.
	return p.shown && (!p.paid || p.service.watchers.busy() || len(p.service.showing) < watchCores), done, err
}

func (p *payer) Pay(ctx context.Context, searched, sent int) error {
	p.paid = true
	return p.service.watchers.wait(ctx, p.caller, time.Duration(searched)*searchedByteCost+costOfSpan(sent, p.shown), noHeartbeat)
}

// callWatcher hands pieces to the goroutine of a Watch call.
type callWatcher struct {
	payer
	fail    context.CancelCauseFunc
	pieces  chan *watch.Piece
	written chan struct{}
}

func (w *callWatcher) Deliver(ctx context.Context, piece *watch.Piece) error {
	select {
	case w.pieces <- piece:
		return awaitSignal(ctx, w.written)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *callWatcher) Fail(err error) { w.fail(err) }

// watchSource implements watch.Source.
type watchSource struct{ *service }

func (s watchSource) Newest() wire.Slot {
	var header wire.BlockHeader
	_, _ = codec.DecodePrefix(s.core.FinalHeader(), &header) // it fails only before there is one
	return header.Slot
}

func (s watchSource) Span(ctx context.Context, req gateway.SpanRequest) (*gateway.SpanReply, error) {
	return await(ctx, s.service, func(done func(*gateway.SpanReply, *refusal.Error)) gateway.Cancel { return s.core.Span(req, done) })
}

func (s watchSource) Listing(ctx context.Context, caller string, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	return s.listing(ctx, caller, chain, wanted)
}

func (s *service) showPiece(chain wire.ChainID, p *watch.Piece, filtered, readable bool) *pb.WatchResponse {
	shown := &pb.WatchResponse{
		FromSlot: uint64(p.From), UntilSlot: uint64(p.Until), NextPage: p.NextPage, SignedSpan: p.Signed, Data: p.Data,
		FinalHeader: s.core.FinalHeader(),
	}
	if final := new(wire.FinalHeader); (readable || s.observes()) && codec.Decode(shown.FinalHeader, final) == nil {
		shown.Next = s.cursorAt(chain, wire.Position{Slot: p.Until + 1}, &final.Header)
	}
	if !readable {
		return shown
	}
	list := listOf(p, filtered)
	for i := range list {
		if list[i].Slot >= p.From {
			shown.Outcomes = append(shown.Outcomes, s.showListed(&list[i]))
		}
	}
	return shown
}

// listOf gives as much as decodes. A quorum signed it; if all of them lie, the client finds out.
func listOf(p *watch.Piece, filtered bool) (list []wire.Listed) {
	if matches := new(wire.Matches); filtered && codec.Decode(p.Data, matches) == nil {
		for i := range matches.Outcomes {
			list = append(list, matches.Outcomes[i].Listed)
		}
	} else if signed := new(wire.SignedSpan); !filtered && codec.Decode(p.Signed, signed) == nil {
		pages, _ := wire.SplitSpan(p.Data)
		list = signed.Statement.List(pages)
	}
	return list
}

// signal leaves a token in a channel with room for one.
func signal(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}

func awaitSignal(ctx context.Context, ch <-chan struct{}) error {
	select {
	case <-ch:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
