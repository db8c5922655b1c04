package api

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// History is charged to the watchBudget, as a span of the same size is.
func (s *service) History(ctx context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	cursor, err := wire.ParseCursor(req.GetCursor())
	if err != nil {
		return nil, connectError(refusal.New(refusal.Malformed, "%v", err))
	}
	cursor.Whole = cursor.Whole || s.makesOwnCursors(req.GetCanonicalOnly())
	wanted, no := parseSelection(req, cursor.Position)
	if no != nil {
		return nil, connectError(no)
	}
	if wanted.OldestFirst || !cursor.Bare() { // going backwards from a slot skips nothing
		if err := s.checkCursor(ctx, chain, cursor); err != nil {
			return nil, err
		}
	}
	lease := meterOf(ctx).lease
	if no := lease.Take(wire.ListingBytes); no != nil {
		return nil, connectError(no)
	}
	defer lease.Free(wire.ListingBytes) // the reply is charged next
	reply, err := s.listing(ctx, lease.Caller(), chain, wanted)
	if err == nil {
		err = s.watchers.wait(ctx, callerOf(ctx), costOfSpan(len(reply.Data), !req.GetCanonicalOnly()), noHeartbeat)
	}
	if err != nil {
		return nil, err
	}
	shown, listing := new(pb.HistoryResponse), &reply.Listing.Statement
	if req.GetSign() || req.GetCanonicalOnly() {
		shown.SignedListing, shown.Data = codec.Encode(&reply.Listing), reply.Data
		shown.FinalHeader = codec.Encode(reply.FinalHeader)
	}
	if !req.GetCanonicalOnly() || s.observes() {
		shown.Next = s.cursorAt(chain, listing.Next, &reply.FinalHeader.Header)
	}
	if req.GetCanonicalOnly() {
		return shown, nil
	}
	if _, err := s.awaitShowing(ctx, len(reply.Data), noHeartbeat); err != nil {
		return nil, err
	}
	shown.More, shown.Slot = listing.More, uint64(listing.Newest)
	outcomes, _ := wire.SplitListing(reply.Data) // a quorum signed it; if all of them lie, the client finds out
	for i := range outcomes {
		shown.Outcomes = append(shown.Outcomes, s.showListed(&outcomes[i]))
	}
	return shown, nil
}

func (s *service) listing(
	ctx context.Context, caller string, chain wire.ChainID, wanted wire.Selection,
) (*gateway.ListingReply, error) {
	return await(ctx, s, func(done func(*gateway.ListingReply, *refusal.Error)) gateway.Cancel {
		return s.core.Listing(caller, chain, wanted, done)
	})
}

// Listing implements explorer.Source.
func (e explorerSource) Listing(ctx context.Context, chain wire.ChainID, wanted wire.Selection) (*gateway.ListingReply, error) {
	lease := e.caller.Lease()
	defer lease.Close()
	return e.listing(ctx, lease.Caller(), chain, wanted)
}

func parseSelection(req *pb.HistoryRequest, from wire.Position) (wanted wire.Selection, no *refusal.Error) {
	wanted = wire.Selection{OldestFirst: req.GetOldestFirst(), Cursor: from, Limit: cmp.Or(req.GetLimit(), wire.DefaultListed)}
	if wanted.Limit > wire.MaxListed {
		return wanted, refusal.New(refusal.TooLarge, "a page has at most %d outcomes, not %d", wire.MaxListed, wanted.Limit)
	}
	wanted.Account, no = parseAccount(req.GetAccount())
	return wanted, no
}

// parseAccount gives zeros for the empty text.
func parseAccount(text string) (account sig.PublicKey, _ *refusal.Error) {
	if text == "" {
		return account, nil
	}
	if err := account.UnmarshalText([]byte(text)); err != nil {
		return account, refusal.New(refusal.Malformed, "account: %v", err)
	}
	if account == (sig.PublicKey{}) {
		return account, refusal.New(refusal.Malformed, "account: it is all zeros")
	}
	return account, nil
}

func (s *service) showListed(l *wire.Listed) *pb.WatchResponse_Outcome {
	o := &l.Outcome
	shown := &pb.WatchResponse_Outcome{
		Id: o.ID.String(), Place: &pb.Place{Slot: uint64(o.Place.Slot), Batch: uint32(o.Place.Batch)},
		Slot: uint64(l.Slot), Reason: showReason(o.Reason), Culprit: s.chainName(o.Culprit),
		Result: showJSON(o.Result), Events: showEvents(o.Events), Time: showTime(l.Time), Method: text(l.Method),
	}
	if l.Call != (wire.Call{}) {
		shown.Signer = errand.Actor(l.Call, o.Events).String()
	}
	return shown
}

// showTime returns nil for zero.
func showTime(t wire.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.Std())
}
