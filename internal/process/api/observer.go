package api

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

var errOnlyObserves = refusal.New(refusal.Malformed, "this is an observer, which serves only Read, History, Watch, Changes and Position")

// Observer is served in a gateway's place. Its first seven methods are as a gateway's, but give no signatures. The others
// are no events.
type Observer interface {
	FinalHeader() []byte
	Confirm(no *refusal.Error, holds func() bool, done func(*refusal.Error)) gateway.Cancel
	CatchUp(done func(*refusal.Error)) gateway.Cancel
	Read(gateway.ReadRequest, func(*gateway.ReadReply, *refusal.Error)) gateway.Cancel
	FetchSlot(string, wire.Slot, func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel
	Span(gateway.SpanRequest, func(*gateway.SpanReply, *refusal.Error)) gateway.Cancel
	Listing(string, wire.ChainID, wire.Selection, func(*gateway.ListingReply, *refusal.Error)) gateway.Cancel

	// Check refuses any chain but its own.
	Check(wire.ChainID) *refusal.Error
	Changes(ctx context.Context, caller string, req *pb.ChangesRequest, send func(*pb.ChangesResponse) error) error
	Position() *pb.PositionResponse
}

// observerCore is an Observer as a core. No route leads to the methods that it lacks.
type observerCore struct {
	Observer
	unserved
}

type unserved struct{ core }

// NewObserverServer is NewServer for an observer, whose callers have the same limits as a gateway's.
func NewObserverServer(o Observer, cfg Config) (*Server, error) {
	return newServer(observerCore{Observer: o}, cfg)
}

// observes reports whether the service is an observer's. Its clients have no registry, and so need to be given their cursors.
func (s *service) observes() bool {
	_, ok := s.core.(observerCore)
	return ok
}

// routes adds to a gateway's, or picks from them, as the core requires.
func (s *service) routes(all *http.ServeMux, options connect.HandlerOption) http.Handler {
	if g, ok := s.core.(*gateway.Gateway); ok {
		all.Handle(harborlinev1connect.NewRelayServiceHandler(relayService{s, g.Relay(), newBudget(observerCores)}, options))
	}
	o, ok := s.core.(observerCore)
	if !ok {
		return all
	}
	mux := http.NewServeMux()
	mux.Handle(harborlinev1connect.GatewayServiceReadProcedure, all)
	mux.Handle(harborlinev1connect.GatewayServiceHistoryProcedure, all)
	mux.Handle(harborlinev1connect.GatewayServiceWatchProcedure, all)
	mux.Handle(explainEncoding(harborlinev1connect.NewObserverServiceHandler(observerService{o.Observer}, options)))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { refuse(w, r, errOnlyObserves) })
	return mux
}

type observerService struct{ observer Observer }

func (s observerService) Position(context.Context, *pb.PositionRequest) (*pb.PositionResponse, error) {
	return s.observer.Position(), nil
}

func (s observerService) Changes(ctx context.Context, req *pb.ChangesRequest, out *connect.ServerStream[pb.ChangesResponse]) error {
	err := s.observer.Changes(ctx, nameOf(ctx), req, out.Send)
	if no, refused := errors.AsType[*refusal.Error](err); refused {
		return connectError(no)
	}
	return err
}
