package pack

import (
	"errors"
	"fmt"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Blocks stands for the stream of blocks where a chain is asked for. No chain has this number.
const Blocks wire.ChainID = 0

// Ref is what the log says of a section.
type Ref struct {
	Place  wire.Place
	Coding wire.Coding
	wire.SectionRef
}

// Refs lists the sections of a block that a storage group keeps, in the block's order.
func Refs(block *wire.Block, group uint8) (refs []Ref) {
	for i := range block.Body.Batches {
		header := &block.Body.Batches[i].Header
		if header.Coding.Group != group {
			continue
		}
		for _, section := range header.Sections {
			refs = append(refs, Ref{wire.Place{Slot: block.Header.Slot, Batch: uint16(i)}, header.Coding, section})
		}
	}
	return refs
}

// Content is what a pack has of a section. A section of a batch that was given up may have neither field.
type Content struct {
	Data []byte // of a valid section
	// Invalid has just enough shards to prove that the section is invalid, as dispersal.Rebuilt.Sound does.
	Invalid []wire.IndexedShard
}

// Absent reports whether the pack has nothing of the section.
func (c *Content) Absent() bool { return len(c.Data) == 0 && len(c.Invalid) == 0 }

// Section is a record of a chain's stream. A valid one leaves out its root, which follows from its bytes.
type Section struct {
	Place  wire.Place
	Coding wire.Coding
	Content
	stated wire.SectionRef // if it has no Data
}

// ref returns what the log must say of the section if the record is true. The coding must be one that the log has.
func (s *Section) ref(chain wire.ChainID) (Ref, error) {
	ref := Ref{s.Place, s.Coding, s.stated}
	if len(s.Data) > 0 {
		ref.SectionRef = wire.SectionRef{Chain: chain, Length: uint32(len(s.Data)), Root: dispersal.SectionRoot(s.Coding, s.Data)}
	} else if !s.Absent() && !provesInvalid(ref, s.Invalid) {
		return Ref{}, errors.New("its shards do not prove it invalid")
	}
	return ref, nil
}

func provesInvalid(ref Ref, shards []wire.IndexedShard) bool {
	if len(shards) != int(ref.Coding.Needed) {
		return false
	}
	for _, s := range shards { // Rebuild would try every choice of those without proofs.
		if !dispersal.CheckShard(ref.Coding, ref.SectionRef, s.Index, s.Shard) {
			return false
		}
	}
	rebuilt := dispersal.Rebuild(ref.Coding, ref.SectionRef, shards)
	return rebuilt.Settled && rebuilt.Data == nil
}

// record is what a stream holds.
type record[T any] interface {
	codec.Pointer[T]
	place() wire.Place
}

// blockRecord has the place of its slot's first batch.
type blockRecord struct{ wire.FinalBlock }

func (b *blockRecord) place() wire.Place { return wire.Place{Slot: b.Block.Header.Slot} }
func (s *Section) place() wire.Place     { return s.Place }

// eachRecord decodes a frame's records one at a time, until visit returns false. They alias plain.
func eachRecord[T any, P record[T]](f Frame, plain []byte, visit func(P) bool) error {
	var last wire.Place
	for first := true; len(plain) > 0; first = false {
		r := P(new(T))
		rest, _, err := codec.DecodePrefixWithin(plain, codec.Func(func(c *codec.Coder) {
			c.Borrow()
			r.Code(c)
		}), wire.MaxMessageMemory) // which no true record passes, since each has been in a message
		if err != nil {
			return fmt.Errorf("%w: a record of stream %d: %w", ErrUnsound, f.Chain, err)
		}
		if (first && r.place() != f.First) || (!first && comparePlaces(r.place(), last) <= 0) {
			return fmt.Errorf("%w: a record of stream %d is not where the index says", ErrUnsound, f.Chain)
		}
		if plain, last = rest, r.place(); !visit(r) {
			break
		}
	}
	return nil
}

// Code implements codec.Value.
func (r *Ref) Code(c *codec.Coder) {
	r.Place.Code(c)
	r.Coding.Code(c)
	r.SectionRef.Code(c)
}

// Code implements codec.Value.
func (s *Section) Code(c *codec.Coder) {
	s.Place.Code(c)
	s.Coding.Code(c)
	if c.Bytes(&s.Data, wire.MaxBatchBytes); len(s.Data) == 0 {
		s.stated.Code(c)
		codec.List(c, &s.Invalid, wire.MaxMembers)
	}
}
