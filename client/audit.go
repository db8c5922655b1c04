package client

import (
	"context"
	"errors"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Overview is a slot's header and the batches that it orders, with the proof that it is final.
type Overview = wire.ProvenSlice

// Overview returns that of a slot, verified.
func (c *Client) Overview(ctx context.Context, slot Slot) (*Overview, error) {
	req := &pb.FetchRequest{Place: &pb.Place{Slot: uint64(slot)}, SlotOnly: true}
	return fetchVerified(ctx, c, req, func(reply *pb.FetchResponse) (*Overview, error) {
		p := new(Overview)
		if err := codec.Decode(reply.GetProvenSlice(), p); err != nil {
			return nil, err
		}
		if p.Topic != wire.Overview || p.Header.Slot != slot {
			return nil, errors.New("the slice is not the slot's overview")
		}
		return p, p.Verify(c.network)
	})
}

// ProveBatch has every section of a batch in a verified overview rebuilt from storage, and codes it again to check
// it. It returns how many are proven to be invalid, which executors take for empty.
func (c *Client) ProveBatch(ctx context.Context, o *Overview, batch int) (invalid int, _ error) {
	b := &o.Slice.Batches[batch]
	req := &pb.FetchRequest{Place: &pb.Place{Slot: uint64(o.Header.Slot), Batch: uint32(b.Index)}}
	return fetchVerified(ctx, c, req, func(reply *pb.FetchResponse) (int, error) {
		valid, err := proveSections(&b.Header, nil, reply.GetSections())
		return len(b.Header.Sections) - len(valid), err
	})
}
