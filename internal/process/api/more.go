package api

import (
	"context"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// parseMore returns the further places of a Fetch.
func parseMore(req *pb.FetchRequest) ([]wire.Place, *refusal.Error) {
	count := len(req.GetMore())
	if count > 0 && (count > wire.MaxMoreSections || len(req.GetChains()) != 1 || req.GetSlotOnly()) {
		return nil, refusal.New(refusal.Malformed, "more takes up to %d places, for the sections of one chain", wire.MaxMoreSections)
	}
	places := make([]wire.Place, count)
	for i, place := range req.GetMore() {
		var no *refusal.Error
		if places[i], no = parsePlace(place); no != nil {
			return nil, no
		}
	}
	return places, nil
}

func (s *service) fetchMore(ctx context.Context, chain wire.ChainID, places []wire.Place) (shown []*pb.Section, _ error) {
	reply, err := await(ctx, s, func(done func(*gateway.MoreReply, *refusal.Error)) gateway.Cancel {
		return s.core.FetchMore(nameOf(ctx), chain, places, done)
	})
	if err != nil {
		return nil, err
	}
	for _, section := range reply.Sections {
		shown = append(shown, s.showSection(section))
	}
	return shown, nil
}

func (s *service) showSection(section gateway.Section) *pb.Section {
	shown := &pb.Section{Chain: s.chainName(section.Chain), Data: section.Data}
	if section.Data == nil {
		shown.InvalidProof = codec.Encode(&wire.ShardAnswer{Shards: section.Proof})
	}
	return shown
}
