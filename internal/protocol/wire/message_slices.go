package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// SlicePart is what differs between the ProvenSlices of one slot.
type SlicePart struct {
	Topic ChainID
	Slice EncodedSlice
	Proof []sig.Hash
}

// PreparedSlice is for senders alone. It arrives as a ProvenSlice, whose Slice is the encoded one.
type PreparedSlice struct {
	Proven ProvenSlice
	Slice  EncodedSlice
}

// PreparedFind is a PreparedSlice that arrives as a FoundSlice.
type PreparedFind PreparedSlice

// PreparedHistory is for senders alone. It is the encoding of a History, and arrives as that.
type PreparedHistory []byte

// IsPrepared reports whether a message arrives as one of another type.
func IsPrepared(m Message) bool {
	switch m.(type) {
	case *PreparedSlice, *PreparedBrief, *PreparedFind, *PreparedHistory:
		return true
	}
	return false
}

// ProvenSlices gives a shared executor a slot's slices for several of its seats, each of which follows its own chain.
type ProvenSlices struct {
	Header   BlockHeader
	Finality Finality
	MACs     []VoteMAC
	Parts    []SlicePart
}

// Open returns one of the slices as if it had come alone.
func (p *ProvenSlices) Open(part *SlicePart) (*ProvenSlice, error) {
	alone := &ProvenSlice{Header: p.Header, Finality: p.Finality, Topic: part.Topic, Proof: part.Proof, MACs: p.MACs}
	return alone, DecodeUntrusted(part.Slice, &alone.Slice)
}

// Code implements codec.Value, but only encodes.
func (p *PreparedSlice) Code(c *codec.Coder) {
	p.Proven.codeAround(c, func(c *codec.Coder) { c.Fixed(p.Slice) })
}

// Code implements codec.Value, but only encodes.
func (p *PreparedFind) Code(c *codec.Coder) { (*PreparedSlice)(p).Code(c) }

// Code implements codec.Value, but only encodes.
func (p *PreparedHistory) Code(c *codec.Coder) { c.Fixed(*p) }

// Code implements codec.Value.
func (p *ProvenSlices) Code(c *codec.Coder) {
	p.Header.Code(c)
	p.Finality.Code(c)
	codec.List(c, &p.MACs, MaxMembers)
	codec.Each(c, &p.Parts, MaxSharedSeats, func(c *codec.Coder, part *SlicePart) {
		codec.Uint(c, &part.Topic)
		c.Bytes((*[]byte)(&part.Slice), MaxFrameBytes)
		CodeProof(c, &part.Proof)
	})
}
