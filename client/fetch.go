package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/internal/api/sections"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Fetch rebuilds a saved submission from storage, byte for byte. It needs the place and any one of the
// submission's chains, and verifies that the place's slot is final and that its sections hold the submission.
func (c *Client) Fetch(ctx context.Context, id ID, place Place, chain string) (*Submission, error) {
	first, err := chainNamed(c.network, chain)
	if err != nil {
		return nil, err
	}
	found, err := c.fetch(ctx, place, []ChainID{first})
	if err != nil {
		return nil, err
	}
	if entry, ok := sections.Find(c.network, id, first, found[first]); ok && len(entry.Header.Legs) > 1 {
		rest, err := c.fetch(ctx, place, slices.DeleteFunc(entry.Header.Chains(), func(id ChainID) bool { return id == first }))
		if err != nil {
			return nil, err
		}
		maps.Copy(found, rest)
	}
	body, ok := sections.Assemble(c.network, id, found)
	if !ok {
		return nil, newError(CodeNotFound, "batch %d of slot %d does not hold that submission", place.Batch, place.Slot)
	}
	return ParseSubmission(c.network, codec.Encode(body))
}

// FetchSection rebuilds one chain's part of a saved batch from storage, verified as by Fetch.
func (c *Client) FetchSection(ctx context.Context, place Place, chain string) ([]byte, error) {
	id, err := chainNamed(c.network, chain)
	if err != nil {
		return nil, err
	}
	found, err := c.fetch(ctx, place, []ChainID{id})
	if err == nil && found[id] == nil {
		err = newError(CodeNotFound, "batch %d of slot %d has no valid section for %s", place.Batch, place.Slot, chain)
	}
	return found[id], err
}

func (c *Client) fetch(ctx context.Context, place Place, chains []ChainID) (map[ChainID][]byte, error) {
	req := &pb.FetchRequest{Place: &pb.Place{Slot: uint64(place.Slot), Batch: uint32(place.Batch)}}
	for _, chain := range chains {
		req.Chains = append(req.Chains, c.network.Chain(chain).Name)
	}
	return call(ctx, c, c.routeTo(chains[0]), func(ctx context.Context, l *link) (map[ChainID][]byte, error) {
		reply, err := l.unary.Fetch(ctx, req)
		if err != nil {
			return nil, err
		}
		found, err := verifySections(c.network, place, reply)
		if err != nil {
			return nil, unverified(l, err)
		}
		return found, nil
	})
}

// verifySections returns the reply's sections, if a final slot lists each one's root at the place.
func verifySections(n *Network, place Place, reply *pb.FetchResponse) (map[ChainID][]byte, error) {
	var slice wire.ProvenSlice
	if err := codec.Decode(reply.GetProvenSlice(), &slice); err != nil {
		return nil, err
	}
	if err := slice.Verify(n); err != nil {
		return nil, err
	}
	at := slices.IndexFunc(slice.Slice.Batches, func(b wire.OrderedBatch) bool { return b.Index == place.Batch })
	if slice.Header.Slot != place.Slot || at < 0 {
		return nil, errors.New("the slice does not have the place")
	}
	header, found := &slice.Slice.Batches[at].Header, map[ChainID][]byte{}
	for _, section := range reply.GetSections() {
		data := section.GetData()
		if len(data) == 0 {
			continue
		}
		chain, _ := n.ChainNamed(section.GetChain())
		ref := wire.SectionRef{Chain: chain, Length: uint32(len(data)), Root: dispersal.SectionRoot(n.Coding(), data)}
		if !slices.Contains(header.Sections, ref) {
			return nil, fmt.Errorf("the section of %q is not the one that was ordered", section.GetChain())
		}
		found[chain] = data
	}
	return found, nil
}
