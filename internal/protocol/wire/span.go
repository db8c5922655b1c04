package wire

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

// A span ends with the slot in which its data reaches SpanBytes, or inside a slot with the page in which it reaches
// SpanCutBytes. It also ends after SpanRecords slots that changed the root, so that one of a quiet chain does not take
// long to read. Every executor therefore cuts at the same place.
const (
	SpanBytes    = 256 << 10
	SpanCutBytes = 2 << 20
	SpanRecords  = 4096
	// ShortSpanBytes takes a gateway a few milliseconds to show as JSON.
	ShortSpanBytes = 16 << 10
)

// Span states all outcomes that became final on a chain in the slots From to Until. Unlike an Attestation it also
// covers the slots that had none, so spans that join up prove that nothing was left out.
//
// A very large slot takes several spans. Each leaves out the first FromPage pages of the slot From, and adds the
// first NextPage pages of the slot after Until. Until is then From-1 if the span completes no slot.
type Span struct {
	Chain              ChainID
	From, Until        Slot
	FromPage, NextPage uint32
	Outcomes           sig.Hash // SpanDigest of the data
	// First is how many outcomes of the slot From it leaves out, and Count how many it has.
	First, Count uint32
	// Tree is the root of their SpanTree, by which some can be proven without the others.
	Tree sig.Hash
}

// Seal has the span commit to its data, given also as the pages that it decodes to.
func (s *Span) Seal(data []byte, pages []SlotOutcomes) {
	list := s.List(pages)
	s.Outcomes, s.Count, s.Tree = SpanDigest(data), uint32(len(list)), SpanTree(list).Root()
}

// List gives each outcome of the span's pages its position.
func (s *Span) List(pages []SlotOutcomes) []Listed {
	count := 0
	for i := range pages {
		count += len(pages[i].Outcomes)
	}
	list, at := make([]Listed, 0, count), Position{s.From, s.First}
	for _, page := range pages {
		if page.Slot != at.Slot {
			at = Position{Slot: page.Slot}
		}
		for i := range page.Outcomes {
			list = append(list, Listed{at, page.Time, page.Calls.At(i), page.Outcomes[i]})
			at.Index++
		}
	}
	return list
}

// SpanTree commits to a span's outcomes.
func SpanTree(list []Listed) merkle.Tree {
	leaves := make([]sig.Hash, len(list))
	for i := range list {
		leaves[i] = list[i].Digest()
	}
	return merkle.New(leaves)
}

// Advances reports whether the span ends after it begins.
func (s *Span) Advances() bool {
	return s.Until >= s.From || (s.Until+1 == s.From && s.NextPage > s.FromPage)
}

// Continues reports whether the span takes a follower on from a page of a slot. It may begin with earlier slots, since one
// signed span serves all followers.
func (s *Span) Continues(slot Slot, page uint32) bool {
	if s.From == slot {
		return s.FromPage == page && s.Advances()
	}
	return page == 0 && s.From < slot && slot <= s.Until
}

// SignedSpan vouches for a span.
type SignedSpan = Signed[Span, *Span]

// Digest is what an executor signs.
func (s *Span) Digest(n *Network) sig.Hash { return n.Digest("harborline/span/3", s) }

// Subject implements Statement.
func (s *Span) Subject() (ChainID, Slot) { return s.Chain, s.Until }

// SlotOutcomes are outcomes of one slot. A span's data is one of these for each page, in order.
type SlotOutcomes struct {
	Slot     Slot
	Time     Time // the chain's, after the slot; zero under the legacy rules
	Outcomes Outcomes
	Calls    Calls
}

// SpanDigest commits to a span's data.
func SpanDigest(data []byte) sig.Hash { return sig.DigestBytes("harborline/span-outcomes/1", data) }

// AppendSpanSlot adds a SlotOutcomes to a span's data, given its encoded lists. Without a time it has no calls.
func AppendSpanSlot(data []byte, slot Slot, time Time, outcomes, calls []byte) []byte {
	data = append(codec.Append(data, codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &slot)
		codec.Uint(c, &time)
	})), outcomes...)
	if time == 0 {
		return codec.Append(data, new(Calls))
	}
	return append(data, calls...)
}

// SplitSpan decodes a span's data.
func SplitSpan(data []byte) ([]SlotOutcomes, error) { return split[SlotOutcomes](data) }

// split decodes values that lie one after another.
func split[T any, P codec.Pointer[T]](data []byte) (list []T, err error) {
	for len(data) > 0 && err == nil {
		list = append(list, *new(T))
		data, err = codec.DecodePrefix(data, P(&list[len(list)-1]))
	}
	return list, err
}

// Code implements codec.Value.
func (s *Span) Code(c *codec.Coder) {
	codec.Uint(c, &s.Chain)
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.Until)
	codec.Uint(c, &s.FromPage)
	codec.Uint(c, &s.NextPage)
	s.Outcomes.Code(c)
	codec.Uint(c, &s.First)
	codec.Uint(c, &s.Count)
	s.Tree.Code(c)
}

// Code implements codec.Value.
func (s *SlotOutcomes) Code(c *codec.Coder) {
	codec.Uint(c, &s.Slot)
	codec.Uint(c, &s.Time)
	s.Outcomes.Code(c)
	s.Calls.Code(c)
}
