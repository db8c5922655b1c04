package client_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// watchServer answers one watch of a fake gateway. It returns a call's error to refuse the watch, or nil to hang up.
type watchServer func(ctx context.Context, from wire.Slot, page uint32, send func(*pb.WatchResponse) error) error

// filterKey finds a watch's wire.Filter in its context.
type filterKey struct{}

// ServeHTTP serves a stream that takes only pings and watches.
func (serve watchServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	socket, err := frame.Accept(w, r, 0)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(r.Context())
	var running sync.WaitGroup
	defer func() { hangUp(); running.Wait() }()
	context.AfterFunc(ctx, socket.Break)
	turn, cancels := make(chan struct{}, 1), map[uint64]context.CancelFunc{}
	send := func(reply *frame.Reply) error {
		turn <- struct{}{}
		defer func() { <-turn }()
		return socket.Send(reply)
	}
	for {
		var req frame.Request
		if socket.Receive(frame.MaxRequestBytes, nil, func(message []byte) error { return codec.Decode(bytes.Clone(message), &req) }) != nil {
			return
		}
		if req.Ping != 0 {
			running.Go(func() { _ = send(&frame.Reply{Pong: req.Ping}) })
		}
		for _, watch := range req.Watches {
			ctx, cancel := context.WithCancel(ctx)
			cancels[watch.Tag] = cancel
			running.Go(func() {
				if serve.answer(context.WithValue(ctx, filterKey{}, watch.Filter), watch, send) == nil && ctx.Err() == nil {
					hangUp()
				}
			})
		}
		for _, tag := range req.Cancels {
			if cancel, isWatch := cancels[tag]; isWatch {
				cancel()
			}
		}
	}
}

func (serve watchServer) answer(ctx context.Context, watch frame.Watch, send func(*frame.Reply) error) error {
	from, _ := wire.ParseCursor(watch.Cursor)
	err := serve(ctx, from.Slot, watch.Page, func(span *pb.WatchResponse) error {
		piece := proof.Piece{Until: wire.Slot(span.GetUntilSlot()), Signed: span.GetSignedSpan(), Data: span.GetData()}
		if signed := new(wire.SignedSpan); codec.Decode(piece.Signed, signed) == nil && piece.Until == 0 {
			piece.Until, piece.NextPage = signed.Statement.Until, signed.Statement.NextPage
		}
		reply := &frame.Reply{FinalHeader: span.GetFinalHeader(), Spans: []frame.Span{{Tag: watch.Tag, Piece: piece}}}
		for _, padding := range span.GetOutcomes() {
			reply.Provisional = append(reply.Provisional, frame.Provisional{Result: []byte(padding.GetMethod())})
		}
		return send(reply)
	})
	if refused, ok := errors.AsType[*connect.Error](err); ok {
		detail, _ := refused.Details()[0].Value()
		no := detail.(*pb.Refusal)
		_ = send(&frame.Reply{Refused: []frame.Refused{{Tags: []uint64{watch.Tag}, Refusal: frame.Refusal{
			Code: refusal.Code(no.GetCode()), Chain: no.GetChain(), RetryAfter: time.Duration(no.GetRetryAfterMs()) * time.Millisecond,
		}}}})
	}
	return err
}
