package query

import (
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// FetchListed rebuilds the section that a chain's proven slice lists for a batch. It gives nil if that cannot be had now. The
// caller bounds how many it asks for.
func (s *Service) FetchListed(in *wire.ProvenSlice, batch uint16, done func(*Section)) {
	f := &fetch{place: wire.Place{Slot: in.Header.Slot, Batch: batch}, chains: []wire.ChainID{in.Topic}, reply: FetchReply{Slice: in}}
	f.done = func(reply *FetchReply, no *refusal.Error) {
		if no != nil {
			done(nil)
		} else {
			done(new(reply.Sections[0]))
		}
	}
	s.fetches.start(f)
}
