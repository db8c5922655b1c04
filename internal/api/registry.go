package api

import (
	"context"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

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
	if proven := s.network.ProveTo(era, req.GetKnownChanges()); proven != nil {
		reply.ProvenRegistry = codec.Encode(proven)
	}
	for id := wire.ChainID(1); s.network.HasChain(id); id++ {
		chain := s.network.Chain(id)
		reply.Chains = append(reply.Chains, &pb.RegisteredChain{
			Id: uint32(id), Name: chain.Name, App: text(chain.App), AppVersion: chain.VersionAt(slot),
			Contended: chain.Contended,
		})
	}
	return reply, nil
}

func (s *service) ChangeRegistry(
	ctx context.Context, req *pb.ChangeRegistryRequest,
) (*pb.ChangeRegistryResponse, error) {
	change := new(wire.SignedChange)
	if err := codec.Decode(req.GetSignedChange(), change); err != nil {
		return nil, connectError(refusal.New(refusal.Malformed, "%v", err))
	}
	s.approving.Lock()
	err := change.Verify(s.network)
	s.approving.Unlock()
	if err != nil {
		return nil, connectError(refusal.New(refusal.BadSignature, "%v", err))
	}
	slot, err := await(ctx, s, func(done func(wire.Slot, *refusal.Error)) gateway.Cancel {
		return s.core.Change(nameOf(ctx), change, done)
	})
	return &pb.ChangeRegistryResponse{Slot: uint64(slot)}, err
}
