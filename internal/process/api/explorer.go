package api

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/message"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// explorerSource is the service as an explorer.Source. Its pages share their requests, so all count as one caller's.
type explorerSource struct {
	*service
	caller *access.Caller
}

// callWithin makes a call from within the process.
func callWithin[Request any, Reply proto.Message](
	ctx context.Context, caller *access.Caller, method func(context.Context, Request) (Reply, error), req Request,
) (Reply, error) {
	m := &meter{lease: caller.Lease()}
	defer m.lease.Close()
	ctx = context.WithValue(context.WithValue(ctx, callerKey{}, caller), meterKey{}, m)
	reply, err := method(ctx, req)
	if err == nil {
		message.Expand(reply)
	}
	return reply, err
}

func (e explorerSource) Status(ctx context.Context, req *pb.StatusRequest) (*pb.StatusResponse, error) {
	return callWithin(ctx, e.caller, e.service.Status, req)
}

func (e explorerSource) Roots(ctx context.Context, req *pb.RootsRequest) (*pb.RootsResponse, error) {
	return callWithin(ctx, e.caller, e.service.Roots, req)
}

func (e explorerSource) Read(ctx context.Context, req *pb.ReadRequest) (*pb.ReadResponse, error) {
	return callWithin(ctx, e.caller, e.service.Read, req)
}

func (e explorerSource) Fetch(ctx context.Context, req *pb.FetchRequest) (*pb.FetchResponse, error) {
	return callWithin(ctx, e.caller, e.service.Fetch, req)
}

func (e explorerSource) Lookup(ctx context.Context, req *pb.LookupRequest) (*pb.LookupResponse, error) {
	return callWithin(ctx, e.caller, e.service.Lookup, req)
}

func (s *service) Pulse() *gateway.Pulse {
	pulse := new(gateway.Pulse) // a stopped host runs no event
	s.do(func() { pulse = s.core.Pulse() })
	return pulse
}

func (s *service) Recent(limit int, matches func(*gateway.Finished) bool) (found []gateway.Finished) {
	stands := func(f *gateway.Finished) bool {
		return matches(f) && !slices.ContainsFunc(f.Chains(), func(c wire.ChainID) bool { return s.network.Takebacks(c).Cover(f.Slot) })
	}
	s.do(func() { found = s.core.Recent(limit, stands) })
	return found
}

func (s *service) Slice(ctx context.Context, topic wire.ChainID, slot wire.Slot) (*wire.ProvenSlice, error) {
	return await(ctx, s, func(done func(*wire.ProvenSlice, *refusal.Error)) gateway.Cancel {
		return s.core.Slice(topic, slot, done)
	})
}
