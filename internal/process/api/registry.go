package api

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// A reply of packFrom bytes or more is compressed, at packedByteCost for each.
const packFrom, packedByteCost = 8 << 10, 20 * time.Nanosecond

// registryHandler compresses a long registry, whose amendments mostly repeat earlier entries. No request may be compressed, since
// its memory is counted as it arrives.
func (s *service) registryHandler(plain, packing connect.HandlerOption) (string, http.Handler) {
	path, all := harborlinev1connect.NewRegistryServiceHandler(s, plain)
	_, packed := harborlinev1connect.NewRegistryServiceHandler(s, packing, connect.WithCompressMinBytes(packFrom))
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.Header.Get("Content-Encoding")+r.Header.Get("Grpc-Encoding") == "" {
			packed.ServeHTTP(w, r)
		} else {
			all.ServeHTTP(w, r)
		}
	})
}

func (s *service) Registry(ctx context.Context, req *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	era := s.network.ID
	if req.GetEra() != "" {
		if err := era.UnmarshalText([]byte(req.GetEra())); err != nil {
			return nil, connectError(refusal.New(refusal.Malformed, "era: %v", err))
		}
	}
	slot, err := await(ctx, s, s.core.Newest)
	// The new nodes of an era learn their seats here, before it can have a slot.
	if err != nil && (era == s.network.Era() || s.network.Era() == s.network.ID) {
		return nil, err
	}
	reply := &pb.RegistryResponse{Slot: uint64(slot), FinalHeader: s.core.FinalHeader()}
	if final := new(wire.FinalHeader); codec.Decode(reply.FinalHeader, final) == nil {
		reply.TimeUs = uint64(final.Header.Time)
	}
	var outline *wire.Outline
	if len(req.GetOutlineOf()) > 0 && req.GetKnownChanges() == 0 {
		outline = s.network.Outline(req.GetOutlineOf())
	}
	if outline != nil {
		reply.Outline = codec.Encode(outline)
	} else if proven := s.network.ProveTo(era, req.GetKnownChanges()); proven != nil {
		reply.ProvenRegistry = codec.Encode(proven)
	}
	for id := wire.ChainID(1); s.network.HasChain(id) && !req.GetCanonicalOnly(); id++ {
		chain := s.network.Chain(id)
		reply.Chains = append(reply.Chains, &pb.RegisteredChain{
			Id: uint32(id), Name: chain.Name, App: text(chain.App), AppVersion: chain.VersionAt(slot),
			Contended: chain.Contended,
		})
	}
	return reply, s.heavyCalls.waitIfHeavy(ctx, time.Duration(len(reply.ProvenRegistry)+len(reply.Outline))*packedByteCost)
}

func (s *service) ChangeRegistry(
	ctx context.Context, req *pb.ChangeRegistryRequest,
) (*pb.ChangeRegistryResponse, error) {
	change := new(wire.SignedChange)
	if err := codec.Decode(req.GetSignedChange(), change); err != nil {
		return nil, connectError(refusal.New(refusal.Malformed, "%v", err))
	}
	if err := s.heavyCalls.wait(ctx, callerOf(ctx), s.costOfChange(change), noHeartbeat); err != nil {
		return nil, err
	}
	if err := change.Verify(s.network); err != nil {
		return nil, connectError(refusal.New(refusal.BadSignature, "%v", err))
	}
	slot, err := await(ctx, s, func(done func(wire.Slot, *refusal.Error)) gateway.Cancel {
		return s.core.Change(nameOf(ctx), change, done)
	})
	return &pb.ChangeRegistryResponse{Slot: uint64(slot)}, err
}

// costOfChange is that of checking one, which anyone may send.
func (s *service) costOfChange(change *wire.SignedChange) time.Duration {
	signatures := len(change.Approvals)
	if change.Lapse != nil {
		signatures += 2 * s.network.Sequencers().Size()
	}
	return time.Duration(signatures) * signatureCost
}
