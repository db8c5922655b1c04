package wire

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// An overview grows with gateways times chains, and every gateway and storage node follows it. So from version 6 of the rules on, the
// last leaf under BlockHeader.Slices is a brief of it. That has the batches without their sections, the chain and slot of each
// report, and Totals. A batch's root proves its sections to the storage group that keeps it, and no other follower needs them.
//
// The leaf has a tag of its own, so it cannot pass for the slice of a chain that is registered later.
const briefTag = "harborline/brief/1"

// Totals are the bytes that a slot orders.
type Totals struct {
	Batches []uint64     // in the block's order
	Chains  []ChainBytes // ascending: those with a section
}

// ChainBytes is the length of one chain's sections together.
type ChainBytes struct {
	Chain ChainID
	Bytes uint64
}

// TotalsOf returns those of an overview, be it brief or whole.
func TotalsOf(p *ProvenSlice) *Totals {
	if p.totals != nil {
		return p.totals
	}
	return addUp(p.Slice.Batches)
}

func addUp(batches []OrderedBatch) *Totals {
	t := &Totals{Batches: make([]uint64, len(batches))}
	for i := range batches {
		for _, s := range batches[i].Header.Sections {
			if lacking := int(s.Chain) + 1 - len(t.Chains); lacking > 0 {
				t.Chains = append(t.Chains, make([]ChainBytes, lacking)...)
			}
			t.Batches[i] += uint64(s.Length)
			t.Chains[s.Chain] = ChainBytes{s.Chain, t.Chains[s.Chain].Bytes + uint64(s.Length)}
		}
	}
	t.Chains = slices.DeleteFunc(t.Chains, func(c ChainBytes) bool { return c.Chain == Overview })
	return t
}

// HasSectionsOf reports whether an overview has the sections of all the batches that a storage group keeps.
func HasSectionsOf(p *ProvenSlice, group uint8) bool {
	for i := range p.Slice.Batches {
		if h := &p.Slice.Batches[i].Header; h.Coding.Group == group && len(h.Sections) == 0 {
			return false
		}
	}
	return true
}

func (p *ProvenSlice) briefInHeader() bool {
	for i := range p.Slice.Batches {
		if b := &p.Slice.Batches[i]; len(b.Header.Sections) > 0 && b.Header.Root() != b.Root {
			return false
		}
	}
	leaves := int(p.Header.Topics)
	return p.Topic == Overview && merkle.Verify(p.Header.Slices, sig.Digest(briefTag, &brief{&p.Slice, p.totals}), leaves-1, leaves, p.Proof)
}

// EncodedBrief is a brief as sequencers keep it.
type EncodedBrief []byte

// Digest is the brief's leaf.
func (e EncodedBrief) Digest() sig.Hash { return sig.DigestBytes(briefTag, e) }

// brief codes the part of an overview that the leaf has.
type brief struct {
	overview *Slice
	totals   *Totals
}

func (b *brief) Code(c *codec.Coder) {
	codec.Uint(c, &b.overview.Prev)
	codec.Each(c, &b.overview.Batches, MaxBlockBatches, func(c *codec.Coder, batch *OrderedBatch) {
		codec.Uint(c, &batch.Index)
		batch.Root.Code(c)
		batch.Header.codeBeforeSections(c)
		codec.Uints(c, &batch.Signers, MaxMembers)
	})
	codec.Each(c, &b.overview.Reports, MaxBlockReports, func(c *codec.Coder, r *Report) {
		codec.Uint(c, &r.Chain)
		codec.Uint(c, &r.Slot)
	})
	codec.Uints(c, &b.totals.Batches, MaxBlockBatches)
	codec.Each(c, &b.totals.Chains, MaxChains, func(c *codec.Coder, t *ChainBytes) {
		codec.Uint(c, &t.Chain)
		codec.Uint(c, &t.Bytes)
	})
}
