package uplink

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"connectrpc.com/connect"

	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/ingest"
	"harborline.example/harborline/internal/process/api/sections"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

const (
	// A stride, the slots that one call reaches over, grows up to maxStride. That of wholeLog reaches the newest slot.
	maxStride, wholeLog = 1 << 24, 1 << 62
	// sectionsAtOnce is what a gateway takes in one call.
	sectionsAtOnce = 1024
)

// Chain reads what the network has of one chain. Its methods block, and are safe for concurrent use.
type Chain struct {
	*Gateways
	ID   wire.ChainID
	Name string

	forLog, forSections habit
}

// Chain is for one that the Network has.
func (g *Gateways) Chain(id wire.ChainID) *Chain {
	return &Chain{Gateways: g, ID: id, Name: g.Network.Chain(id).Name}
}

// page returns proven slices, oldest first. The last is of a slot past after and up to until, and the others are all that are
// not empty from the first on.
func (c *Chain) page(ctx context.Context, from *gateway, after, until wire.Slot) ([]*wire.ProvenSlice, error) {
	reply, err := from.relay.RelayLog(ctx, &pb.RelayLogRequest{Chain: c.Name, AfterSlot: uint64(after), UntilSlot: uint64(until)})
	if err != nil {
		return nil, err
	}
	found := new(wire.FoundSlices)
	if err := wire.DecodeUntrusted(reply.GetProvenSlices(), found); err != nil {
		return nil, err
	}
	if len(found.Slices) == 0 || found.Slices[0].Header.Slot > until || found.Slices[len(found.Slices)-1].Header.Slot <= after {
		return nil, errors.New("its slices are of other slots")
	}
	newest := &found.Slices[0].Header
	if newest.Registry.Changes > c.Network.Registry().Changes {
		if _, err := c.learnFrom(ctx, from); err != nil {
			return nil, err
		} else if newest.Registry.Changes > c.Network.Registry().Changes {
			return nil, errors.New("it does not prove the registry of its slices")
		}
	}
	if _, err := proof.VerifyPage(c.Network, c.ID, newest.Slot, found); err != nil {
		return nil, err
	}
	var page []*wire.ProvenSlice
	for i := range slices.Backward(found.Slices) {
		p := &found.Slices[i]
		p.Amendments, p.MACs, page = nil, nil, append(page, p)
	}
	return page, nil
}

// Reading is a position in the log, from which it is read forward. Pages come newest first, so a reading learns how far one
// can reach and still lead back to it.
type Reading struct {
	After  wire.Slot
	stride wire.Slot
}

// advance returns the next slices that are not empty, and that of the slot which it has come to.
func (c *Chain) advance(ctx context.Context, from *gateway, r *Reading, until wire.Slot) ([]*wire.ProvenSlice, error) {
	if r.After = max(r.After, c.Network.Registered(c.ID)); r.stride == 0 {
		r.stride = wire.MaxFoundSlices
	}
	for {
		page, err := c.page(ctx, from, r.After, min(r.After+r.stride, until))
		if err != nil {
			return nil, err
		}
		reach := page[len(page)-1].Header.Slot - r.After
		if page[0].Slice.Prev > r.After {
			r.stride = max(min(reach/2, page[0].Slice.Prev-r.After), 1)
			continue
		}
		if r.After += reach; reach == r.stride && len(page) <= wire.MaxFoundSlices/2 {
			r.stride = min(2*r.stride, maxStride)
		}
		return page, nil
	}
}

// step is a page, and the reading after it.
type step struct {
	Reading
	page []*wire.ProvenSlice
}

func (c *Chain) stepFrom(start Reading, until wire.Slot) call[step] {
	return func(ctx context.Context, from *gateway) (s step, err error) {
		s.Reading = start
		s.page, err = c.advance(ctx, from, &s.Reading, until)
		return s, err
	}
}

// Next moves a reading on toward a later slot. It returns the slices that are not empty, and that of the slot which it has come to.
func (c *Chain) Next(ctx context.Context, r *Reading, until wire.Slot) ([]*wire.ProvenSlice, error) {
	next, err := persist(ctx, c.Gateways, &c.forLog, c.stepFrom(*r, until))
	if err == nil {
		*r = next.Reading
	}
	return next.page, err
}

// ErrGivenUp is a gateway's word that the network's operators have given a slot up.
var ErrGivenUp = errors.New("the slot is given up")

// Slice returns that of a final slot. It asks each gateway at most once.
func (c *Chain) Slice(ctx context.Context, slot wire.Slot) (*wire.ProvenSlice, error) {
	return once(ctx, c.Gateways, &c.forLog, func(ctx context.Context, from *gateway) (*wire.ProvenSlice, error) {
		page, err := c.page(ctx, from, slot-1, slot)
		if saysTooOld(err) {
			err = ErrGivenUp
		}
		if err != nil {
			return nil, errors.Join(err, errBlameless) // a caller may have named the slot
		}
		return page[0], nil
	})
}

func saysTooOld(err error) bool {
	failure, ok := errors.AsType[*connect.Error](err)
	return ok && slices.ContainsFunc(failure.Details(), func(detail *connect.ErrorDetail) bool {
		value, _ := detail.Value()
		said, _ := value.(*pb.Refusal)
		return refusal.Code(said.GetCode()) == refusal.SlotTooOld
	})
}

// Placed is a section with its place in the log.
type Placed struct {
	retrieval.Section
	Place wire.Place
}

// SectionsOf returns those of some slices in one list, with nil for each that counts as empty.
func (c *Chain) SectionsOf(ctx context.Context, page []*wire.ProvenSlice) ([][]byte, error) {
	var wanted []Placed
	var positions []int
	count := 0
	for _, p := range page {
		ingest.InputOf(p, c.ID, func(b *wire.OrderedBatch, ref wire.SectionRef) {
			if count++; !c.Network.TakesAsEmpty(c.ID, p.Header.Slot, b) {
				section := retrieval.Section{Batch: b.Root, Coding: b.Header.Coding, Ref: ref}
				wanted, positions = append(wanted, Placed{section, wire.Place{Slot: p.Header.Slot, Batch: b.Index}}), append(positions, count-1)
			}
		})
	}
	found, err := c.Sections(ctx, wanted)
	all := make([][]byte, count)
	for i, section := range found {
		all[positions[i]] = section
	}
	return all, err
}

// Sections returns each section's bytes, or nil for one that is proven invalid.
func (c *Chain) Sections(ctx context.Context, wanted []Placed) (all [][]byte, _ error) {
	for len(all) < len(wanted) {
		rest := wanted[len(all):min(len(wanted), len(all)+sectionsAtOnce)]
		req := &pb.RelaySectionsRequest{Chain: c.Name}
		for _, s := range rest {
			req.Places = append(req.Places, &pb.Place{Slot: uint64(s.Place.Slot), Batch: uint32(s.Place.Batch)})
		}
		found, err := persist(ctx, c.Gateways, &c.forSections, func(ctx context.Context, from *gateway) ([][]byte, error) {
			reply, err := from.relay.RelaySections(ctx, req)
			if err != nil {
				return nil, err
			}
			found := make([][]byte, len(reply.GetSections()))
			if len(found) == 0 || len(found) > len(rest) {
				return nil, fmt.Errorf("it gave %d sections for %d", len(found), len(rest))
			}
			for i := 0; i < len(found) && err == nil; i++ {
				found[i], err = sections.Prove(rest[i].Coding, rest[i].Ref, reply.GetSections()[i])
			}
			return found, err
		})
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

// ask returns what a gateway says is an executor's answer to a wire.Relayed question.
func (c *Chain) ask(ctx context.Context, via *gateway, executor uint8, question wire.Message) (wire.Message, error) {
	req := &pb.RelayQuestionRequest{Chain: c.Name, Executor: uint32(executor), Question: wire.AppendMessage(nil, question)}
	reply, err := via.relay.RelayQuestion(ctx, req)
	if connect.IsWireError(err) {
		return nil, fmt.Errorf("%w: %w", errBlameless, err)
	} else if err != nil {
		return nil, err
	}
	answer, _, err := wire.DecodeNewer(reply.GetAnswer())
	if err == nil && !reflect.DeepEqual(wire.QuestionOf(answer), question) {
		err = errors.New("it has answered another question")
	}
	return answer, err
}
