package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// Fetch rebuilds a saved submission from storage, byte for byte. It needs the place and any one of the
// submission's chains, and verifies that the place's slot is final, and that its sections hold the submission within its
// period of validity.
func (c *Client) Fetch(ctx context.Context, id ID, place Place, chain string) (*Submission, error) {
	first, err := chainNamed(c.network, chain)
	if err != nil {
		return nil, err
	}
	if wire.IsScheduled(id, first, place) {
		return nil, newError(CodeMalformed, "that is a call which %s has scheduled for itself, so there is no submission to fetch", chain)
	}
	fetched, err := c.fetch(ctx, place, []ChainID{first})
	if err != nil {
		return nil, err
	}
	found := fetched.Find(c.network, id)
	if found != nil && len(found.Missing) > 0 {
		rest, err := c.fetch(ctx, place, found.Missing)
		if err != nil {
			return nil, err
		}
		maps.Copy(fetched, rest)
		found = fetched.Find(c.network, id)
	}
	if found == nil || len(found.Missing) > 0 {
		return nil, newError(CodeNotFound, "batch %d of slot %d does not hold that submission", place.Batch, place.Slot)
	}
	return c.submissionOf(found), nil
}

// FetchBatch returns every whole, well-formed submission of a saved batch, verified as by Fetch.
func (c *Client) FetchBatch(ctx context.Context, place Place) (all []*Submission, _ error) {
	fetched, err := c.fetch(ctx, place, nil)
	for _, found := range fetched.All(c.network) {
		if len(found.Missing) == 0 {
			all = append(all, c.submissionOf(found))
		}
	}
	return all, err
}

func (c *Client) submissionOf(found *sections.Found) *Submission {
	s := &Submission{
		network: c.network, body: found.Submission, id: found.ID, encoded: codec.Encode(&found.Submission),
	}
	s.abroad.Store(true)
	return s
}

func (c *Client) fetchRequest(place Place, chains []ChainID) *pb.FetchRequest {
	req := &pb.FetchRequest{Place: &pb.Place{Slot: uint64(place.Slot), Batch: uint32(place.Batch)}}
	for _, chain := range chains {
		req.Chains = append(req.Chains, c.network.Chain(chain).Name)
	}
	return req
}

// fetch returns the sections of these chains, or of all if there are none.
func (c *Client) fetch(ctx context.Context, place Place, chains []ChainID) (sections.Sections, error) {
	req := c.fetchRequest(place, chains)
	return fetchVerified(ctx, c, req, new(failover), func(reply *pb.FetchResponse) (sections.Sections, error) {
		return verifySections(c.network, place, chains, reply)
	})
}

// fetchVerified spreads places over the gateways.
func fetchVerified[T any](
	ctx context.Context, c *Client, req *pb.FetchRequest, f *failover, verify func(*pb.FetchResponse) (T, error),
) (T, error) {
	links := c.dispatcher.fleet().links
	home := links[(req.GetPlace().GetSlot()+uint64(req.GetPlace().GetBatch()))%uint64(len(links))]
	try := func(ctx context.Context, l *link) (found T, _ error) {
		reply, err := l.unary.Fetch(ctx, req)
		if err == nil {
			err = c.registry.confirmEra(ctx, l, reply.GetFinalHeader())
		}
		if err != nil {
			return found, err
		}
		if found, err = verify(reply); err != nil {
			return found, unverified(l, err)
		}
		return found, nil
	}
	return callWithin(ctx, c.caller, route{home: home}, f, callPatience, try)
}

// verifySections returns the reply's sections, if a final slot lists each one's root at the place.
func verifySections(n *Network, place Place, chains []ChainID, reply *pb.FetchResponse) (sections.Sections, error) {
	var slice wire.ProvenSlice
	if err := wire.DecodeUntrusted(reply.GetProvenSlice(), &slice); err != nil {
		return nil, err
	}
	if err := slice.Verify(n); err != nil {
		return nil, err
	}
	if slice.Topic != wire.Overview { // a chain's slice lists only its own sections
		return nil, errors.New("the slice is not the slot's overview")
	}
	at := slices.IndexFunc(slice.Slice.Batches, func(b wire.OrderedBatch) bool { return b.Index == place.Batch })
	if slice.Header.Slot != place.Slot || at < 0 {
		return nil, errors.New("the slice does not have the place")
	}
	if slice.Header.Registry.Changes > n.Registry().Changes { // it may lack a chain, or a switch of the rules
		return nil, errors.New("the slot has a newer registry than the gateway proves")
	}
	valid, err := proveSections(&slice.Slice.Batches[at].Header, chains, reply.GetSections())
	return valid.In(n, &slice.Header), err
}

// proveSections returns the valid sections of these chains, or of all if there are none. Each of the others must be
// proven invalid, so that a gateway can withhold none.
func proveSections(header *wire.BatchHeader, chains []ChainID, given []*pb.Section) (sections.Sections, error) {
	refs := slices.DeleteFunc(slices.Clone(header.Sections), func(ref wire.SectionRef) bool {
		return len(chains) > 0 && !slices.Contains(chains, ref.Chain)
	})
	if len(given) != len(refs) {
		return nil, fmt.Errorf("it returned %d sections, and not %d", len(given), len(refs))
	}
	valid := sections.Sections{}
	for i, ref := range refs {
		data, err := sections.Prove(header.Coding, ref, given[i])
		if err != nil {
			return nil, err
		} else if data != nil {
			valid[ref.Chain] = data
		}
	}
	return valid, nil
}
