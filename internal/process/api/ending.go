package api

import (
	"context"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func (s *service) lookUpEnding(ctx context.Context, encoded []byte) (*pb.LookupResponse, error) {
	var header wire.Header
	if err := codec.Decode(encoded, &header); err != nil {
		return nil, connectError(refusal.OfSubmission(err))
	}
	u, err := await(ctx, s, func(done func(*gateway.Update, *refusal.Error)) gateway.Cancel {
		return s.core.Ending(callerOf(ctx), &header, done)
	})
	if err != nil {
		return nil, err
	}
	p, err := s.showInTurn(ctx, u)
	return &pb.LookupResponse{Progress: p}, err
}

func (s *service) Slices(ctx context.Context, req *pb.SlicesRequest) (*pb.SlicesResponse, error) {
	chain, err := s.findChain(ctx, req.GetChain())
	if err != nil {
		return nil, err
	}
	found, err := await(ctx, s, func(done func(*wire.FoundSlices, *refusal.Error)) gateway.Cancel {
		return s.core.Slices(nameOf(ctx), chain, wire.Slot(req.GetSlot()), done)
	})
	if err != nil {
		return nil, err
	}
	return &pb.SlicesResponse{ProvenSlices: codec.Encode(found)}, nil
}

// showOtherWords gives the words of the chains that signed no outcome.
func showOtherWords(u *gateway.Update) (absences [][]byte, proofs []*pb.LogProof) {
	for _, absence := range u.Absences {
		absences = append(absences, codec.Encode(absence))
	}
	for _, p := range u.LogProofs {
		shown := &pb.LogProof{ChainId: uint32(p.Chain), UntilSlot: uint64(p.Until)}
		if proofs = append(proofs, shown); p.Copy.Slot != 0 {
			shown.Copy = &pb.Place{Slot: uint64(p.Copy.Slot), Batch: uint32(p.Copy.Batch)}
		}
	}
	return absences, proofs
}
