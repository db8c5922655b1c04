package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// watchHeartbeat is the longest silence on a Watch.
const watchHeartbeat = time.Second

// Watch asks for a span only once the last one is written, so a slow reader holds one span and falls behind alone.
// All watchers together are held to a budget.
func (s *service) Watch(ctx context.Context, req *pb.WatchRequest, out *connect.ServerStream[pb.WatchResponse]) error {
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return err
	}
	ctx, end, no := s.streams.open(ctx, callerOf(ctx))
	if no != nil {
		return connectError(no)
	}
	defer end(nil)
	from, err := s.startOf(ctx, req)
	if err != nil {
		return err
	}
	heartbeat := func() error { return out.Send(new(pb.WatchResponse)) }
	shown := !req.GetCanonicalOnly()
	next := gateway.SpanRequest{Chain: chain, From: from, Page: req.GetFromPage(), Short: shown}
	for {
		reply, err := s.nextSpan(ctx, next, heartbeat)
		if err == nil {
			err = s.watchers.wait(ctx, callerOf(ctx), costOfSpan(len(reply.Data), shown), heartbeat)
		}
		if err == nil {
			err = out.Send(s.showSpan(reply, next.From, req.GetCanonicalOnly()))
		}
		if no, displaced := errors.AsType[*refusal.Error](context.Cause(ctx)); displaced {
			return connectError(no)
		} else if err != nil {
			return err
		}
		next.From, next.Page = reply.Span.Statement.Until+1, reply.Span.Statement.NextPage
		next.Short = shown && s.watchers.busy() // so that no span keeps a scarce processor for long
	}
}

// startOf returns the slot at which a Watch begins, or zero for the next.
func (s *service) startOf(ctx context.Context, req *pb.WatchRequest) (wire.Slot, error) {
	cursor, err := wire.ParseWatchCursor(req.GetCursor())
	if err != nil {
		return 0, connectError(refusal.New(refusal.Malformed, "%v", err))
	}
	cursor.Slot = cmp.Or(cursor.Slot, wire.Slot(req.GetFromSlot()))
	cursor.Index = req.GetFromPage() // which counts only as being inside the slot
	return cursor.Slot, s.checkCursor(ctx, cursor)
}

// nextSpan sends heartbeats while it waits.
func (s *service) nextSpan(
	ctx context.Context, req gateway.SpanRequest, heartbeat func() error,
) (*gateway.SpanReply, error) {
	var reply *gateway.SpanReply
	answered := make(chan *refusal.Error, 1)
	cancel := s.start(func() gateway.Cancel {
		return s.core.Span(req, func(span *gateway.SpanReply, no *refusal.Error) {
			reply = span
			answered <- no
		})
	})
	no, err := receive(ctx, answered, heartbeat)
	switch {
	case err != nil:
		cancel()
		return nil, err
	case no != nil:
		return nil, connectError(no)
	}
	return reply, nil
}

func (s *service) showSpan(reply *gateway.SpanReply, from wire.Slot, canonicalOnly bool) *pb.WatchResponse {
	span := &reply.Span.Statement
	shown := &pb.WatchResponse{
		FromSlot: uint64(max(span.From, from)), UntilSlot: uint64(span.Until), SignedSpan: codec.Encode(&reply.Span),
		NextPage: span.NextPage, Data: reply.Data, FinalHeader: s.core.FinalHeader(),
	}
	if canonicalOnly {
		return shown
	}
	if final := new(wire.FinalHeader); codec.Decode(shown.FinalHeader, final) == nil {
		shown.Next = s.cursorAt(wire.Position{Slot: span.Until + 1}, &final.Header)
	}
	slots, _ := wire.SplitSpan(reply.Data) // a quorum signed it; if all of them lie, the client finds out
	for _, slot := range slots {
		for i, o := range slot.Outcomes {
			shown.Outcomes = append(shown.Outcomes, s.showListed(&wire.Listed{
				Position: wire.Position{Slot: slot.Slot}, Time: slot.Time, Call: slot.Calls.At(i), Outcome: o,
			}))
		}
	}
	return shown
}
